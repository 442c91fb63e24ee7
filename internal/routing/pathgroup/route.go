package pathgroup

import (
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// Handle refers to a group or mirror without a pointer, and stays valid across a restart of the process.
// It consists of the index of the group's slot and a serial number, so it finds no later user of that slot. 0 means "none".
type Handle uint64

func newHandle(slot, serial uint32) Handle { return Handle(slot)<<32 | Handle(serial) }

func (h Handle) getSlot() uint32 { return uint32(h >> 32) }

// Route is the state of a group or mirror at one instant. It is immutable, so any goroutine may read it.
type Route struct {
	wire.GroupState
	Handle  Handle
	Label   mesh.GroupLabel
	IsOwned bool

	isEpochUnconfirmed bool // the remote site has not acknowledged Epoch
	usage              *usage
}

// usage holds the data plane's counts since the last review. All routes of one group share it.
type usage struct {
	sentBytes, receivedBytes atomic.Uint64
	splitRate                atomic.Int64 // see Group.RequestSplit
	flowCount                atomic.Uint32
}

// Site returns the remote site.
func (r *Route) Site() mesh.SiteID { return r.Paths.Primary.Site }

// PolicyID returns the ID of the policy, which may have been deleted. It is meaningless unless HasRecord.
func (r *Route) PolicyID() policy.ID { return policy.ID(r.Policy) }

// HasRecord is false for a mirror that has only seen packets, which show neither the policy nor the version.
func (r *Route) HasRecord() bool { return r.Version != 0 }

// FillHeader sets the fields of header that describe the group. header.Role must be set.
func (r *Route) FillHeader(header *wire.FlowHeader) {
	header.Label, header.Epoch, header.IsOwned, header.Paths = r.Label, r.Epoch, r.IsOwned, mesh.PathSet{}
	if r.isEpochUnconfirmed && (r.Paths.Second.Exists() || header.Role != wire.RoleOriginal) {
		header.Paths = r.Paths
	}
}

// CountSent adds to the bytes that the local site has sent. A group without traffic or members expires.
func (r *Route) CountSent(byteCount int) { r.usage.sentBytes.Add(uint64(byteCount)) }

// CountReceived is CountSent for the other direction.
func (r *Route) CountReceived(byteCount int) { r.usage.receivedBytes.Add(uint64(byteCount)) }

// CountFlow must be called once for each flow in each second in which it has a packet.
func (r *Route) CountFlow() { r.usage.flowCount.Add(1) }
