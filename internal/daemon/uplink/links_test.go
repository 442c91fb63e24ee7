package uplink

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/testing/netnstest"
)

// A deletion shifts the kernel's position within a dump, which then skips an address that did not change.
func TestReadLinksKeepsAnAddressWhileOthersAreDeleted(t *testing.T) {
	netnstest.EnterNamespace(t)
	var additions strings.Builder
	for index := range 500 {
		fmt.Fprintf(&additions, "address add 198.19.%d.%d/32 dev isp\n", index/250, index%250)
	}
	binding := Binding{Address: netip.MustParseAddrPort("198.18.6.1:7470")}
	readCount := 0
	for range 10 {
		netnstest.RunCommands(t, "link add name isp type veth peer name remote\n"+additions.String()+"address add 198.18.6.1/24 dev isp")
		deletion, result := netnstest.NewBatch(strings.ReplaceAll(additions.String(), " add ", " delete ")), make(chan error, 1)
		if err := deletion.Start(); err != nil {
			t.Fatal(err)
		}
		go func() { result <- deletion.Wait() }()
		for isDeleting := true; isDeleting; {
			isDeleting = len(result) == 0
			links, err := ReadLinks()
			if err != nil {
				t.Fatal(err)
			}
			readCount++
			if _, isFound := binding.SelectLink(links); !isFound {
				t.Fatalf("read %d lacks address %v", readCount, binding.Address.Addr())
			}
		}
		netnstest.RunCommands(t, "link delete dev isp")
	}
}
