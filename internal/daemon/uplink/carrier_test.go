package uplink

import (
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/testing/netnstest"
)

// waitForLink returns the interface called name once it is up.
func waitForLink(t *testing.T, name string) Link {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if link := readLink(t, name); link.IsUp {
			return link
		}
	}
	t.Fatalf("timeout waiting for interface %s to be up", name)
	return Link{}
}

func readLink(t *testing.T, name string) Link {
	links, err := ReadLinks()
	index := slices.IndexFunc(links, func(link Link) bool { return link.Name == name })
	if index < 0 {
		t.Fatalf("interface %s is missing; error %v", name, err)
	}
	return links[index]
}

// The kernel delays the notice for a bridge as it does for a physical port. No kernel ends that delay for the dump of ReadLinks.
func TestCarrierChangeShowsWithoutDelay(t *testing.T) {
	netnstest.EnterNamespace(t)
	netnstest.RunCommands(t, `link add name lan up type bridge
		link add name port up master lan type veth peer name remote
		link add link lan name virtual up type macvlan`)
	var poller CarrierPoller
	for range 2 {
		netnstest.RunCommands(t, "link set dev remote up")
		links := []Link{waitForLink(t, "virtual")}
		if !poller.PollLinks(links) || poller.PollLinks(links) {
			t.Error("the poller must report the return of the carrier once")
		}
		netnstest.RunCommands(t, "link set dev remote down")
		for _, name := range []string{"port", "lan", "virtual"} {
			if readLink(t, name).IsUp {
				t.Errorf("interface %s is up without a carrier", name)
			}
		}
		if !poller.PollLinks(links) {
			t.Error("the poller missed the loss of the carrier")
		}
	}
}
