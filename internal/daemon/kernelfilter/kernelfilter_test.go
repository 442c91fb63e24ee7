package kernelfilter

import (
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/testing/netnstest"
)

func TestBoundariesEqualLongestMatch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		values := map[netip.Prefix]int{netip.MustParsePrefix("::/0"): 9}
		for range random.IntN(12) {
			values[netip.PrefixFrom(netip.AddrFrom4([4]byte{byte(random.Uint32())}), random.IntN(9)).Masked()] = random.IntN(3)
		}
		remaining, actual := listBoundaries(values, 4), 0
		for octet := range 256 {
			address, expected := netip.AddrFrom4([4]byte{byte(octet)}), 0
			if len(remaining) > 0 && remaining[0].address == address && remaining[0].value != actual {
				actual, remaining = remaining[0].value, remaining[1:]
			}
			for length := range 9 {
				if value, exists := values[netip.PrefixFrom(address, length).Masked()]; exists {
					expected = value
				}
			}
			if actual != expected {
				t.Fatalf("prefixes %v: %v has the value %d, expected %d", values, address, actual, expected)
			}
		}
		if len(remaining) > 0 {
			t.Fatalf("prefixes %v: the boundaries %v are redundant or out of order", values, remaining)
		}
	}
}

// The prefixes are not adjacent, so their set needs many netlink messages and a large socket buffer.
func TestLargeTableDropsExactlyItsPrefixes(t *testing.T) {
	const prefixCount = 30_000
	netnstest.EnterNamespace(t)
	netnstest.RunCommands(t, "link add name isp up type veth peer name router\nlink set dev router up\nlink set dev isp arp off\n"+
		"address add 198.18.0.2/24 dev isp\nroute add default via 198.18.0.1")
	getAddress := func(index int) netip.Addr { return netip.AddrFrom4([4]byte{10, byte(index >> 8), byte(index), 255}) }
	spec := Spec{DeviceName: "device", Classes: make(map[netip.Prefix]Class)}
	for index := range prefixCount {
		spec.Classes[netip.PrefixFrom(getAddress(2*index), 24).Masked()] = ClassExclusive
	}
	socket, err := net.ListenUDP("udp4", nil)
	if err := errors.Join(err, new(Table).Install(spec)); err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	for index := range 2 * prefixCount {
		_, err := socket.WriteToUDPAddrPort(nil, netip.AddrPortFrom(getAddress(index), 9))
		if isGuarded := index%2 == 0; errors.Is(err, unix.EPERM) != isGuarded {
			t.Fatalf("sending to %v: error %v, expected a drop: %t", getAddress(index), err, isGuarded)
		}
	}
}

func TestLossIsReportedUntilAPacketPassesOrTrafficEnds(t *testing.T) {
	var detector lossDetector
	for _, step := range []struct {
		second                    int64
		offeredCount, passedCount uint64
		expected                  bool
	}{
		{0, 10, 10, false}, {2, 12, 10, false}, {4, 13, 10, true}, {6, 20, 11, false}, {8, 30, 11, true}, {37, 30, 11, true}, {38, 30, 11, false},
	} {
		if actual := detector.update(time.Unix(step.second, 0), step.offeredCount, step.passedCount); actual != step.expected {
			t.Errorf("step %+v: loss is reported: %t", step, actual)
		}
	}
}
