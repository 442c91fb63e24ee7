package runner

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"fmt"
	"slices"
	"sync"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/hosts"
	"pathmesh.example/pathmesh/internal/mesh"
)

// resultFrame is one part of a host's results: the records of one site or, last, the summary.
type resultFrame struct {
	SiteID           mesh.SiteID // 0 in the summary
	Site             history.Site
	Health           Health
	Leaders          []history.LeaderSample
	Disturbances     []history.Disturbance
	ObservationDelay time.Duration
}

// resultCollector holds the results that the root has received.
type resultCollector struct {
	mutex  sync.Mutex
	frames map[int][]resultFrame // by host index
}

// Wait plays the scenario to its end and stops the gateways. On host 0 it returns
// the history of all hosts. Other hosts send their part to host 0 and return nil.
func (c *Cluster) Wait() (*history.History, error) {
	c.playback.Wait()
	if err := context.Cause(c.ctx); err != nil {
		return nil, err
	}
	if _, err := c.sampleHealth(); err != nil {
		return nil, err
	}
	if c.scenario.HasEdits() {
		if err := c.recordFinalConfigs(); err != nil {
			return nil, err
		}
	}
	// No host stops its gateways while another is still recording.
	if _, err := c.group.ReduceMax(0); err != nil {
		return nil, err
	}
	summary := resultFrame{Health: c.monitor.readHealth(), Leaders: c.leaders}
	summary.Disturbances, summary.ObservationDelay = c.drainDisturbances()
	c.cancel(nil)
	for _, site := range c.sites {
		if err := site.gateway.Kill(); err != nil {
			return nil, err
		}
	}
	c.stopWorkers()
	if err := c.sendResults(summary); err != nil {
		return nil, err
	}
	if !c.group.IsRoot() {
		c.options.Logf("host 0 has this host's records and writes the report")
		return nil, nil
	}
	return c.buildHistory(), nil
}

// sendResults returns when the root has the results of all hosts that are not lost.
func (c *Cluster) sendResults(summary resultFrame) error {
	for id, site := range c.sites {
		if err := c.sendResultFrame(resultFrame{SiteID: id, Site: site.finishRecords()}); err != nil {
			return err
		}
	}
	if err := c.sendResultFrame(summary); err != nil {
		return err
	}
	_, err := c.group.ReduceMax(0)
	return err
}

func (c *Cluster) sendResultFrame(frame resultFrame) error {
	if c.group.IsRoot() {
		c.results.addFrame(c.group.Index(), frame)
		return nil
	}
	var payload bytes.Buffer
	if err := gob.NewEncoder(&payload).Encode(frame); err != nil {
		return fmt.Errorf("encode the results of site %d: %w", frame.SiteID, err)
	}
	c.group.SendToRoot(hosts.KindResult, payload.Bytes())
	return nil
}

func (c *Cluster) handleResultFrame(hostIndex int, payload []byte) error {
	var frame resultFrame
	if err := gob.NewDecoder(bytes.NewReader(payload)).Decode(&frame); err != nil {
		return err
	}
	if frame.SiteID != 0 && (int(frame.SiteID) >= len(c.hostIndexes) || c.hostIndexes[frame.SiteID] != hostIndex) {
		return fmt.Errorf("site %d does not belong to host %d", frame.SiteID, hostIndex)
	}
	c.results.addFrame(hostIndex, frame)
	return nil
}

func (r *resultCollector) addFrame(hostIndex int, frame resultFrame) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.frames == nil {
		r.frames = map[int][]resultFrame{}
	}
	r.frames[hostIndex] = append(r.frames[hostIndex], frame)
}

func (c *Cluster) buildHistory() *history.History {
	h := &history.History{
		Scenario: c.scenario,
		Faults:   c.faults.timeline.Faults(),
		Links:    c.network.ListLinkSamples(),
		Leaders:  c.leaders,
		Sites:    make([]history.Site, len(c.scenario.Topology.Sites)),
	}
	for index := range h.Links {
		h.Links[index].Time -= c.origin
	}
	if c.dataModel != nil {
		h.Throttles = c.links.throttles
	}
	for index := range h.Throttles {
		h.Throttles[index].Time -= c.origin
	}
	health := c.results.mergeInto(h, c.group.HostCount())
	c.options.Logf("the emulator carried %d packets with a mean lag of %v; %d were late", health.Packets.PacketCount,
		health.Packets.MeanLag(), health.Packets.LateCount)
	h.Run = history.Run{
		Mode:             history.ModeProcess,
		Strategy:         c.options.Gateways.Strategy,
		DataPlane:        c.options.DataPlane,
		DisabledFeatures: c.options.Gateways.DisabledFeatures,
		HostCount:        c.group.HostCount(),
		InvalidReasons:   health.ListInvalidReasons(),
		Failures:         health.Failures,
		StartupTime:      c.startupTime,
		RampPeriod:       c.scenario.RampPeriod,
		ObservationDelay: h.Run.ObservationDelay,
		ClockUncertainty: 2 * health.ClockError,
	}
	return h
}

// mergeInto adds the hosts' records to h and returns their combined health.
func (r *resultCollector) mergeInto(h *history.History, hostCount int) (health Health) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for hostIndex := range hostCount {
		frames := r.frames[hostIndex]
		if len(frames) == 0 || frames[len(frames)-1].SiteID != 0 {
			health.add(Health{Failures: []string{fmt.Sprintf("host %d delivered no results", hostIndex)}})
			continue
		}
		summary := frames[len(frames)-1]
		health.add(summary.Health)
		h.Run.ObservationDelay = max(h.Run.ObservationDelay, summary.ObservationDelay)
		h.Disturbances = append(h.Disturbances, summary.Disturbances...)
		// All hosts sample at the same run times, and only the leader's host names it.
		for index := range min(len(summary.Leaders), len(h.Leaders)) {
			h.Leaders[index].Leader = max(h.Leaders[index].Leader, summary.Leaders[index].Leader)
		}
		for _, frame := range frames[:len(frames)-1] {
			*h.Site(frame.SiteID) = frame.Site
		}
	}
	slices.SortFunc(h.Disturbances, func(a, b history.Disturbance) int { return cmp.Compare(a.Start, b.Start) })
	return health
}
