package emulator

import (
	"net/netip"
	"sync"
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// uplink is an underlay.Interface that all shards share.
type uplink struct {
	mutex sync.Mutex
	state underlay.Interface
}

func (e *Emulator) getUplink(id scenario.UplinkID) *uplink { return &e.uplinks[id.Site][id.Index] }

// RebindUplink changes the public endpoint of an uplink behind NAT. It ignores the sites of other hosts.
func (e *Emulator) RebindUplink(id scenario.UplinkID) {
	if e.isLocal[id.Site] {
		u := e.getUplink(id)
		u.mutex.Lock()
		defer u.mutex.Unlock()
		u.state.Rebind()
	}
}

// ReadUplinkBytes returns the bytes that each uplink of a local site has sent and received.
func (e *Emulator) ReadUplinkBytes(site mesh.SiteID) (byteCounts [mesh.MaxUplinks]int64) {
	for index := range byteCounts {
		u := &e.uplinks[site][index]
		u.mutex.Lock()
		byteCounts[index] = u.state.SentBytes + u.state.ReceivedBytes
		u.mutex.Unlock()
	}
	return byteCounts
}

// sendPacket returns the public source endpoint of p.
func (u *uplink) sendPacket(p *packet) netip.AddrPort {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.state.SendPacket(p.sendTime, p.destination, len(p.payload))
}

// admitPacket reports whether p passes the uplink's NAT.
func (u *uplink) admitPacket(now time.Duration, p *packet) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.state.AdmitPacket(now, p.source, p.destination, len(p.payload))
}
