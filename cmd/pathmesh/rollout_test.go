package main

import (
	"fmt"
	"net"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/testing/slowtest"
)

// callProgram is the name under which the test binary is an end of a call: "answer ADDRESS" or "dial ADDRESS".
const callProgram = "udp-call"

func runCallProgram(arguments []string) {
	const packetCount, packetSize, packetInterval = 100, 172, 20 * time.Millisecond
	buffer := make([]byte, packetSize)
	if arguments[0] == "answer" {
		socket, err := net.ListenPacket("udp4", arguments[1])
		for err == nil {
			var caller net.Addr
			if _, caller, err = socket.ReadFrom(buffer); err == nil {
				_, _ = socket.WriteTo(buffer, caller) // the caller counts the loss
			}
		}
		panic(err)
	}
	socket, err := net.Dial("udp4", arguments[1])
	if err != nil {
		panic(err)
	}
	go func() {
		for range packetCount {
			_, _ = socket.Write(make([]byte, packetSize))
			time.Sleep(packetInterval)
		}
	}()
	receivedCount := 0
	for err = socket.SetReadDeadline(time.Now().Add(10 * time.Second)); err == nil && receivedCount < packetCount; {
		if _, err = socket.Read(buffer); err == nil {
			receivedCount++
		}
	}
	fmt.Printf("%d of %d packets returned\n", receivedCount, packetCount)
	os.Exit(0)
}

func TestRolloutRunbooksWorkAsWritten(t *testing.T) {
	slowtest.SkipIfShort(t)
	// Each element precedes the runbook's step with its index, and does what the page leaves to a technician.
	const stepCount = 10
	preparations := [stepCount + 1]string{
		0: readTextFile(t, "testdata/machines.sh"),
		1: "pathmesh fleet; cut -c1-15 tokens.csv; create_machine first 7",
		2: `make_call installed; stat -c 'key of user %u, mode %a' first/etc/pathmesh/site.key
			disconnect_machine; create_machine second 7
			run_on_machine <<< 'pathmesh enroll depot-7.token --uplink mpls=eth1 --uplink isp=eth2 || echo "exit status $?"'
			pathmesh site token seattle || true
			pathmesh site cancel-tokens depot-7`,
		4: `make_call replaced; connect_line eth3 isp-b 203.0.113.7/24; ip -n second route add default via 203.0.113.254`,
		7: `ip -n wan link set second-eth1 down; ip -n wan link set second-eth2 down; make_call "new ISP alone"
			create_machine spare 9`,
		stepCount: `until pathmesh replica status | grep -E 'seattle +southwest +(voter|leader)'; do sleep 0.2; done
			kill ${gateway_pids[2]} ${gateway_pids[3]} ${gateway_pids[4]}
			until pathmesh policy set payment priority=2 --message "needs the spare"; do sleep 0.2; done
			pathmesh policy history`,
	}
	runbook := readGuideSteps(t, "rollout.md")
	if len(runbook) != stepCount {
		t.Fatalf("the page has %d steps, expected %d", len(runbook), stepCount)
	}
	steps := readGuideSteps(t, "deployment.md")[:guideSetupStepCount]
	for index, step := range runbook {
		if !strings.HasPrefix(step, "# On the workstation") {
			step = "run_on_machine <<'END'\n" + step + "END\n"
		}
		steps = append(steps, preparations[index]+"\n", step)
	}
	output := runInNamespaces(t, append(steps, preparations[stepCount]))
	for outcome, pattern := range map[string]string{
		"planned sites are not down":         `6 of 6 sites answered`,
		"each planned site has a token":      `site,token\ndepot-7,pmtok1_\ndepot-8,pmtok1_\n`,
		"the installed site carries a call":  `installed: 100 of 100 packets`,
		"only the service can read its key":  `key of user 990, mode 600`,
		"a token works once":                 `refused: the token was used.*\nexit status 2`,
		"a replica gets no token":            `site "seattle" is a replica`,
		"the new hardware carries a call":    `replaced: 100 of 100 packets`,
		"the new ISP carries a call":         `new ISP alone: 100 of 100 packets`,
		"the history shows the enrollments":  `(?s)needs the spare.*enrollment token.*enrollment token`,
		"the spare machine completes quorum": `acknowledged: edit \w+ is version 10`,
	} {
		if !regexp.MustCompile(pattern).MatchString(output) {
			t.Errorf("expected that %s, but the output does not match %q", outcome, pattern)
		}
	}
}
