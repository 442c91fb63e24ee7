package pathgrouptest

import (
	"cmp"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
)

const (
	// A path is probed every probeInterval, and every retestInterval while an answer is overdue by overdueMargin.
	probeInterval  = time.Second
	retestInterval = 100 * time.Millisecond
	overdueMargin  = 30 * time.Millisecond
	// VerdictDelay is the time from the first unanswered probe to the verdict that its path has failed.
	VerdictDelay = 1100 * time.Millisecond
)

// monitor holds the probes of one path.
type monitor struct {
	sendTime, roundTripTime, answerTime mesh.Time
	unansweredTime                      mesh.Time // of the first probe since the last answer, or 0
}

func (node *Node) getMonitor(path mesh.Path) *monitor {
	if node.monitors[path] == nil {
		node.monitors[path] = new(monitor)
	}
	return node.monitors[path]
}

func (node *Node) probeSite(site mesh.SiteID) {
	for uplink := range mesh.UplinkIndex(UplinkCount) {
		path, interval := NewPath(site, uplink), probeInterval
		m := node.getMonitor(path)
		if m.unansweredTime != 0 {
			interval = retestInterval
		}
		if node.network.Now.Sub(m.sendTime) >= interval {
			node.sendProbe(path, m)
		}
	}
}

func (node *Node) sendProbe(path mesh.Path, m *monitor) {
	n, other := node.network, node.network.findNode(path.Site)
	sendTime := n.Now
	if m.sendTime = sendTime; m.unansweredTime == 0 {
		m.unansweredTime = sendTime
	}
	if _, isDown := n.GetOutage(node.Site, path); isDown || other == nil {
		return
	}
	node.Schedule(2*n.Delay, func() {
		if _, isDown := n.GetOutage(node.Site, path); isDown || other.Table == nil {
			return
		}
		if m.roundTripTime, m.answerTime, m.unansweredTime = sendTime, n.Now, 0; !node.HasSession(path.Site) {
			node.openSession(other)
		}
	})
}

// GetEvidence implements pathgroup.Prober.
func (node *Node) GetEvidence(now mesh.Time, path mesh.Path) pathgroup.Evidence {
	m := node.getMonitor(path)
	evidence := pathgroup.Evidence{RoundTripTime: m.roundTripTime, AnswerTime: m.answerTime}
	if m.unansweredTime != 0 {
		evidence.IsMissing = now.Sub(m.unansweredTime) > 2*node.network.Delay+overdueMargin
		evidence.HasFailed = now.Sub(m.unansweredTime) > 2*node.network.Delay+VerdictDelay
	}
	var silenceTime mesh.Time
	for uplink := range mesh.UplinkIndex(UplinkCount) {
		silenceTime = max(silenceTime, cmp.Or(node.getMonitor(NewPath(path.Site, uplink)).unansweredTime, now))
	}
	evidence.SiteSilence = now.Sub(silenceTime)
	return evidence
}

// RequestRoundTrip implements pathgroup.Prober.
func (node *Node) RequestRoundTrip(_ mesh.Time, path mesh.Path) {
	if m := node.getMonitor(path); m.unansweredTime == 0 {
		node.sendProbe(path, m)
	}
}

// ListLivePaths returns the paths to site that have a recent round trip and no overdue probe.
func (node *Node) ListLivePaths(site mesh.SiteID) (paths []mesh.Path) {
	now := node.network.Now
	for uplink := range mesh.UplinkIndex(UplinkCount) {
		path := NewPath(site, uplink)
		if evidence := node.GetEvidence(now, path); !evidence.IsMissing && now.Sub(evidence.RoundTripTime) < mesh.MaxRoundTripAge {
			paths = append(paths, path)
		}
	}
	return paths
}

// SelectControlPath implements pathgroup.Prober.
func (node *Node) SelectControlPath(_ mesh.Time, site mesh.SiteID, attempt int) (mesh.Path, time.Duration, bool) {
	paths := node.ListLivePaths(site)
	if len(paths) == 0 {
		return mesh.Path{}, 0, false
	}
	return paths[attempt%len(paths)], 2 * node.network.Delay, true
}

// NewDecision returns a decision for path that the selector has made just now, on fresh samples.
func (n *Network) NewDecision(reason mesh.Reason, path mesh.Path) pathgroup.Decision {
	return pathgroup.Decision{Decision: mesh.Decision{Path: path, Reason: reason, MeasurementAge: time.Second}, Version: n.Config.Version, Time: n.Now}
}
