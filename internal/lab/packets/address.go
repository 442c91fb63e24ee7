package packets

import (
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

// Site S has the prefix 10.S.0.0/16, and service V the address 172.16.0.0 plus V. A flow's client has
// its own address, 10.S.0.0 plus the flow's number, so one socket serves all of a site's UDP flows.
const (
	siteNetwork    = 10
	sitePrefixBits = 16
	maxSiteCount   = 255
	maxFlowCount   = 1 << (32 - sitePrefixBits) // of one site

	clientPort = 40000
	serverPort = 40001
)

// The underlay's addresses are those of underlay.AddressPlan. Every namespace has its own ports, so they are fixed.
const (
	// GatewayPort is the UDP port that each uplink binds.
	GatewayPort = 7470
	// The public ports; see underlay.AddressPlan.
	firstPublicPort, secondPublicPort = 7471, 7472
)

func getSiteAddress(site mesh.SiteID, number uint32) netip.Addr {
	return netip.AddrFrom4([4]byte{siteNetwork, byte(site), byte(number >> 8), byte(number)})
}

func getServerAddress(destination mesh.Destination) netip.Addr {
	if destination.Service != 0 {
		return netip.AddrFrom4([4]byte{172, 16, byte(destination.Service >> 8), byte(destination.Service)})
	}
	return getSiteAddress(destination.Site, 1)
}

// getServerPrefix returns the server address of a destination, with the length of the destination's prefix.
func getServerPrefix(destination mesh.Destination) netip.Prefix {
	address := getServerAddress(destination)
	if destination.Service != 0 {
		return netip.PrefixFrom(address, address.BitLen())
	}
	return netip.PrefixFrom(address, sitePrefixBits)
}

// listLocalAddresses returns the addresses of a site's loopback interface, on which an address makes its whole prefix local.
func listLocalAddresses(topology *scenario.Topology, site mesh.SiteID) []netip.Prefix {
	prefixes := []netip.Prefix{getServerPrefix(mesh.Destination{Site: site})}
	for _, service := range topology.Services {
		if slices.Contains(service.Sites, site) {
			prefixes = append(prefixes, getServerPrefix(mesh.Destination{Service: service.ID}))
		}
	}
	return prefixes
}

// AddPrefixes gives each site and service of a scenario's inventory its prefix.
func AddPrefixes(inventory *config.InventorySpec) {
	for index := range inventory.Sites {
		inventory.Sites[index].Prefixes = []netip.Prefix{getServerPrefix(mesh.Destination{Site: mesh.SiteID(index + 1)}).Masked()}
	}
	for index := range inventory.Services {
		inventory.Services[index].Prefixes = []netip.Prefix{getServerPrefix(mesh.Destination{Service: mesh.ServiceID(index + 1)})}
	}
}

// Tuple returns the 5-tuple of the packets from the flow's client.
func (f FlowSpec) Tuple() policy.FiveTuple {
	tuple := policy.FiveTuple{
		Protocol:    policy.ProtocolUDP,
		Source:      netip.AddrPortFrom(getSiteAddress(f.ID.Source, f.ID.Number), clientPort),
		Destination: netip.AddrPortFrom(getServerAddress(f.Destination), serverPort),
	}
	if f.isTCP() {
		tuple.Protocol = policy.ProtocolTCP
	}
	return tuple
}

// DecodeClient returns the flow whose client has the given endpoint, or false if it is no client's.
func DecodeClient(client netip.AddrPort) (history.FlowID, bool) {
	address := client.Addr().Unmap()
	if !address.Is4() || client.Port() != clientPort {
		return history.FlowID{}, false
	}
	octets := address.As4()
	return history.FlowID{Source: mesh.SiteID(octets[1]), Number: uint32(octets[2])<<8 | uint32(octets[3])}, octets[0] == siteNetwork
}
