package transport

import (
	"net/netip"
	"testing"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestEndpointProbeIsEchoedAndMovesNoTunnel(t *testing.T) {
	path, source := mesh.Path{Site: 2}, netip.MustParseAddrPort("192.0.2.9:1")
	for _, actualSource := range []netip.AddrPort{source, netip.MustParseAddrPort("192.0.2.9:2")} {
		n := newConnectedTestNetwork(t, 1, path)
		n.measureEcho(1, path)
		sender, receiver, packets := n.getNode(1), n.getNode(2), n.recordPackets()
		endpoint := receiver.GetEndpoint(path.Reverse(1))
		probe := sender.SealEndpointProbes(n.now, path.Site, path.Local, source)[path]
		receiver.Receive(n.now, mesh.Datagram{Uplink: path.Remote, Remote: actualSource, Payload: probe.Payload, ArrivalTime: n.now})
		if moved := receiver.GetEndpoint(path.Reverse(1)); moved != endpoint {
			t.Errorf("the tunnel's endpoint is %v, expected %v", moved, endpoint)
		}
		isEchoed := false
		for _, packet := range *packets {
			echo, ok := sender.OpenEndpointEcho(packet.payload)
			isEchoed = isEchoed || ok && echo.Source == source && echo.SendTime == n.now && packet.destination == source
		}
		if isEchoed != (actualSource == source) {
			t.Errorf("a probe for %v from %v: isEchoed is %t, expected %t", source, actualSource, isEchoed, !isEchoed)
		}
	}
}
