package underlay

import (
	"encoding/binary"
	"net/netip"

	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

// Every lab address is in 127.0.0.0/8: 8 bits of prefix, a 6-bit block and an 18-bit uplink number.
const (
	uplinkNumberBits = 18
	localBlock       = 4  // 127.16.0.0/14: the addresses that gateways bind
	firstNATBlock    = 16 // from 127.64.0.0: public NAT addresses, one block per rebind
	natBlockCount    = 45 // odd, so that an (address, port) pair repeats only after 90 rebinds

	// MaxSites is the number of sites that the address plan holds.
	// Any address of a site, divided by mesh.MaxUplinks and modulo MaxSites, is its ID minus 1.
	MaxSites = 1 << uplinkNumberBits / mesh.MaxUplinks
)

// This does not compile unless the address plan holds the sites of every scenario.
const _ uint = MaxSites - scenario.MaxSiteCount

// AddressPlan assigns endpoints to the uplinks of a topology.
type AddressPlan struct {
	Topology *scenario.Topology
	// Ports are the public UDP ports. Every uplink starts on Ports[0], and each rebind switches to the other.
	Ports [2]uint16
}

// GetLocalAddress returns the address that an uplink's socket binds. Without NAT it is also the public address.
func GetLocalAddress(uplink scenario.UplinkID) netip.Addr { return makeAddress(localBlock, uplink) }

// GetInventoryEndpoint returns the endpoint that the inventory lists for an uplink. It is invalid behind NAT.
func (p AddressPlan) GetInventoryEndpoint(uplink scenario.UplinkID) netip.AddrPort {
	if p.Topology.Uplink(uplink).NAT {
		return netip.AddrPort{}
	}
	return p.getPublicEndpoint(uplink, 0)
}

// LookupUplink returns the uplink that a local address, or a current or former public address, belongs to.
func (p AddressPlan) LookupUplink(address netip.Addr) (scenario.UplinkID, bool) {
	address = address.Unmap()
	if !address.Is4() || !address.IsLoopback() {
		return scenario.UplinkID{}, false
	}
	octets := address.As4()
	value := binary.BigEndian.Uint32(octets[:]) & (1<<24 - 1)
	block, number := value>>uplinkNumberBits, value&(1<<uplinkNumberBits-1)
	uplink := scenario.UplinkID{Site: mesh.SiteID(number/mesh.MaxUplinks + 1), Index: mesh.UplinkIndex(number % mesh.MaxUplinks)}
	if block != localBlock && block < firstNATBlock || !p.Topology.HasUplink(uplink) {
		return scenario.UplinkID{}, false
	}
	return uplink, true
}

func (p AddressPlan) getPublicEndpoint(uplink scenario.UplinkID, rebindCount int) netip.AddrPort {
	if !p.Topology.Uplink(uplink).NAT {
		return netip.AddrPortFrom(GetLocalAddress(uplink), p.Ports[0])
	}
	return netip.AddrPortFrom(makeAddress(firstNATBlock+rebindCount%natBlockCount, uplink), p.Ports[rebindCount%len(p.Ports)])
}

func makeAddress(block int, uplink scenario.UplinkID) netip.Addr {
	var octets [4]byte
	binary.BigEndian.PutUint32(octets[:], uint32(127<<24|block<<uplinkNumberBits|getUplinkNumber(uplink)))
	return netip.AddrFrom4(octets)
}
