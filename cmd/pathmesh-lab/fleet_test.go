package main

import (
	"flag"
	"fmt"
	"regexp"
	"testing"

	"pathmesh.example/pathmesh/internal/testing/browsertest"
)

var isFullFleet = flag.Bool("full-fleet", false, "run TestFleet on 300 gateways of the scenario veltora")

// TestFleet names a degraded carrier with the command and on the page while all replicas are dead.
// From the same gateway it then explains a call that suffered at another site, and drains the carrier there.
func TestFleet(t *testing.T) {
	scenario, scale, region, carrier, site, callee := "testdata/fleet.yaml", "1", "west", "mpls", "east-1", "hub-center"
	if *isFullFleet {
		scenario, scale, region, carrier, site, callee = "veltora", "0.1", "southeast", "mpls", "northeast-1", "hub-plains"
	}
	runProcessTests(t, map[string]func(*testing.T, string){"degraded carrier": func(t *testing.T, binary string) {
		session := operatorSession{t: t, binary: binary, directory: t.TempDir()}.selectSite(site)
		up := startLabCommand(t, "up", scenario, "--scale", scale, "--gateway-binary", binary,
			"--directory", session.directory, "--listen", "127.0.0.1:0")
		waitForText(t, "Press Ctrl-C", up.readOutput)
		session.waitForOutput("fleet", `Suspected shared faults: none.*Sites that did not answer: none`)
		target := region + "-1"
		callID := openCall(session, target, callee)
		session.injectFault("kill --sites role=replica")
		session.injectFault(fmt.Sprintf("degrade --trunk region=%s,carrier=%s --loss 10%%", region, carrier))

		fault := fmt.Sprintf("Carrier %s in region %s: ", carrier, region)
		session.waitForOutput("fleet", `Suspected shared faults: 1\n  `+fault+`about \d+% loss.*Sites that did not answer: 5\n`)
		checkBadCall(session, target, callee, callID)
		session.expectResult(fmt.Sprintf("uplink drain %s --force --gateway %s", carrier, target), exitSuccess, "is drained")
		session.expectResult("status --gateway "+target, exitSuccess,
			fmt.Sprintf(`Site: +%s .*\n%s +(up|degraded \(loss\)), drained`, target, carrier))

		pageURL := regexp.MustCompile(`Page and metrics of gateway \S+ (\S+)`).FindStringSubmatch(up.readOutput())[1]
		page := browsertest.Open(t, pageURL+"fleet.html")
		page.WaitForText("#origin", "Seen from")
		page.WaitForText("#faults", fault)
	}})
}
