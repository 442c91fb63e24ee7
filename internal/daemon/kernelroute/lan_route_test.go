package kernelroute

import (
	"os"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/testing/netnstest"
)

func TestOwnPrefixFollowsItsLANRoute(t *testing.T) {
	const summary = "10.0.1.0/24,10.0.0.0/12"
	for name, testCase := range map[string]struct{ hubPrefixes, commands, expectedRouter string }{
		"behind a summary":                  {summary, "route add 10.0.0.0/8 via 10.0.6.9", "10.0.6.9"},
		"equal to a summary":                {summary, "route add 10.0.0.0/12 via 10.0.6.9 metric 100", "10.0.6.9"},
		"behind a summary that it contains": {summary + ",10.0.0.0/8", "route add 10.0.0.0/9 via 10.0.6.9", "10.0.6.9"},
		"IPv6 router":                       {"10.0.1.0/24", "route replace 0.0.0.0/0 via inet6 fe80::9 dev lan", "inet6 fe80::9"},
		"onlink":                            {"10.0.1.0/24", "route replace default via 192.0.2.9 dev lan onlink", "192.0.2.9"},
		"multipath": {
			"10.0.1.0/24", "route replace default nexthop via 192.0.2.9 dev lan onlink nexthop via 10.0.6.9", "192.0.2.9",
		},
		"next hop object": {
			"10.0.1.0/24", "nexthop add id 1 via 192.0.2.9 dev lan onlink\nnexthop add id 2 group 1\nroute replace default nhid 2", "192.0.2.9",
		},
	} {
		t.Run(name, func(t *testing.T) {
			options := createHost(t)
			if err := os.WriteFile("/proc/sys/net/ipv4/nexthop_compat_mode", []byte("0"), 0); err != nil {
				t.Fatal(err)
			}
			netnstest.RunCommands(t, testCase.commands)
			active := setPrefixes(t, setPrefixes(t, configtest.New(t, 6), "site-1", testCase.hubPrefixes), "site-6", "10.0.6.0/24,10.7.1.0/24")
			newTestInstaller(t, options, active).Reconcile()
			output, _ := netnstest.NewBatch("route get 10.7.1.2 from 10.0.2.2 iif device").CombinedOutput()
			if expected := "via " + testCase.expectedRouter + " dev lan"; !strings.Contains(string(output), expected) {
				t.Errorf("route %q, expected %q", output, expected)
			}
		})
	}
}
