package kernelroute

import (
	"net/netip"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/testing/netnstest"
)

func TestAbsorbedPrefixTakesNoCleartextRouteBelowTheFourthFeatureLevel(t *testing.T) {
	options := createHost(t)
	options.CleartextPrefixes = map[string][]netip.Prefix{"isp": {netip.MustParsePrefix("10.0.0.0/8")}}
	netnstest.RunCommands(t, "route add 10.0.0.0/8 via 198.18.6.1\nroute add 10.0.4.0/24 via 10.0.6.9")
	active := setPrefixes(t, configtest.WithFeatureLevel(t, configtest.New(t, 6), 3), "site-6", "10.0.6.0/24,10.66.0.0/24")
	installer := newTestInstaller(t, options, active)
	applyVersion := func(next *config.Config, expectedForRemoved string) {
		t.Helper()
		active = next
		installer.SetConfig(active, false)
		installer.Reconcile()
		checkLookups(t, map[string]string{"10.0.5.2" + fromLAN: expectedForRemoved, "10.0.4.2": "lan", "10.66.0.2" + fromLAN: "isp"})
	}
	applyVersion(setPrefixes(t, active, "site-6", "10.0.0.0/8"), "device")
	applyVersion(configtest.ApplyText(t, active, "update site site-4 !prefixes; update site site-5 !prefixes"), "none")
	applyVersion(configtest.Apply(t, active, config.NewLevelRaise(4)), "none")
	applyVersion(configtest.ApplyText(t, active, "release prefix 10.0.5.0/24"), "isp")
}
