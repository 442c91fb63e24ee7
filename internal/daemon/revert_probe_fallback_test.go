package daemon

import (
	"net/netip"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/settings"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/sys/udp"
)

type idleReader struct{}

func (idleReader) WatchDescriptor(int) error { return nil }
func (idleReader) Wake()                     {}

func TestUplinkFallsBackToEndpointOfItsRevertProbe(t *testing.T) {
	sockets, err := udp.ListenGroup(udp.Options{Address: netip.MustParseAddrPort("127.0.0.1:0")}, []udp.Queue{{}}, nil)
	if err != nil {
		t.Fatal(err)
	}
	ports, err := uplink.NewPorts(uplink.Options{Readers: []uplink.Reader{idleReader{}}})
	if err != nil {
		t.Fatal(err)
	}
	defer ports.Close()
	m, former := &uplinkManager{settings: &settings.Settings{}, ports: ports, startWatcher: func() {}}, sockets[0].LocalAddr()
	m.revertProbes[0] = &revertProbe{socket: sockets[0]}
	defer m.closeRevertProbes()
	absent := &config.Uplink{Endpoint: netip.MustParseAddrPort("192.0.2.1:7470")}
	if binding, isFormer := m.selectBinding(0, absent, []netip.AddrPort{former}); binding.Address != former || !isFormer {
		t.Errorf("the binding is %v, expected the former endpoint %v", binding.Address, former)
	}
}
