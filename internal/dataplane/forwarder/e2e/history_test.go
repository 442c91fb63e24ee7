package e2e

import (
	"regexp"
	"strings"
	"testing"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/units"
)

func TestHistorySaysWhatCopiesHid(t *testing.T) {
	t.Parallel()
	spec, options := newPortPolicy("call", 1, echoPort), newVoiceOptions(serverIPv4)
	spec.SLA, options.port = &policy.SLASpec{Loss: new(units.Percent(1))}, echoPort
	m := newTrialMesh(t, meshOptions{policies: []policy.Spec{spec}}, true)
	calls := m.startCalls(spec.Name, options)
	uplink := calls[0].waitForCopies().Path.LocalUplink
	m.failUplink(clientSite, uplink, "numgen random mod 10 == 0")
	time.Sleep(2 * faultDuration)
	expectExactlyOnce(t, calls)
	output := m.runCommand(m.client, "history "+serverIPv4)
	if !regexp.MustCompile(`(?s)Copies hid a breach of `+uplink+`.*What: +loss`).MatchString(output) || strings.Contains(output, "out of SLA") {
		t.Errorf("expected loss on %s that copies hid, and no time out of SLA", uplink)
	}
	t.Log(output, m.runCommand(m.client, "history"))
}

func TestClosedConnectionsAreNotCountedAsFlows(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{policies: []policy.Spec{newPortPolicy("payment", 0, paymentPort)}})
	m.startDaemons()
	m.waitForPing(m.client.host, serverIPv4)
	m.server.host.serveConnections(paymentPort)
	m.client.host.expectConnections(serverIPv4, paymentPort)
	api := m.client.connectAPI()
	waitUntil(t, "a fleet query that counts no payment", func() bool {
		fleet, err := api.Fleet.GetFleet(t.Context(), &pathmeshv1.GetFleetRequest{})
		for _, counts := range fleet.GetPolicies() {
			if counts.Policy == "payment" && counts.FlowCount > 0 {
				return false
			}
		}
		return err == nil && len(fleet.UnansweredSites) == 0
	})
	if flowCount := len(m.client.listFlows("payment")); flowCount < 90 {
		t.Errorf("the count reached 0 with %d flows in the table, expected that before the 100 flows expire", flowCount)
	}
}
