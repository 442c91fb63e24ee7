package e2e

import (
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/testing/releasetest"
	"pathmesh.example/pathmesh/internal/testing/slowtest"
)

// pairUpgrade is a mesh whose two hubs are a pair of release 0.3, set up by that release's guide, with flows that last throughout.
type pairUpgrade struct {
	*dataCenter
	trafficByName map[string]dataCenterTraffic
	editCount     int
}

func startPairOfPreviousRelease(t *testing.T, previous string) *pairUpgrade {
	requireDataCenterPrograms(t)
	formPair := func(inventory *config.InventorySpec) {
		first, second, client := &inventory.Sites[0], &inventory.Sites[1], &inventory.Sites[clientSite-1]
		inventory.Replicas[1], client.Region = client.Name, second.Region // A replica needs a region of its own.
		first.Prefixes, second.Prefixes, second.Region, inventory.Services = nil, nil, first.Region, nil
	}
	d := newDataCenter(t, meshOptions{featureLevel: config.PreviousFeatureLevel, editInventory: formPair}, 1, 2)
	d.guide = releasetest.ReadPreviousFile(t, "docs/guide/redundant-data-center.md")
	d.applySetting("# in /etc/pathmesh/gateway.yaml on both", "services")
	for _, site := range d.sites[1:] {
		site.program = previous
		delete(site.settings, "routes")
	}
	d.startDaemons()
	u := &pairUpgrade{dataCenter: d}
	u.submitCommands(d.extractBlock("pathmesh service add"))
	d.startBIRD(d.router, d.directory, d.extractBlock("# /etc/bird/bird.conf on the router"))
	for _, site := range d.members {
		routerID := fmt.Sprint("10.50.0.", d.getLANNumber(site))
		d.startBIRD(site.gateway, site.directory, strings.ReplaceAll(d.extractBlock("# /etc/bird/bird.conf on dc-a"), "10.50.0.2", routerID))
		d.startKeepalived(site)
	}
	for _, host := range []*namespace{d.lanHost, d.routedHost, d.server.host} {
		host.serveEcho(voicePort)
		host.serveEcho(bulkEchoPort)
		serveHTTP(host, func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "ok") })
	}
	u.waitForPair()
	u.trafficByName = map[string]dataCenterTraffic{
		"branch to LAN host":    startDataCenterTraffic(d.client.host, lanHostIPv4),
		"branch to routed host": startDataCenterTraffic(d.client.host, routedHostIPv4),
		"routed host to branch": startDataCenterTraffic(d.routedHost, d.server.getHostAddress()),
	}
	return u
}

// waitForPair returns once both gateways serve the data center's prefixes, and one is the master.
func (u *pairUpgrade) waitForPair() {
	waitUntil(u.tb, "a master and a drained backup", func() bool {
		master, backup := u.findMaster()
		return master != nil && u.hasServiceState(master, "available") && u.hasServiceState(backup, "draining +no interface")
	})
	u.waitForPing(u.client.host, routedHostIPv4)
}

// submitCommands submits each pathmesh command in text, and returns their number.
func (u *pairUpgrade) submitCommands(text string) (commandCount int) {
	u.tb.Helper()
	for _, match := range regexp.MustCompile(`(?m)^ *pathmesh (.*)$`).FindAllStringSubmatch(text, -1) {
		u.submitEdit(u.server, strings.NewReplacer("dc-a", "site-1", "dc-b", "site-2").Replace(match[1]))
		commandCount++
	}
	return commandCount
}

// checkStep applies step, and expects an edit to commit and every connection and stream to continue.
func (u *pairUpgrade) checkStep(description string, step func()) {
	u.tb.Helper()
	step()
	u.editCount++
	u.submitEdit(u.server, fmt.Sprint("policy set voice labels.step=", u.editCount))
	u.waitForPair()
	var longestGap time.Duration
	for name, traffic := range u.trafficByName {
		if answer := callService(traffic.connection); answer != "ok" {
			u.tb.Fatalf("%s: the connection from %s got %q, expected ok", description, name, answer)
		}
		for policyName, stream := range traffic.streams {
			replyCount := stream.countReplies()
			waitUntil(u.tb, fmt.Sprintf("%s: replies from %s, policy %s", description, name, policyName),
				func() bool { return stream.countReplies() > replyCount })
			longestGap = max(longestGap, stream.takeLongestGap())
		}
	}
	u.tb.Logf("%s: the longest gap of a stream was %v", description, longestGap.Round(time.Millisecond))
}

// It takes the changelog's steps, with the BIRD and keepalived files of 0.3 throughout.
func TestPairOfPreviousReleaseUpgradesToACluster(t *testing.T) {
	t.Parallel()
	slowtest.SkipIfShort(t)
	previous := releasetest.BuildPrevious(t)
	for name, order := range map[string][]int{"hubs first": {1, 2, 3, 4, 5, 6}, "hubs last": {6, 5, 4, 3, 2, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := startPairOfPreviousRelease(t, previous)
			for _, id := range order {
				site := u.sites[id]
				u.checkStep("the upgrade of "+site.getName(), func() {
					_ = site.daemon.stopWithSignal(syscall.SIGTERM)
					u.startThisRelease(site, false)
					u.waitUntilReady(site)
				})
			}
			u.checkStep("the feature level and the address space", func() {
				output := u.runCommand(u.server, fmt.Sprintf("feature-level raise 5 --key %q/operator.key", u.directory))
				if u.submitCommands(output) == 0 {
					t.Fatalf("the command proposed no address space:\n%s", output)
				}
			})
			guide, err := os.ReadFile(dataCenterGuide)
			if err != nil {
				t.Fatal(err)
			}
			u.guide = string(guide)
			u.checkStep("the edits that form the cluster", func() { u.submitCommands(u.extractBlock("pathmesh site set dc-b gateway_of")) })
			if status := u.runCommand(u.members[0], "status"); !strings.Contains(status, "site-1, site-2") {
				t.Fatalf("the status names no cluster:\n%s", status)
			}
			master, _ := u.findMaster()
			u.checkStep("the master's crash", func() {
				_ = master.daemon.stopWithSignal(os.Kill)
				waitUntil(t, "the other member as the master", func() bool {
					next, _ := u.findMaster()
					return next != nil && next != master
				})
				u.waitForPing(u.client.host, routedHostIPv4)
				u.startDaemon(master)
			})
		})
	}
}

// takeLongestGap returns the longest gap between two replies since the previous call.
func (s *echoStream) takeLongestGap() (gap time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	gap, s.longestGap = s.longestGap, 0
	return gap
}
