package upgrade

import (
	"testing"

	"pathmesh.example/pathmesh/internal/config"
)

func TestRaiseListsPrefixesThatWereRemovedEarlier(t *testing.T) {
	t.Parallel()
	sites := startRelease(t, release{program: requireValue(buildCurrentRelease())(t), level: 3})
	branch := sites[siteCount-1]
	original := requireValue(config.ReadGenesisFile(branch.getPath("genesis.bin")))(t).SiteByName("site-6").Prefixes[0]
	branch.waitForCommand("site set site-6 prefixes=10.88.0.0/24 --allow all", 0)
	branch.waitForCommand("site revoke site-6 --allow all", 0)
	branch.waitForCommand("feature-level raise 4", 0)
	branch.waitForCommand("prefix list", 0, original.String(), "10.88.0.0/24")
	branch.waitForCommand("prefix release 10.88.0.0/24 --allow all", 0, "acknowledged")
}
