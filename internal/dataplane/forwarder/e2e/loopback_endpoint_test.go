package e2e

import "testing"

func TestNoCleartextThroughTheCarrierOfAPortOnALoopbackAddress(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{})
	m.client.settings["uplinks"] = `[{name: mpls, listen: "192.0.2.6:7471"}, {name: isp, interface: isp}]`
	m.client.gateway.runScript(`ip address add 192.0.2.6/32 dev lo; ip route delete default dev mpls; ip -6 route delete default dev mpls
		ip route add 198.18.0.0/16 via 198.18.6.1
		ip route add 10.0.3.0/25 via 198.18.6.1 proto bgp; ip route add fd00:3::/65 via 2001:db8:18:6::1 proto bgp`)
	m.underlay.runScript("ip route add 192.0.2.6 via 198.18.6.2")
	m.startDaemons()
	m.waitForPing(m.client.host, serverIPv6)
	m.countCleartext()
	m.client.host.startStreams(serverIPv4, serverIPv6)
	m.checkNoCleartext("with the carrier's routes for another site")
}

func TestUplinksWithAndWithoutAnInterfaceShareAPort(t *testing.T) {
	t.Parallel()
	m := newMeshWithClientUplinks(t, "[{name: mpls, interface: mpls}]")
	m.startDaemons()
	m.failUplink(clientSite, "mpls", "meta l4proto udp")
	m.waitForPing(m.client.host, serverIPv4)
}
