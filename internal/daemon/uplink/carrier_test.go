package uplink

import (
	"slices"
	"testing"

	"pathmesh.example/pathmesh/internal/testing/netnstest"
)

// The kernel delays the notice for a bridge as it does for a physical port.
func TestCarrierChangeShowsWithoutDelay(t *testing.T) {
	const bridgeIndex, portIndex = 10, 11
	netnstest.EnterNamespace(t)
	netnstest.RunCommands(t, "link add name lan index 10 up type bridge\nlink add name port index 11 up master lan type veth peer name remote index 12")
	for _, state := range []string{"up", "down", "up", "down"} {
		netnstest.RunCommands(t, "link set dev remote "+state)
		FlushCarrierChange(portIndex)
		FlushCarrierChange(bridgeIndex)
		links, err := ReadLinks()
		isUp := slices.ContainsFunc(links, func(link Link) bool { return link.Index == bridgeIndex && link.IsUp })
		if err != nil || isUp != (state == "up") {
			t.Fatalf("the interface is up: %v, with the error %v; expected the state %s", isUp, err, state)
		}
	}
}
