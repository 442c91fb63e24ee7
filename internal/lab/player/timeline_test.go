package player

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

const testLeader mesh.SiteID = 3

// recordingCluster implements Cluster by listing the calls.
type recordingCluster struct {
	now   time.Duration
	calls []string
}

func (c *recordingCluster) recordCall(format string, arguments ...any) error {
	c.calls = append(c.calls, c.now.String()+" "+fmt.Sprintf(format, arguments...))
	return nil
}

func (c *recordingCluster) FindLeader() mesh.SiteID            { return testLeader }
func (c *recordingCluster) SaveDisk(site mesh.SiteID) error    { return c.recordCall("save %d", site) }
func (c *recordingCluster) KillGateway(site mesh.SiteID) error { return c.recordCall("kill %d", site) }
func (c *recordingCluster) PauseGateway(site mesh.SiteID) error {
	return c.recordCall("pause %d", site)
}

func (c *recordingCluster) ResumeGateway(site mesh.SiteID) error {
	return c.recordCall("resume %d", site)
}

func (c *recordingCluster) SetRoutes(site mesh.SiteID, routes rib.Set) error {
	return c.recordCall("%d routes at %d", routes.Len(), site)
}

func (c *recordingCluster) RebindUplink(uplink scenario.UplinkID) error {
	return c.recordCall("rebind %d", uplink.Site)
}

func (c *recordingCluster) SetLinkFault(event *scenario.Event, active bool) error {
	return c.recordCall("%s %t", event.Action, active)
}

func (c *recordingCluster) StartGateway(site mesh.SiteID, disk scenario.Disk, reboot bool) error {
	return c.recordCall("start %d %s reboot=%t", site, disk, reboot)
}

// parseScenario expands veltora with 20 sites, no warmup and the given top-level keys. Site 1 is dc-northeast.
func parseScenario(t *testing.T, text string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse("test.yaml", []byte("extends: veltora.yaml\nwarmup: 0s\n"+text), scenario.Options{Scale: 0.001})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func playEvents(t *testing.T, events string) (*Timeline, []string) {
	t.Helper()
	cluster := &recordingCluster{}
	timeline := NewTimeline(parseScenario(t, "events: ["+events+"]"), cluster)
	for timeline.NextDeadline() < time.Minute {
		cluster.now = timeline.NextDeadline()
		if err := timeline.Advance(cluster.now); err != nil {
			t.Fatal(err)
		}
	}
	return timeline, cluster.calls
}

func TestTimelineAppliesEvents(t *testing.T) {
	const site = "sites: {name: dc-northeast}"
	for name, testCase := range map[string]struct {
		events        string
		expectedCalls []string
	}{
		"the event's end truncates a flap": {
			"{at: 1s, for: 6s, action: fail, uplinks: {}, flap: {down: 2s, up: 3s}}",
			[]string{"1s fail true", "3s fail false", "6s fail true", "7s fail false"},
		},
		"the end of a route event does the opposite": {
			"{at: 1s, for: 5s, action: announce, prefixes: [100.64.0.0/24], prefix_count: 3, " + site + "}," +
				"{at: 2s, for: 1s, action: withdraw, prefixes: [100.64.2.0/24], " + site + "}",
			[]string{"1s 3 routes at 1", "2s 2 routes at 1", "3s 3 routes at 1", "6s 0 routes at 1"},
		},
		"an event without a duration never ends": {
			"{at: 1s, action: partition, side: {region: south}}", []string{"1s partition true"},
		},
		"overlapping kills restart once with the worst disk": {
			"{at: 1s, for: 3s, action: kill, disk: empty, " + site + "}, {at: 2s, for: 5s, action: kill, disk: old, " + site + "}",
			[]string{"0s save 1", "1s kill 1", "7s start 1 empty reboot=true"},
		},
		"a later kill has its own disk state": {
			"{at: 1s, for: 1s, action: kill, disk: empty, " + site + "}, {at: 3s, for: 1s, action: kill, " + site + "}",
			[]string{"1s kill 1", "2s start 1 empty reboot=true", "3s kill 1", "4s start 1 intact reboot=false"},
		},
		"overlapping pauses resume once": {
			"{at: 1s, for: 3s, action: pause, " + site + "}, {at: 2s, for: 5s, action: pause, " + site + "}",
			[]string{"1s pause 1", "7s resume 1"},
		},
		"a kill ends a pause": {
			"{at: 1s, for: 9s, action: pause, " + site + "}, {at: 2s, for: 1s, action: kill, " + site + "}",
			[]string{"1s pause 1", "2s kill 1", "3s start 1 intact reboot=false"},
		},
		"a pause of a dead gateway has no effect": {
			"{at: 1s, for: 2s, action: kill, reboot: true, " + site + "}, {at: 2s, for: 5s, action: pause, " + site + "}",
			[]string{"1s kill 1", "3s start 1 intact reboot=true"},
		},
		"the leader must match the other selector fields": {
			"{at: 1s, action: kill, sites: {role: leader, region: south}}, {at: 2s, action: kill, sites: {role: leader, region: europe}}",
			[]string{"2s kill 3"},
		},
	} {
		_, calls := playEvents(t, testCase.events)
		if difference := cmp.Diff(testCase.expectedCalls, calls); difference != "" {
			t.Errorf("%s: calls differ (-expected +actual):\n%s", name, difference)
		}
	}
}

func TestTimelineRecordsFaults(t *testing.T) {
	timeline, calls := playEvents(t, `{at: 1s, action: edit, via: dc-south, policy: {name: voice}},
  {at: 2s, for: 2s, action: pause, sites: {role: leader}}, {at: 3s, action: rebind, uplinks: {count: 2}}`)
	expectedFaults := []history.Fault{
		{Time: 2 * time.Second, Event: 1, Active: true, Leader: testLeader},
		{Time: 3 * time.Second, Event: 2, Active: true},
		{Time: 4 * time.Second, Event: 1, Leader: testLeader},
	}
	if difference := cmp.Diff(expectedFaults, timeline.Faults()); difference != "" {
		t.Errorf("faults differ (-expected +actual):\n%s", difference)
	}
	if len(calls) != 4 {
		t.Errorf("calls %q, expected a pause, two rebinds and a resume", calls)
	}
}

func TestEndEventUndoesAnActiveFlapOnceAndCancelsTheRest(t *testing.T) {
	cluster := &recordingCluster{}
	timeline := NewTimeline(parseScenario(t, "events: [{action: fail, uplinks: {}, flap: {down: 2s, up: 3s}}]"), cluster)
	if err := errors.Join(timeline.Advance(0), timeline.EndEvent(0, 0), timeline.EndEvent(0, 0), timeline.Advance(time.Minute)); err != nil {
		t.Fatal(err)
	}
	if difference := cmp.Diff([]string{"0s fail true", "0s fail false"}, cluster.calls); difference != "" {
		t.Errorf("calls differ (-expected +actual):\n%s", difference)
	}
}
