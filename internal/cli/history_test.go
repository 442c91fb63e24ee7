package cli

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
	"pathmesh.example/pathmesh/internal/units"
)

func TestParsePastTime(t *testing.T) {
	zone := time.FixedZone("EST", -5*3600)
	now := time.Date(2027, 1, 1, 9, 30, 0, 0, zone)
	for text, expected := range map[string]string{
		"03:12": "2027-01-01 03:12:00", " 3:12:30 ": "2027-01-01 03:12:30", "23:50": "2026-12-31 23:50:00", "9:30": "2027-01-01 09:30:00",
		"3:12pm": "2026-12-31 15:12:00", "3 AM": "2027-01-01 03:00:00", "Yesterday  03:12": "2026-12-31 03:12:00",
		"today 03:12": "2027-01-01 03:12:00", "2026-12-28 03:12": "2026-12-28 03:12:00", "2026-12-28T08:12:00.5Z": "2026-12-28 03:12:00",
		"2026-12-28 09:12 +01:00": "2026-12-28 03:12:00", "90m ago": "2027-01-01 08:00:00", "2 H ago": "2027-01-01 07:30:00",
		"today 10:00": "future", "2027-01-02 03:12": "future", "25:00": "invalid time", "312": "invalid time",
		"2026-12-28": "invalid time", "01/02 03:12": "invalid time", "-2h ago": "invalid duration",
	} {
		parsed, err := parsePastTime(text, now)
		actual := parsed.In(zone).Format(time.DateTime)
		if err != nil {
			actual = err.Error()
		}
		if !strings.Contains(actual, expected) {
			t.Errorf("%q gives %q, expected %q", text, actual, expected)
		}
	}
}

func FuzzParsePastTime(f *testing.F) {
	for _, seed := range []string{"03:12", "yesterday 3pm", "2026-12-28T08:12:00Z", "2h ago"} {
		f.Add(seed)
	}
	now := time.Date(2027, 1, 1, 9, 30, 0, 0, time.UTC)
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, err := parsePastTime(text, now); err == nil && parsed.After(now) {
			t.Errorf("%q gives %v, which is after %v", text, parsed, now)
		}
	})
}

func TestHistoryExplainsAFlowAfterARestart(t *testing.T) {
	unattainable := policy.Spec{Name: "unattainable", SLA: &policy.SLASpec{Latency: new(units.Duration(time.Nanosecond))}}
	gateway := daemontest.StartMesh(t, 6, unattainable)[5]
	t.Setenv(socketVariable, gateway.Settings.APISocket)
	expectCommandOutput(t,
		"flow open --policy unattainable --site site-1 --protocol udp --source 10.9.0.5:5004 --destination 10.9.1.9:6000", 0, "path")
	daemontest.WaitUntil(t, "the flow is out of SLA", func() bool {
		policies := gateway.GetStatus().Policies
		return len(policies) == 1 && policies[0].OutOfSlaFlowCount == 1
	})
	const tuple = `udp 10\.9\.0\.5:5004 > 10\.9\.1\.9:6000`
	expectCommandOutput(t, "events", 0, `sla_breach +unattainable flow `+tuple+` on \w+ > site-1:\w+: latency`)
	gateway.Stop()
	gateway.Start()

	const explanation = `(?s)\n` + tuple + `, policy unattainable\n.* > site-1:\w+: out of SLA for \d+s\n.*What: +latency .*Stayed because: `
	for commandLine, pattern := range map[string]string{
		"history 10.9.0.5": explanation,
		"history 10.9.1.9:6000 --at " + time.Now().Format("15:04"): explanation,
		"history 10.9.0.0/16 --policy UNATTAINABLE --window 24h":   explanation,
		"history ::ffff:10.9.0.5 --site site-1":                    explanation,
		"history 10.9.0.5:6000":                                    `No flow with the address 10\.9\.0\.5:6000`,
		"history 10.9.0.5 --site site-2":                           `No flow with the address`,
		"history 10.9.0.5 --policy default":                        `No flow with the address`,
		"history": `(?s)Flows out of SLA.*` + tuple +
			`.*(gateway_started.*){2}Uplinks.*\nmpls .*Paths`,
		"history --limit 1":             `There are more events, paths`,
		"history --at 2020-01-01T03:12": `^History of site-6 from 2020-01-01 03:07:00 .*\nNo records from 03:07:00 to 03:17:00.\n$`,
		"history 10.9.0.5 --json":       `(?s)"breaches": \[\s+"latency"`,
	} {
		expectCommandOutput(t, commandLine, 0, pattern)
	}
	for commandLine, pattern := range map[string]string{
		"history 10.9.0":         `address is "10.9.0", expected an IP address`,
		"history --window 25h":   `lasts 25h0m0s, expected more than 0 and at most 24h`,
		"history --window 0s":    `lasts 0s`,
		"history --at noon":      `--at: invalid time "noon"`,
		"history --site site-9":  `no site named "site-9"`,
		"history --policy video": `no policy named "video"`,
		"history --limit 1001":   `at most 1000`,
	} {
		expectCommandOutput(t, commandLine, 1, pattern)
	}
}

func TestHistoryOfARemovedUplinkKeepsItsIndex(t *testing.T) {
	gateway := startEditableMesh(t)[5]
	t.Setenv(socketVariable, gateway.Settings.APISocket)
	editUplinks := func(arguments string) {
		version := expectOutputWithQuorum(t, gateway, "site set site-6 --allow all "+arguments, 0, `is version (\d+)`)[1]
		daemontest.WaitUntil(t, "version "+version+" applies", func() bool { return fmt.Sprint(gateway.GetStatus().Version) == version })
	}
	addUplink := func(name string) {
		editUplinks(strings.ReplaceAll("uplinks.NAME.carrier=isp uplinks.NAME.capacity=1Gbit uplinks.NAME.nat=true", "NAME", name))
	}
	const drainPattern = `uplink_drained +(\S+)`
	for count := len(gateway.GetStatus().Uplinks); count < mesh.MaxUplinks-1; count++ {
		addUplink(fmt.Sprint("spare", count))
	}
	addUplink("dsl")
	expectCommandOutput(t, "uplink drain dsl", 0, "dsl")
	daemontest.WaitUntil(t, "the history has the drain", func() bool {
		_, output := executeAtGateway(t, gateway, "history")
		return strings.Contains(output, "uplink_drained")
	})
	editUplinks("--unset uplinks.dsl")
	expectCommandOutput(t, "history", 0, `uplink_drained +#3`)
	addUplink("fiber")
	var violation error
	if name := expectCommandOutput(t, "history", 0, drainPattern)[1]; name == "fiber" {
		violation = errors.New("history names fiber for the drain of dsl, expected dsl or #3")
	}
	knownbug.ExpectFailure(t, 553, violation)
}
