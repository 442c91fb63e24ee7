package main

import (
	"flag"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/testing/slowtest"
)

var debianPackage = flag.String("debian-package", "", "absolute `path` of the package that the runbooks' machines install (default: a stand-in)")

func TestRolloutRunbooksWorkAsWritten(t *testing.T) {
	slowtest.SkipIfShort(t)
	// Each element precedes the runbook's step with its index, and does what the page leaves to a technician.
	const stepCount = 10
	preparations := [stepCount + 1]string{
		0: fmt.Sprintf("package=%q\n", *debianPackage) + readTextFile(t, "testdata/machines.sh"),
		1: `pathmesh fleet; cut -c1-15 tokens.csv; pathmesh site token depot-7 --valid-for 1s > expired.token
			create_machine first 7; sleep 1
			try_enrollment expired.token; try_enrollment $(cut -c1-900 depot-7.token); try_enrollment tokens.csv
			set_lines down; try_enrollment depot-7.token --timeout 1s; set_lines up`,
		2: `ping_dallas installed; stat -c 'key of user %u, mode %a' first/etc/pathmesh/site.key
			stat -c 'gateway of user %u' /proc/$(cat /run/machines/first/gateway.pid)/net
			echo -n "repeated: "; try_enrollment $(fold -w 70 depot-7.token)
			disconnect_machine; create_machine second 7; try_enrollment depot-7.token
			pathmesh site token seattle || true
			pathmesh site cancel-tokens depot-7`,
		4: `ping_dallas replaced
			create_machine staged 8; grep depot-8 tokens.csv > depot-8.csv; try_enrollment depot-8.csv --no-start
			ip -n staged route add default via 172.16.0.3; check_guard
			create_machine legacy 130; ip -n legacy route add 10.0.0.0/8 via 172.16.0.3; ip -n dallas route add 10.130.0.0/24 via 172.16.0.130`,
		5: "ping_dallas planned",
		6: "ip -n wan link set legacy-eth1 down; ping_dallas migrated",
		7: "create_machine spare 9",
		stepCount: `until pathmesh replica status | grep -E 'seattle +southwest +(voter|leader)'; do sleep 0.2; done
			kill ${gateway_pids[2]} ${gateway_pids[3]} ${gateway_pids[4]}
			until pathmesh policy set payment priority=2 --message "needs the spare"; do sleep 0.2; done
			pathmesh policy history`,
	}
	runbook := readPageSteps(t, "rollout.md")
	if len(runbook) != stepCount {
		t.Fatalf("the page has %d steps, expected %d", len(runbook), stepCount)
	}
	steps := readGuideSteps(t)[:guideSetupStepCount]
	for index, step := range runbook {
		if !strings.HasPrefix(step, "# On the workstation") {
			step = "run_on_machine <<'END'\n" + step + "END\n"
		}
		steps = append(steps, preparations[index]+"\n", step)
	}
	output := runInNamespaces(t, append(steps, preparations[stepCount]))
	if *debianPackage != "" && !strings.Contains(output, "gateway of user 99") {
		t.Error("expected that the package's gateway runs as the user that the package has created")
	}
	for outcome, pattern := range map[string]string{
		"planned sites are not down":              `6 of 6 sites answered`,
		"each planned site has a token":           `site,token\ndepot-7,pmtok1_\ndepot-8,pmtok1_\n`,
		"an expired token leaves no file":         `refused: the token expired at .*\nexit status 2, files:\n`,
		"a truncated token leaves no file":        `incomplete or mistyped.*\nexit status 1, files:\n`,
		"a list of tokens leaves no file":         `found 2 tokens.*\nexit status 1, files:\n`,
		"an interrupted enrollment keeps the key": `unknown: timeout after 1s.*\nexit status 3, files: site.key\n`,
		"the installed site carries traffic":      `installed: dallas answers`,
		"only the service can read its key":       `key of user 99\d, mode 600`,
		"a finished enrollment can be repeated":   `repeated: enrolled as depot-7.*\nexit status 0`,
		"a token works once":                      `refused: the token was used.*\nexit status 2, files:\n`,
		"a replica gets no token":                 `site "seattle" is a replica`,
		"the new hardware carries traffic":        `replaced: dallas answers`,
		"a machine is guarded before it starts":   `cleartext packets: 0\n`,
		"a legacy site keeps its service":         `(?s)planned: dallas answers.*migrated: dallas answers`,
		"the history shows the enrollments":       `(?s)needs the spare(.*enrollment token){4}`,
	} {
		if !regexp.MustCompile(pattern).MatchString(output) {
			t.Errorf("expected that %s, but the output does not match %q", outcome, pattern)
		}
	}
}
