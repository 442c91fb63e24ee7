package upgrade

import (
	"fmt"
	"net/netip"
	"os"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/testing/slowtest"
)

func restartSites(sites []*site) {
	for _, s := range sites {
		s.stopProcess()
	}
	for _, s := range sites {
		checkNoError(s.t, os.RemoveAll(s.getPath("run")))
		s.startProcess(s.program)
	}
}

func TestWrongEndpointsOfReplicasLeaveAQuorumThatCorrectsThem(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, mustReboot := range map[string]bool{"while running": false, "after a reboot of every site": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sites := startSites(t)
			branch := sites[siteCount-1]
			formatEdit := func(replica *site, endpoint netip.AddrPort) string {
				return fmt.Sprintf("site set %s uplinks.mpls.endpoint=%v --allow all", replica.name, endpoint)
			}
			formatMistake := func(replica *site) string {
				return formatEdit(replica, occupyEndpoint(t, netip.AddrPortFrom(replica.endpoint.Addr(), 0)))
			}
			relays := sites[:2] // the branch reaches them only at their former endpoints
			for _, replica := range relays {
				branch.waitForCommand(formatMistake(replica), 0)
			}
			waitUntilConverged(sites)
			if mustReboot {
				restartSites(sites)
				waitUntilConverged(sites)
			}
			branch.waitForCommand("flow open --policy payment --site site-3", 0)
			branch.waitForCommand(formatMistake(sites[2]), exitRefused, "correct their uplinks: site-1, site-2")
			for _, replica := range relays {
				branch.waitForCommand(formatEdit(replica, replica.endpoint), 0)
			}
			branch.waitForCommand(formatMistake(sites[2]), 0)
		})
	}
}

func TestOfflineRepairReplacesUnusableInventory(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, hasLostSiteKeys := range map[string]bool{"endpoints and operator": false, "also the keys of four replicas": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkOfflineRepair(t, hasLostSiteKeys)
		})
	}
}

// checkOfflineRepair moves four replicas to other addresses and loses the only operator's key.
func checkOfflineRepair(t *testing.T, hasLostSiteKeys bool) {
	sites := startSites(t)
	replicas, branch := sites[:config.ReplicaCount], sites[siteCount-1]
	branch.waitForCommand("policy set payment labels.before=x", 0)
	waitUntilConverged(sites)

	replaceKey := func(s *site, path string) string {
		checkNoError(t, os.Remove(s.getPath(path)))
		s.waitForCommand("keygen "+path, 0)
		return fmt.Sprint("public_key=", requireValue(config.ReadKeyFile(s.getPath(path)))(t).Public())
	}
	repair := []string{"repair --config gateway.yaml --output repaired.bin operator/admin", replaceKey(branch, "../operator.key")}
	for _, replica := range replicas[1:] {
		replica.stopProcess()
		moved := netip.AddrPortFrom(replica.endpoint.Addr().Next(), occupyEndpoint(t, replica.endpoint).Port())
		repair = append(repair, "site/"+replica.name, fmt.Sprint("uplinks.mpls.endpoint=", moved))
		if hasLostSiteKeys {
			repair = append(repair, replaceKey(replica, "site.key"))
		}
	}
	replicas[0].waitForCommand("replica restore --allow-missing", 1, "1 replicas are available")

	replicas[1].waitForCommand(strings.Join(repair, " "), 0, "changes to version 2")
	repaired := requireValue(config.ReadGenesisFile(replicas[1].getPath("repaired.bin")))(t)
	targets := replicas
	if hasLostSiteKeys {
		targets = sites
	}
	for _, target := range targets {
		target.stopProcess()
		checkNoError(t, config.WriteGenesisFile(target.getPath("genesis.bin"), repaired))
		target.startProcess(target.program)
	}
	replicas[0].waitForCommand("replica restore", 0)
	replicas[0].waitForCommand("policy set payment labels.after=x", 0)
	waitUntilConverged(sites)
	branch.waitForCommand("policy get payment", 0, "before", "after")
	branch.waitForCommand("flow open --policy payment --site site-2", 0)
	branch.waitForCommand("policy history", 0, "restore of version 1002")
	branch.waitForCommand("policy rollback 1003", exitRefused, "history is unavailable")
	branch.waitForCommand("policy rollback 1002", 0, "labels.after")
	if _, err := repaired.FindOperatorName(configtest.OperatorKey().Public()); err == nil {
		t.Error("the lost operator key is still in the inventory")
	}
}

func TestRepairOfOldDataKeepsRevocationsOfTheGenesisFile(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	sites := startSites(t)
	lagging := sites[config.ReplicaCount-1]
	lagging.stopProcess()
	sites[0].waitForCommand("site revoke site-7 --allow all", 0)
	sites[0].waitForCommand("export-genesis --force --output "+lagging.getPath("genesis.bin"), 0)
	const repair = "repair --config gateway.yaml --output repaired.bin site/site-5 uplinks.mpls.capacity=5Mbit"
	lagging.waitForCommand(repair+" --base-version 1", 1, `would restore the keys of ["site-7"]`)
	lagging.waitForCommand(repair, 0, "changes to version 2")
}
