package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
)

const (
	flowRateBps       = 32_000
	fillerPolicyCount = 195
	// outboundPeerCount gives a site about 40 active peers, with those that chose it.
	outboundPeerCount = 18
	// rampDuration is the time in which the rate of new flows rises from 0 to its peak.
	rampDuration = 15 * time.Second
	// commonServiceSite serves every service of scenario.yaml.
	commonServiceSite = "dc-europe"
)

var criticalPolicies = []string{"payment", "terminal", "voice"}

// workload draws one site's flows. All of its policies permit every transport, and prefer
// private to broadband to cellular in their default path.
type workload struct {
	random         *rand.Rand
	sites          []*site
	siteIndex      int
	peers          []int
	load           interval
	flowsPerSecond float64

	supportsSecondPath bool
}

func newWorkload(o options, r *record, siteIndex int) *workload {
	w := &workload{random: rand.New(rand.NewPCG(o.seed,
		uint64(1+siteIndex))), sites: r.Sites, siteIndex: siteIndex, load: r.Load, flowsPerSecond: o.flowsPerSecond}
	w.supportsSecondPath = o.hasSecondPaths
	for range outboundPeerCount {
		w.peers = append(w.peers, w.drawOtherSite())
	}
	return w
}

func (w *workload) drawOtherSite() int {
	return (w.siteIndex + 1 + w.random.IntN(len(w.sites)-1)) % len(w.sites)
}

// drawFlowCount returns the number of flows to open in one batch.
func (w *workload) drawFlowCount(now time.Duration) int {
	if now >= w.load.End {
		return 0
	}
	rampFactor := min(1, float64(now-w.load.Start)/float64(rampDuration))
	return int(rampFactor*w.flowsPerSecond*batchInterval.Seconds() + w.random.Float64())
}

func (w *workload) drawFlow(now time.Duration) *clientFlow {
	message := &pathmeshv1.OpenFlowRequest{RateBps: flowRateBps}
	destination, meanLifetime := drawElement(w.random, w.peers...), 40*time.Second
	switch percentile := w.random.Float64() * 100; {
	case percentile < 45:
		message.Policy, message.Service, meanLifetime = "payment", "payments", 2*time.Second
	case percentile < 55:
		message.Policy, message.Service = "terminal", "terminals"
	case percentile < 62:
		message.Policy, message.Service = "inventory", "call-center"
	case percentile < 64:
		message.Policy = "voice"
	case percentile < 64.2:
		message.Policy, destination = "inventory", w.drawOtherSite()
	default:
		message.Policy, meanLifetime = fmt.Sprint("filler-", 1+w.random.IntN(fillerPolicyCount)), 20*time.Second
	}
	if message.Service == "" || w.sites[w.siteIndex].IsReplica { // The replicas serve the services.
		message.Service, message.Site = "", w.sites[destination].Name
	} else {
		destination = slices.IndexFunc(w.sites, func(s *site) bool { return s.Name == commonServiceSite })
	}
	closeTime := min(now+time.Duration(w.random.ExpFloat64()*float64(meanLifetime)), w.load.End)
	request := openRequest{IsCritical: slices.Contains(criticalPolicies, message.Policy), Destination: destination}
	return &clientFlow{message: message, request: request, closeTime: closeTime}
}
