package simulator

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// logEntry is one line of Options.EventLog.
type logEntry struct {
	time time.Duration
	site string
	text string
}

func (n *node) logGatewayEvent(event gateway.Event) {
	if n.simulation.options.EventLog == nil {
		return
	}
	var subject string
	switch {
	case event.Path != mesh.Path{}:
		subject = n.formatPath(event.Path)
	case event.Kind == gateway.EventVersionApplied:
		subject = strconv.FormatUint(event.Version, 10)
	case event.Kind == gateway.EventStall:
		subject = event.Duration.String()
	default:
		subject = n.simulation.formatUplink(scenario.UplinkID{Site: n.site.ID, Index: event.Uplink})
	}
	n.logText(string(event.Kind) + " " + subject)
}

func (n *node) formatPath(path mesh.Path) string {
	tunnels, tunnelCount := underlay.SplitPath(n.site.ID, path)
	var texts []string
	for _, tunnel := range tunnels[:tunnelCount] {
		texts = append(texts, n.simulation.formatUplink(tunnel.From)+">"+n.simulation.formatUplink(tunnel.To))
	}
	return strings.Join(texts, ",")
}

func (s *simulation) formatUplink(uplink scenario.UplinkID) string {
	topology := s.scenario.Topology
	return topology.Site(uplink.Site).Name + "/" + topology.Carriers[topology.Uplink(uplink).Carrier].Name
}

func (n *node) logText(text string) {
	if n.simulation.options.EventLog != nil {
		n.logEntries = append(n.logEntries, logEntry{time: n.now, site: n.site.Name, text: text})
	}
}

// writeEventLog writes the entries of the window that just ran, ordered by time and then by site ID.
func (s *simulation) writeEventLog() error {
	if s.options.EventLog == nil {
		return nil
	}
	var entries []logEntry
	for _, task := range s.dueTasks {
		if node, isNode := task.(*node); isNode {
			entries = append(entries, node.logEntries...)
			node.logEntries = nil
		}
	}
	slices.SortStableFunc(entries, func(a, b logEntry) int { return cmp.Compare(a.time, b.time) })
	for _, entry := range entries {
		if _, err := fmt.Fprintf(s.options.EventLog, "%.6f %s %s\n", entry.time.Seconds(), entry.site, entry.text); err != nil {
			return fmt.Errorf("write the event log: %w", err)
		}
	}
	return nil
}
