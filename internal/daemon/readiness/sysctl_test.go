package readiness

import (
	"fmt"
	"strings"
	"testing"
	"testing/fstest"
)

func TestCheckRPFilterUsesTheHigherSetting(t *testing.T) {
	for _, testCase := range []struct {
		all, own int
		isStrict bool
	}{{0, 0, false}, {1, 0, true}, {0, 1, true}, {2, 1, false}, {1, 2, false}} {
		sysctls := Sysctls{fstest.MapFS{
			"net/ipv4/conf/all/rp_filter":  {Data: fmt.Appendln(nil, testCase.all)},
			"net/ipv4/conf/eth0/rp_filter": {Data: fmt.Appendln(nil, testCase.own)},
		}}
		if err := sysctls.CheckRPFilter([]string{"eth0"}); (err != nil) != testCase.isStrict {
			t.Errorf("%+v: error %v", testCase, err)
		}
	}
}

func TestCheckForwardingNamesASettingThatSysctlAccepts(t *testing.T) {
	sysctls := Sysctls{fstest.MapFS{
		"net/ipv4/conf/all/forwarding":     {Data: []byte("1\n")},
		"net/ipv4/conf/eth0.10/forwarding": {Data: []byte("0\n")},
	}}
	const expected = "net.ipv4.conf.eth0/10.forwarding=1"
	if err := sysctls.CheckIPv4Forwarding([]string{"deleted0", "eth0.10"}); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error %v, expected one with %q", err, expected)
	}
}
