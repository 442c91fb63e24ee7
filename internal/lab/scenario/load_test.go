package scenario

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

// parseVeltora expands a file that extends the built-in veltora scenario. Its own text starts at line 2.
func parseVeltora(text string, scale float64) (*Scenario, error) {
	return Parse("test.yaml", []byte("extends: veltora.yaml\n"+text), Options{Scale: scale})
}

func mustParseVeltora(t *testing.T, text string, scale float64) *Scenario {
	t.Helper()
	s, err := parseVeltora(text, scale)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func isEqualExpansion(a, b *Scenario) bool {
	return a.Name == b.Name && a.Seed == b.Seed && a.Warmup == b.Warmup && a.Duration == b.Duration &&
		a.PolicySet.Digest() == b.PolicySet.Digest() &&
		reflect.DeepEqual(a.Topology, b.Topology) && reflect.DeepEqual(a.Traffic, b.Traffic) && reflect.DeepEqual(a.Events, b.Events)
}

func checkSourceRoundTrip(t *testing.T, s *Scenario) {
	t.Helper()
	parsed, err := Parse("source.yaml", s.Source(), Options{Scale: s.Scale})
	if err != nil {
		t.Fatalf("parse the source of %s: %v\n%s", s.Name, err, s.Source())
	}
	if !isEqualExpansion(s, parsed) {
		t.Errorf("the source of %s expands to a different scenario:\n%s", s.Name, s.Source())
	}
}

func TestBuiltinScenariosRoundTripThroughSource(t *testing.T) {
	for _, name := range ListBuiltinNames() {
		s, err := Load(name, Options{Scale: 0.02, Seed: new(uint64(9))})
		if err != nil {
			t.Fatal(err)
		}
		if s.Name != name || s.Seed != 9 {
			t.Errorf("name %q and seed %d, expected %q and 9", s.Name, s.Seed, name)
		}
		checkSourceRoundTrip(t, s)
	}
}

func TestRandomScenariosAreValidAndUseEveryAction(t *testing.T) {
	for seed := range uint64(50) {
		s, err := Load(RandomName, Options{Seed: &seed})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		actions := map[Action]bool{}
		for _, event := range s.Events {
			actions[event.Action] = true
		}
		if len(actions) != 9 {
			t.Errorf("seed %d: actions %v, expected all 9", seed, actions)
		}
	}
}

func writeFiles(t *testing.T, contentsByName map[string]string) string {
	t.Helper()
	directory := t.TempDir()
	for name, contents := range contentsByName {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(contents), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return directory
}

func TestExtendsReplacesTopLevelKeysAndPrefersTheAdjacentFile(t *testing.T) {
	directory := writeFiles(t, map[string]string{
		"top.yaml":  "extends: herd.yaml\npeers: {count: 2}\n",
		"herd.yaml": "extends: brownout.yaml\nduration: 7s\nevents: []\n",
	})
	s, err := Load(filepath.Join(directory, "top.yaml"), Options{Scale: 0.01})
	if err != nil {
		t.Fatal(err)
	}
	if s.Warmup != 20*time.Second || s.Duration != 7*time.Second || len(s.Events) != 0 || s.file.Peers != (peersSpec{Count: 2}) {
		t.Errorf("warmup %v, duration %v, %d events, peers %+v; expected 20s, 7s, 0 and only a count of 2",
			s.Warmup, s.Duration, len(s.Events), s.file.Peers)
	}
}

func TestLoadReportsTheFileOfAnError(t *testing.T) {
	directory := writeFiles(t, map[string]string{
		"top.yaml":     "extends: base.yaml\nduration: 1s\n",
		"base.yaml":    "extends: veltora.yaml\n\nreplicas: [absent]\n",
		"cycle.yaml":   "extends: cycle.yaml\n",
		"no-base.yaml": "name: x\nextends: absent.yaml\n",
	})
	for name, expectedError := range map[string]string{
		"top.yaml":     `base.yaml:3: replicas[0]: unknown site "absent"`,
		"cycle.yaml":   "cycle.yaml:1: extends: the chain of files is cyclic",
		"no-base.yaml": `no-base.yaml:2: extends: "absent.yaml" is neither a file nor a built-in scenario`,
		"absent.yaml":  "is neither a file nor a built-in scenario",
	} {
		if _, err := Load(filepath.Join(directory, name), Options{Scale: 0.01}); err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("%s: error %v, expected %q", name, err, expectedError)
		}
	}
}

func TestParseAcceptsTypedAndSavedVariants(t *testing.T) {
	expected := mustParseVeltora(t, "events:\n  - {at: 80ms, action: fail, direction: in, uplinks: {role: relay, transport: private}}\n", 0.01)
	text := "\ufeffextends: veltora\r\n\r\nEvents:\r\n  - {at: 80 MS, " +
		"action: Fail, direction: IN, uplinks: {role: Relay, transport: Private}}\r\n"
	parsed, err := Parse("test.yaml", []byte(text), Options{Scale: 0.01})
	if err != nil {
		t.Fatal(err)
	}
	if !isEqualExpansion(parsed, expected) {
		t.Errorf("events %+v, expected %+v", parsed.Events, expected.Events)
	}
}

// invalidFiles maps the text after "extends: veltora.yaml" to the expected error.
var invalidFiles = map[string]string{
	"durations: 5s": "durations: unknown field",
	"duration: 5":   "duration: invalid duration",
	"duration: 0s":  "duration: value is missing or zero",

	"regions: [{name: a, location: [1]}]":                                 "regions[0].location: list has 1 elements, expected 2",
	"regions: [{name: a, location: [0, 0]}, {name: a, location: [0, 0]}]": `regions[1].name: region "a" is already defined`,
	"carriers: [{name: a, network: n, trunk_capacity: 1Gbit}]":            "carriers[0].transport: field is required",
	"carriers: [{name: a, network: n, transport: private}]":               "carriers[0].trunk_capacity: value is missing or zero",
	"trunks: [{region: south, carrier: dsl, capacity: 1Gbit}]":            `trunks[0].carrier: unknown carrier "dsl"`,
	"profiles: [{name: p, uplinks: []}]":                                  "profiles[0].uplinks: list has 0 elements, expected 1 to 4",
	"sites: [{name: s, region: south, profile: shop}]":                    `sites[0].profile: unknown profile "shop"`,
	"sites: [{name: 'a,b', region: south, profile: office}]":              `sites[0].name: invalid name "a,b"`,
	"replicas: [dc-south, south-1]":                                       `replicas[1]: sites "dc-south" and "south-1" are both in region "south"`,
	"replicas: [dc-south]":                                                "replicas: list has 1 elements, expected 5",
	"services: [{name: s, sites: [dc-south, dc-south]}]":                  `services[0].sites[1]: site "dc-south" is listed twice`,
	"policies: [{name: p, cost: speed}]":                                  "policies[0].cost: ",
	"filler_policy_count: 1000000":                                        "filler_policy_count: value 1000000 is out of range",
	"peers: {count: -1}":                                                  "peers.count: value -1 is out of range",

	"profiles: [{name: p, uplinks: [{carrier: lte, capacity: 1Mbit}, {carrier: lte}]}]": "profiles[0].uplinks[1].carrier: the profile already has",

	"traffic: [{policy: video*, to: {any: true}, flows_per_second: 1, flow_duration: " +
		"1s, flow_rate: 1kbit}]": `traffic[0].policy: unknown policy "video*"`,
	"traffic: [{policy: voice, to: {}, flows_per_second: 1, flow_duration: " +
		"1s, flow_rate: 1kbit}]": "traffic[0].to: expected exactly one of",
	"traffic: [{policy: voice, to: {region: x}, flows_per_second: 1, flow_duration: " +
		"1s, flow_rate: 1kbit}]": `traffic[0].to.region: unknown region "x"`,
	"traffic: [{policy: voice, to: {any: true}, flows_per_second: 1e6, " +
		"flow_duration: 1s, flow_rate: 1kbit}]": "traffic: the run would open about",

	"traffic: [{policy: voice, to: {any: true}, flows_per_second: 1, flow_duration: " +
		"1s, flow_rate: 1kbit, transaction: true}]": "traffic[0].flow_rate: a transaction has a fixed size",
	"traffic: [{policy: voice, to: {any: true}, flows_per_second: 1, flow_duration: " +
		"1s, elastic: true, transaction: true}]": "traffic[0]: expected at most one of",
	"traffic: [{policy: default, to: {any: true}, flows_per_second: 1, flow_duration: " +
		"1s, flow_rate: 1kbit, dscp: ef}]": "traffic[0].dscp: ef selects the priority queue",
	"traffic: [{policy: voice, to: {any: true}, flows_per_second: 1, flow_duration: " +
		"1s, flow_rate: 1kbit, on_off: {pause: 1s}}]": "traffic[0].on_off.burst",
	"clock_drift_ppm: 501": "clock_drift_ppm",

	"events: [{at: 1s, sites: {}}]": "events[0].action: field is required",
	"events: [{action: explode}]":   `events[0].action: unknown action "explode"`,
	"events: [{action: fail}]": "events[0].action: " +
		"action fail has 0 targets, expected exactly one of [uplinks trunk core peering]",
	"events: [{action: fail, uplinks: {}, delay: 1s}]":                       "events[0].delay: action fail does not take this field",
	"events: [{action: fail, uplinks: {}, flap: {down: 1s}}]":                "events[0].flap.up: value is missing or zero",
	"events: [{action: fail, core: {between: [south]}}]":                     "events[0].core.between: list has 1 elements, expected 2",
	"events: [{action: degrade, uplinks: {}, loss_burst: 1s}]":               "events[0].loss: field is required",
	"events: [{action: kill, sites: {count: 1, fraction: 5%}}]":              "events[0].sites.count: a selector takes fraction or count",
	"events: [{action: kill, sites: {name: south-451}}]":                     `events[0].sites.name: unknown site "south-451"`,
	"events: [{action: kill, sites: {carrier: lte}}]":                        "events[0].sites.carrier: unknown field",
	"events: [{action: edit, via: south-1, policy: {name: payments}}]":       `events[0].policy.name: unknown policy "payments"`,
	"events: [{action: edit, via: south-1, inventory: {sites: {count: 1}}}]": "events[0].inventory.set: field is required",
	"events: [{action: edit, via: south-1, inventory: {sites: {count: 1}, set: [relay=true]}}]": "events[0].inventory.set: " +
		`cannot set field "relay"`,
	"sites: [{name: dc-south, region: south, profile: office, cores: 9}]": "sites[0].cores: ",
	"events: [{action: partition, side: {regions: [south, antarctica]}}]": `events[0].side.regions[1]: unknown region "antarctica"`,
}

func TestParseNamesFileLineAndFieldOfAnError(t *testing.T) {
	for text, expectedError := range invalidFiles {
		expectedError = "test.yaml:2: " + expectedError
		if _, err := parseVeltora(text, 0.01); err == nil || !strings.HasPrefix(err.Error(), expectedError) {
			t.Errorf("%s:\nerror    %v\nexpected %s", text, err, expectedError)
		}
	}
}

func TestParseRefusesAnInvalidScale(t *testing.T) {
	for scale, expectedError := range map[float64]string{-1: "scale -1 is out of range", 100: "exceeds the maximum of 65536 sites"} {
		if _, err := parseVeltora("", scale); err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("scale %v: error %v, expected %q", scale, err, expectedError)
		}
	}
}

func FuzzParse(f *testing.F) {
	for text := range invalidFiles {
		f.Add(text)
	}
	f.Add("events: [{at: 1s, for: 2s, action: degrade, uplinks: {role: leader, count: 1}, loss: 1%, capacity: 1Mbit}]")
	f.Fuzz(func(t *testing.T, text string) {
		s, err := parseVeltora(text, 0.001)
		if err != nil {
			return
		}
		checkSourceRoundTrip(t, s)
	})
}

func BenchmarkLoadVeltora(b *testing.B) {
	for b.Loop() {
		if _, err := Load("veltora", Options{}); err != nil {
			b.Fatal(err)
		}
	}
}
