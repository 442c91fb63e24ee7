package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/testing/browsertest"
)

// pageSession is an operator at the gateway that serves the pages of a lab.
type pageSession struct {
	operatorSession
	site, url string
}

func startPageSession(t *testing.T, binary string) pageSession {
	directory := t.TempDir()
	up := startLabCommand(t, "up", "testdata/pages.yaml", "--scale", "1", "--gateway-binary", binary,
		"--directory", directory, "--listen", "127.0.0.1:0")
	waitForText(t, "Press Ctrl-C", up.readOutput)
	match := regexp.MustCompile(`Page and metrics of gateway (\S+): (\S+)`).FindStringSubmatch(up.readOutput())
	session := pageSession{operatorSession{t: t, binary: binary, directory: directory}.selectSite(match[1]), match[1], match[2]}
	session.waitForOutput("fleet", `Unhealthy sites: none.*Sites that did not answer: none`)
	return session
}

// expectVerdict waits until the gateway's page, its status and the fleet queries of another site all name problem.
func (s pageSession) expectVerdict(page *browsertest.Page, problem string) {
	s.t.Helper()
	page.WaitForText("#health.warning", problem)
	pattern := `[^\n]*` + regexp.QuoteMeta(problem)
	s.waitForOutput("status", `Health: +degraded: `+pattern)
	s.selectSite("dc-west").waitForOutput("fleet "+s.site, `Health: +degraded: `+pattern)
	s.selectSite("dc-west").waitForOutput("fleet --all", `\n`+s.site+` +north +`+pattern)
}

// TestPagesAgreeWithCommands follows faults on the pages of a running gateway.
func TestPagesAgreeWithCommands(t *testing.T) {
	runProcessTests(t, map[string]func(*testing.T, string){"live page": testLivePage, "fleet page": testFleetPage})
}

func testLivePage(t *testing.T, binary string) {
	s := startPageSession(t, binary)
	page := browsertest.Open(t, s.url+"#peer=dc-east")
	page.WaitForText("#health.good", "Healthy")
	page.WaitUntil(`document.querySelector("#redundancy td")?.textContent > 0 && document.querySelector("svg path[d*=L]")`)

	s.injectFault("fail --trunk region=north,carrier=mpls")
	s.expectVerdict(page, "mpls degraded (most tunnels down)")
	page.WaitForText("#uplinks .warning", "degraded (most tunnels down)")
	page.WaitForText("#second-path-events", "no longer protected by copies")
	s.waitForOutput("events", "second_path_changed[^\n]*no longer protected by copies")
	page.WaitUntil(`[...document.querySelectorAll("svg[data-metric=lossPercent] .outage")].some(band => band.getBBox().width > 20)`)
	s.injectFault("heal")
	page.WaitForText("#health.good", "Healthy")

	s.expectResult("uplink drain isp", exitSuccess, "is drained")
	s.expectVerdict(page, "isp up, drained")
	page.SaveScreenshot("desktop")
	page.ExpectReadableOnPhone()
	page.WaitUntil(`(band => band.getBBox().x < band.ownerSVGElement.clientWidth)(document.querySelector(".outage"))`)
	page.SaveScreenshot("phone")

	// A crash loses the current minute of the history.
	page.AllowFailedRequests()
	s.waitUntilHistoryIsSaved("uplink_drained")
	s.injectFault("kill --sites name=" + s.site)
	page.WaitForText("#health.bad", "No answer from the gateway")
	s.injectFault("heal")
	page.WaitUntil(`/gateway_started.*uplink_drained.*gateway_started/s.test(document.querySelector("#events").textContent)`)
	s.expectResult("events", exitSuccess, `^[^\n]*gateway_started`)
	s.expectResult("events --previous", exitSuccess, `gateway_started.*uplink_drained +isp`)
}

// waitUntilHistoryIsSaved waits until a file of the history holds an event of kind.
func (s pageSession) waitUntilHistoryIsSaved(kind string) {
	s.t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(250 * time.Millisecond) {
		paths, _ := filepath.Glob(filepath.Join(s.directory, "sites", s.site, "data", "history", "*"))
		for _, path := range paths {
			if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(kind)) {
				return
			}
		}
	}
	s.t.Fatalf("timed out waiting for %s in the history's files", kind)
}

func testFleetPage(t *testing.T, binary string) {
	s := startPageSession(t, binary)
	s.expectResult("site add north-9 region=north uplinks.isp.capacity=50Mbit uplinks.isp.nat=true", exitSuccess, "acknowledged")
	s.waitForOutput("fleet", `^12 of 12 sites answered[^\n]*\nPlanned sites, which were not asked: 1\n`)
	s.expectResult("fleet north-9", 1, "is planned")
	page := browsertest.Open(t, s.url+"fleet.html")
	page.WaitForText("#health.good", "All sites are healthy")
	page.SetInput("#site-filter", "north-9")
	page.WaitForTexts("#planned-count, #matches .state", ", without 1 planned", "planned")
	page.SetInput("#site-filter", "DC-WEST")
	page.Click("#matches a")
	page.WaitForText("#site-health .good", "Healthy")
	page.WaitForTexts("#site-title, #site-uplinks td:nth-child(-n+2)", "Site dc-west", "mpls", "up", "isp", "up")
	page.SetInput("#site-filter", "")

	// Nobody touches the page until it has shown the fault.
	s.injectFault("fail --uplinks name=dc-south,carrier=isp")
	page.WaitForText("#unhealthy", "isp down")
	page.Click(`#unhealthy a[href$="dc-south"]`)
	page.WaitForText("#site-health .warning", "Degraded: isp down")
	page.WaitForTexts("#site-uplinks .bad", "down")
	page.SaveScreenshot("desktop")
	page.ExpectReadableOnPhone()
	page.SaveScreenshot("phone")

	page.AllowFailedRequests()
	s.injectFault("partition --side name=" + s.site)
	page.WaitForText("#health.bad", "This gateway is cut off")
	page.WaitForText("#site-health .bad", "dc-south did not answer")
	fault := "This gateway is cut off: no answer from 11 of 12 sites, whose state is unknown. Ask at another site"
	page.WaitForTexts("#faults li", fault)
	s.expectResult("fleet", exitSuccess, fmt.Sprintf("Suspected shared faults: 1\n  %s\n", fault))

	s.injectFault("kill --sites name=" + s.site)
	page.WaitForText("#health.bad", "No answer from the gateway")
	page.WaitUntil(`document.querySelector("main.disconnected")`)
}
