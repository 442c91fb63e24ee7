package e2e

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// This check was written from the promises and docs/guide, without the product's code. audit/check.sh runs it.

var (
	combinedSeed     = flag.Uint64("combined-seed", 1, "seed of TestPromisesUnderCombinedFaults; every fourth has an IPv6 underlay")
	combinedDuration = flag.Duration("combined-duration", 0, "its duration; 0 skips it")
	combinedScript   = flag.String("combined-script", "", "its episodes, such as 'loss@6+reboot@3,kill@7'; default: random ones")
	combinedOutput   = flag.String("combined-output", "", "`directory` for the logs of its gateways")
)

const (
	episodeDuration = 5 * time.Second
	// maxOutage is the limit of the promise "failover", with the interval of the messages and a round trip.
	maxOutage         = mesh.MaxFailoverTime + 500*time.Millisecond
	siteFailoverDelay = 3 * time.Second
	// maxRecoveryTime begins when all faults have ended. It leaves TCP time for its retransmission timeout.
	maxRecoveryTime = 20 * time.Second
	// denialDelay is the time that a gateway may take from logging a version until it enforces it.
	denialDelay = 100 * time.Millisecond
)

// episode is a few overlapping faults, and the recovery from them.
type episode struct {
	startTime, endTime time.Time
	steps              []string
	// nextSteps run once all faults have begun, and finalSteps once the others are undone.
	nextSteps, finalSteps []func()

	stopped, rebooted, paused, disturbed, withdrawn map[*testSite]bool
	failedUplinks, drainedUplinks, lostLANs         map[*testSite][]string
	splitSide                                       []mesh.SiteID
	hasDenial                                       bool
	denialVersion                                   int // 0 unless the denial was acknowledged
	denialEndTime                                   time.Time
}

type combinedRun struct {
	combinedMesh
	random           *rand.Rand
	record           *trafficRecord
	captures         map[segmentHost]*cleartextCapture
	processes        map[*testSite][]*process
	isStopped        map[*testSite]bool
	isStalled        map[*recordedFlow]bool // has been reported
	episode          *episode
	hasEarlierFaults bool
	tableCount       int
	// rebootTimes holds the end of the last episode in which a gateway of the site rebooted.
	rebootTimes map[mesh.SiteID]time.Time
}

// startCombinedRun returns once every flow has started. The caller must defer writeLogs.
func startCombinedRun(t *testing.T) *combinedRun {
	if *combinedDuration == 0 {
		t.Skip("this check takes minutes and needs idle cores: set -combined-duration")
	}
	r := &combinedRun{
		combinedMesh: startCombinedMesh(t, *combinedSeed%4 == 0), random: rand.New(rand.NewPCG(*combinedSeed, 0)),
		captures: map[segmentHost]*cleartextCapture{}, processes: map[*testSite][]*process{}, isStopped: map[*testSite]bool{},
		rebootTimes: map[mesh.SiteID]time.Time{}, isStalled: map[*recordedFlow]bool{},
	}
	for _, site := range r.sites[1:] {
		r.processes[site] = []*process{site.daemon}
	}
	hosts := append(slices.Clone(r.hosts), segmentHost{r.underlay, &testSite{}, "internet"})
	for _, host := range hosts {
		r.captures[host] = startCleartextCapture(host.namespace)
	}
	r.record = r.planFlows(r.random)
	r.record.startTraffic(hosts)
	return r
}

// TestPromisesUnderCombinedFaults records every message of about 150 flows while faults overlap, and checks the record against the promises.
func TestPromisesUnderCombinedFaults(t *testing.T) {
	r := startCombinedRun(t)
	defer r.writeLogs()
	time.Sleep(3 * time.Second)
	r.runEpisode(nil)
	script := strings.FieldsFunc(*combinedScript, func(character rune) bool { return character == ',' })
	episodeCount := 0
	for deadline := time.Now().Add(*combinedDuration); time.Now().Before(deadline); episodeCount++ {
		faults := r.drawFaults()
		if *combinedScript != "" {
			if episodeCount == len(script) {
				break
			}
			faults = strings.Split(script[episodeCount], "+")
		}
		r.runEpisode(faults)
	}
	r.checkVersions()
	r.record.mutex.Lock()
	defer r.record.mutex.Unlock()
	messageCount := 0
	for _, flow := range r.record.flows {
		messageCount += len(flow.messages)
	}
	t.Logf("summary: seed %d, %d episodes, %d flows, %d messages", *combinedSeed, episodeCount, len(r.record.flows), messageCount)
}

// drawFaults returns two or three of "NAME@GATEWAY".
func (r *combinedRun) drawFaults() (faults []string) {
	names, gateways := slices.Sorted(maps.Keys(combinedFaults)), []int{1, 3, 3, 4, 6, 6, 6, 7, 8, 9, 10}
	names = append(names, "uplink", "uplink", "loss", "edit", "in-place")
	gateway := gateways[r.random.IntN(len(gateways))]
	for range 2 + r.random.IntN(2) {
		if r.random.IntN(3) > 0 {
			gateway = gateways[r.random.IntN(len(gateways))]
		}
		faults = append(faults, fmt.Sprint(names[r.random.IntN(len(names))], "@", gateway))
	}
	return faults
}

func (r *combinedRun) logStep(format string, arguments ...any) {
	r.episode.steps = append(r.episode.steps, formatClock(time.Now())+" "+fmt.Sprintf(format, arguments...))
}

func formatClock(instant time.Time) string { return instant.UTC().Format("15:04:05.000") }

func (r *combinedRun) runEpisode(faults []string) {
	e := &episode{startTime: time.Now()}
	for _, set := range []*map[*testSite]bool{&e.stopped, &e.rebooted, &e.paused, &e.disturbed, &e.withdrawn} {
		*set = map[*testSite]bool{}
	}
	e.failedUplinks, e.drainedUplinks, e.lostLANs = map[*testSite][]string{}, map[*testSite][]string{}, map[*testSite][]string{}
	r.episode = e
	var undoSteps []func()
	for _, fault := range faults {
		name, gateway, _ := strings.Cut(fault, "@")
		id, _ := strconv.Atoi(gateway)
		r.logStep("%s", fault)
		if undo := combinedFaults[name](r, r.sites[id]); undo != nil {
			undoSteps = append(undoSteps, undo)
		}
		time.Sleep(time.Duration([]int{0, 100, 400, 1500}[r.random.IntN(4)]) * time.Millisecond)
	}
	for _, step := range e.nextSteps {
		step()
	}
	time.Sleep(episodeDuration)
	hasOutageLimit := func(flow *recordedFlow) bool { return r.getOutageLimit(flow) > 0 }
	if slices.ContainsFunc(r.listStalledFlows(time.Now().Add(-maxOutage)), hasOutageLimit) {
		r.writeDiagnostics()
	}
	r.logStep("undo")
	for _, step := range undoSteps {
		step()
	}
	for _, step := range e.finalSteps {
		step()
	}
	r.logStep("all faults have ended")
	e.endTime = time.Now()
	for gateway := range e.rebooted {
		r.rebootTimes[getSiteID(gateway)] = e.endTime
	}
	violations := r.waitForRecovery()
	violations = slices.Concat(violations, r.record.takeViolations(), r.checkFlows(), r.checkCaptures())
	r.hasEarlierFaults = len(faults) > 0
	if report := fmt.Sprintf("episode %s\n%s", strings.Join(faults, "+"), strings.Join(e.steps, "\n")); len(violations) > 0 {
		r.tb.Errorf("%s\nVIOLATION %s", report, strings.Join(violations, "\nVIOLATION "))
	} else {
		r.tb.Log(report)
	}
}

// mayFail reports whether the guide lets flow get no reply even without a fault.
// That includes UDP under a one-way denial, after both ends may have missed its start.
func (r *combinedRun) mayFail(flow *recordedFlow) bool {
	return flow.isForbidden || r.isStalled[flow] ||
		flow.kind == datagramFlow && slices.Contains(flow.servers, restrictedSite) && !r.rebootTimes[restrictedSite].IsZero()
}

// listStalledFlows returns those that should work, and have had no reply since startTime.
func (r *combinedRun) listStalledFlows(startTime time.Time) []*recordedFlow {
	r.record.mutex.Lock()
	defer r.record.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(r.record.flows), func(flow *recordedFlow) bool {
		return r.mayFail(flow) || slices.ContainsFunc(flow.messages, func(message recordedMessage) bool { return message.replyTime.After(startTime) })
	})
}

func (r *combinedRun) waitForRecovery() (violations []string) {
	for _, gateway := range r.sites[1:] {
		if output, isSuccess := r.tryCommand(gateway, fmt.Sprint("status --wait ", maxRecoveryTime)); !isSuccess {
			violations = append(violations, fmt.Sprintf("recovery: %s is not ready: %s", gateway.getName(), output))
		}
	}
	time.Sleep(time.Second)
	for readyTime := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		stalled := r.listStalledFlows(readyTime)
		if len(stalled) == 0 {
			r.logStep("all flows have recovered")
			return violations
		}
		if time.Since(r.episode.endTime) > maxRecoveryTime {
			for _, flow := range stalled {
				r.isStalled[flow] = true
			}
			r.writeDiagnostics()
			return append(violations, fmt.Sprintf("recovery: no reply for %v", stalled))
		}
	}
}

// isReachable reports whether the site had a gateway throughout the episode that could carry flow.
func (r *combinedRun) isReachable(id mesh.SiteID, flow *recordedFlow) bool {
	e, isServer := r.episode, id != flow.client.site.id
	uplinks := []string{"mpls", "isp"}
	if id == internetOnlySite || flow.destination.Port() == repairedPort {
		uplinks = uplinks[1:]
	}
	gateways := r.listGateways(id)
	if id == clusterSite && r.hasEarlierFaults && len(e.lostLANs) > 0 { // A flow stays at a member without a LAN until its dwell time ends.
		return false
	}
	// The router keeps sending to a member that hangs, or that lacks only the uplink which a policy permits.
	if slices.ContainsFunc(gateways, func(gateway *testSite) bool {
		return e.paused[gateway] || e.disturbed[gateway] || flow.destination.Port() == repairedPort && slices.Contains(e.failedUplinks[gateway], "isp")
	}) {
		return false
	}
	needsAnnouncement := isServer && slices.Contains(combinedTargets.learned, flow.destination.Addr())
	isUsable := func(gateway *testSite) bool {
		hasUplink := slices.ContainsFunc(uplinks, func(uplink string) bool { return !slices.Contains(e.failedUplinks[gateway], uplink) })
		lostLANs := e.lostLANs[gateway]
		hasLAN := !slices.Contains(lostLANs, flow.client.segment) && (!flow.isShared() || !slices.Contains(lostLANs, "default"))
		return hasUplink && hasLAN && !e.stopped[gateway] && (!needsAnnouncement || !e.withdrawn[gateway])
	}
	return slices.Contains(e.splitSide, id) == slices.Contains(e.splitSide, flow.client.site.id) && slices.ContainsFunc(gateways, isUsable)
}

// getOutageLimit returns 0 if the episode may have left flow no path.
func (r *combinedRun) getOutageLimit(flow *recordedFlow) (limit time.Duration) {
	e, hub := r.episode, r.sites[1]
	lacksHub := len(e.splitSide) > 0 && (e.stopped[hub] || e.paused[hub] || len(e.failedUplinks[hub]) > 0)
	reachableCount := 0
	for _, id := range flow.servers {
		if r.isReachable(id, flow) {
			reachableCount++
		}
	}
	switch {
	case r.mayFail(flow) || lacksHub || !r.isReachable(flow.client.site.id, flow) || e.hasDenial && flow.destination.Port() == toggledPort:
		return 0
	case flow.client.site.id == clusterSite && slices.Contains(flow.servers, restrictedSite) && len(e.lostLANs) > 0:
		return 0 // Its replies may reach a member that has not seen it, which a one-way denial does not permit for UDP.
	case slices.Contains(combinedTargets.learned, flow.destination.Addr()) && (e.withdrawn[r.sites[7]] != e.withdrawn[r.sites[8]] ||
		e.withdrawn[r.sites[8]] != e.withdrawn[r.sites[9]]):
		return 0 // A member drops the replies from a prefix that only the others announce.
	case flow.kind == streamFlow: // Its retransmission timeout doubles.
		return 0
	case len(flow.servers) == 0 && flow.client.site.id == clusterSite: // Its default route leads to one member.
		return 0
	case reachableCount == len(flow.servers):
		limit = maxOutage
	case reachableCount > 0 && len(e.paused)+len(e.lostLANs)+len(e.disturbed) == 0: // Such a site still answers probes, or has a member that does.
		limit = maxOutage + siteFailoverDelay
	default:
		return 0
	}
	if flow.kind == connectionFlow {
		limit += time.Second + 2*connectionInterval // the timeout of an attempt, and the pauses around it
	}
	return limit
}

// mayReset reports whether the guide lets the episode end a connection of flow.
func (r *combinedRun) mayReset(flow *recordedFlow) bool {
	e := r.episode
	if len(flow.servers) != 1 { // A change of site or of the public address resets it.
		return len(e.stopped)+len(e.paused)+len(e.withdrawn)+len(e.failedUplinks)+len(e.lostLANs)+len(e.splitSide)+len(e.disturbed) > 0
	}
	return flow.servers[0] == restrictedSite && e.rebooted[r.sites[restrictedSite]] || len(e.lostLANs) > 0
}

// checkFlows checks the messages of the episode.
func (r *combinedRun) checkFlows() (violations []string) {
	denialTimes := r.readDenialTimes()
	r.record.mutex.Lock()
	defer r.record.mutex.Unlock()
	var longestOutage time.Duration
	var longestFlow *recordedFlow
	for _, flow := range r.record.flows {
		first, _ := slices.BinarySearchFunc(flow.messages, r.episode.startTime,
			func(message recordedMessage, startTime time.Time) int { return message.sendTime.Compare(startTime) })
		outage, endTime := findLongestOutage(flow.messages[first:], r.episode.startTime)
		limit := r.getOutageLimit(flow)
		if limit == maxOutage && outage > longestOutage {
			longestOutage, longestFlow = outage, flow
		}
		if limit > 0 && outage > limit {
			violations = append(violations, fmt.Sprintf("failover: %v had no reply for %v, until %s", flow, outage, formatClock(endTime)))
		}
		if count := len(flow.resetTimes); count > 0 && flow.resetTimes[count-1].After(r.episode.startTime) && !r.mayReset(flow) && !r.mayFail(flow) {
			violations = append(violations, fmt.Sprintf("reset: %v at %s", flow, formatClock(flow.resetTimes[count-1])))
		}
		violations = append(violations, r.checkDeliveries(flow, flow.messages[first:], denialTimes)...)
	}
	r.logStep("longest outage of a UDP flow that had a path: %v, of %v", longestOutage, longestFlow)
	return violations
}

func findLongestOutage(messages []recordedMessage, startTime time.Time) (outage time.Duration, endTime time.Time) {
	for _, message := range messages {
		if gap := message.replyTime.Sub(startTime); gap > outage {
			outage, endTime = gap, message.replyTime
		}
		if message.replyTime.After(startTime) {
			startTime = message.replyTime
		}
	}
	return outage.Round(time.Millisecond), endTime
}

// checkDeliveries finds the messages that arrived twice, or despite the episode's denial.
func (r *combinedRun) checkDeliveries(flow *recordedFlow, messages []recordedMessage, denialTimes map[mesh.SiteID]time.Time) (violations []string) {
	// Two members of a cluster may both deliver a packet (docs/guide/redundant-data-center.md).
	mayDuplicate := slices.Contains(flow.servers, clusterSite) || flow.client.site.id == clusterSite
	sendTimes := map[string][]string{}
	for _, message := range messages {
		if !mayDuplicate && (message.deliveryCount > 1 || message.replyCount > message.deliveryCount) {
			sendTimes["duplicate"] = append(sendTimes["duplicate"], formatClock(message.sendTime))
		}
		if denialTime, isDenied := getDenialTime(denialTimes, flow, message.server); isDenied && message.deliveryCount > 0 &&
			message.sendTime.After(denialTime.Add(denialDelay)) && message.deliveryTime.Before(r.episode.denialEndTime) {
			sendTimes["denial"] = append(sendTimes["denial"], formatClock(message.sendTime))
		}
	}
	for check, times := range sendTimes {
		violations = append(violations, fmt.Sprintf("%s: %v, %d messages from %s to %s", check, flow, len(times), times[0], times[len(times)-1]))
	}
	return violations
}

type appliedVersion struct {
	version   int
	applyTime time.Time
}

var versionPattern = regexp.MustCompile(`time=(\S+) .*version_applied version=(\d+)`)

func (r *combinedRun) readVersions(gateway *testSite) (versions []appliedVersion) {
	for _, daemon := range r.processes[gateway] {
		for _, match := range versionPattern.FindAllStringSubmatch(daemon.readOutput(), -1) {
			applyTime, _ := time.Parse(time.RFC3339, match[1])
			version, _ := strconv.Atoi(match[2])
			versions = append(versions, appliedVersion{version, applyTime})
		}
	}
	return versions
}

// readDenialTimes returns when the last gateway of each site applied the episode's denial.
func (r *combinedRun) readDenialTimes() map[mesh.SiteID]time.Time {
	times := map[mesh.SiteID]time.Time{}
	for _, gateway := range r.sites[1:] {
		if r.episode.denialVersion == 0 {
			break
		}
		versions, applyTime := r.readVersions(gateway), time.Now()
		if index := slices.IndexFunc(versions, func(entry appliedVersion) bool { return entry.version >= r.episode.denialVersion }); index >= 0 {
			applyTime = versions[index].applyTime
		}
		if id := getSiteID(gateway); applyTime.After(times[id]) {
			times[id] = applyTime
		}
	}
	return times
}

// getDenialTime returns when the first end of flow had the denial.
func getDenialTime(times map[mesh.SiteID]time.Time, flow *recordedFlow, server mesh.SiteID) (denialTime time.Time, isDenied bool) {
	denialTime, isDenied = times[flow.client.site.id]
	if serverTime, exists := times[server]; exists && serverTime.Before(denialTime) {
		denialTime = serverTime
	}
	return denialTime, isDenied && flow.destination.Port() == toggledPort
}

// checkCaptures finds the packets that no socket gets, such as fragments and ICMP errors, on the wire.
func (r *combinedRun) checkCaptures() (violations []string) {
	for host, capture := range r.captures {
		secrets, _ := capture.takePackets()
		for _, packet := range secrets {
			isShared := host.segment == "default" && (strings.Contains(packet.description, sharedIPv4) || strings.Contains(packet.description, sharedIPv6))
			// A segment of TCP or a fragment can end within the description.
			segment, _, isComplete := strings.Cut(packet.description, "@")
			if strings.Contains(packet.description, " of site ") { // from a markedSender
				segment, isComplete = "default", true
			}
			if host.segment == "internet" && !isErrorForHubUplink(packet) || host.segment != "internet" && isComplete && !isShared && segment != host.segment {
				violations = append(violations, fmt.Sprintf("leak: %v received %v", host, packet))
			}
		}
		if dropCount, err := capture.countDrops(); dropCount > 0 || err != nil {
			violations = append(violations, fmt.Sprintf("capture: %v missed %d frames; error %v", host, dropCount, err))
		}
	}
	return violations
}

// checkVersions demands that edits still commit, and reach every gateway. Package audit checks their order.
func (r *combinedRun) checkVersions() {
	r.submitEdit(r.client, "policy add last match.dst_ports=2 --allow all")
	for _, gateway := range r.sites[1:] {
		waitUntil(r.tb, "the last version at "+gateway.getName(), func() bool {
			return strings.Contains(r.runCommand(gateway, "policy get"), "name: last")
		})
	}
}

func (r *combinedRun) writeLogs() {
	if *combinedOutput == "" {
		return
	}
	for gateway, processes := range r.processes {
		var log []byte
		for _, daemon := range processes {
			log = append(log, daemon.readOutput()...)
		}
		if err := os.WriteFile(filepath.Join(*combinedOutput, gateway.getName()+".log"), log, 0o600); err != nil {
			r.tb.Error(err)
		}
	}
}

// writeDiagnostics appends the state of each gateway to a file beside its log.
func (r *combinedRun) writeDiagnostics() {
	for _, gateway := range r.sites[1:] {
		if *combinedOutput != "" {
			gateway.gateway.tryScript(`exec >> %q/%s.state 2>&1; set +e; date; conntrack --dump; ip rule; ip route show table all
				for command in status paths routes events 'flows --limit 5000'; do %q --socket %q/run/api.sock $command; done
				curl --silent http://127.0.0.1:7471/metrics | grep drops_total`, *combinedOutput, gateway.getName(), r.program, gateway.directory)
		}
	}
}
