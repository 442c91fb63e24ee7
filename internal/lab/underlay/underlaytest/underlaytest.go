// Package underlaytest provides a small topology with round numbers for tests of the link model and its users.
package underlaytest

import (
	"testing"

	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

// Sites of the topology. All but Branch are named sites. West is 20 ms from the east, and North 10 ms.
const (
	East   mesh.SiteID = 1
	West   mesh.SiteID = 2
	North  mesh.SiteID = 3
	Branch mesh.SiteID = 6 // in the region of East
)

// Uplinks of every site.
const (
	MPLS mesh.UplinkIndex = iota
	ISP
	LTE
)

const source = `
duration: 1s
regions:
  - {name: east, location: [0, 0], branch_count: 1}
  - {name: west, location: [16, 12]}
  - {name: north, location: [0, 10]}
  - {name: south, location: [0, -10]}
  - {name: center, location: [5, 0]}
carriers:
  - {name: mpls, network: private, transport: private, stretch: 1, trunk_capacity: 100Mbit}
  - {name: isp, network: internet, transport: broadband, stretch: 1.2, trunk_capacity: 100Mbit}
  - {name: lte, network: internet, transport: cellular, stretch: 1.8, trunk_capacity: 100Mbit}
profiles:
  - name: all
    uplinks:
      - {carrier: mpls, capacity: 1Gbit, delay: 1ms}
      - {carrier: isp, capacity: 50Mbit, delay: 4ms, jitter: 3ms, loss: 10%}
      - {carrier: lte, capacity: 50Mbit, delay: 2ms, jitter: 4ms, nat: true}
sites:
  - {name: east, region: east, profile: all}
  - {name: west, region: west, profile: all}
  - {name: north, region: north, profile: all, relay: true}
  - {name: south, region: south, profile: all}
  - {name: center, region: center, profile: all}
replicas: [east, west, north, south, center]
`

// NewScenario returns the topology at the given scale, with no traffic and no events.
func NewScenario(tb testing.TB, scale float64) *scenario.Scenario {
	tb.Helper()
	return parseScenario(tb, source, scale)
}

// NewExtendedScenario returns the topology with more top-level fields.
func NewExtendedScenario(tb testing.TB, fields string) *scenario.Scenario {
	tb.Helper()
	return parseScenario(tb, source+fields, 1)
}

func parseScenario(tb testing.TB, text string, scale float64) *scenario.Scenario {
	tb.Helper()
	s, err := scenario.Parse("test.yaml", []byte(text), scenario.Options{Scale: scale})
	if err != nil {
		tb.Fatal(err)
	}
	return s
}

// ParseEvent returns the event with the given text and index.
func ParseEvent(tb testing.TB, s *scenario.Scenario, text string, index int) scenario.Event {
	tb.Helper()
	event, err := s.ParseEvent("event", []byte(text), index)
	if err != nil {
		tb.Fatal(err)
	}
	return event
}
