package rtnl

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	attributeNextHopID = 30 // RTA_NH_ID
	// nextHopHeaderSize is that of struct nhmsg: family, scope, protocol and padding (1 each), flags (4).
	nextHopHeaderSize = 8
	// groupMemberSize is that of struct nexthop_grp, which starts with the member's ID (4).
	groupMemberSize = 8
)

// nextHopObject is a next hop or a group that routes refer to by its ID, as those of FRR do.
type nextHopObject struct {
	id        uint32
	nextHop   NextHop
	memberIDs []uint32 // only id, unless the object is a group
}

func (r Route) lacksNextHops() bool {
	return r.nextHopID != 0 && r.Type == RouteUnicast && len(r.NextHops) == 0
}

// resolveNextHopObjects adds the next hops that the kernel omits from routes if net.ipv4.nexthop_compat_mode is 0.
func (c *Conn) resolveNextHopObjects(routes []Route) error {
	if !slices.ContainsFunc(routes, Route.lacksNextHops) {
		return nil
	}
	objects, err := dumpEntries(c, unix.RTM_GETNEXTHOP, &message{}, parseNextHopObject)
	if err != nil {
		return fmt.Errorf("list next hop objects: %w", err)
	}
	objectByID := make(map[uint32]nextHopObject, len(objects))
	for _, object := range objects {
		objectByID[object.id] = object
	}
	for index, route := range routes {
		for _, memberID := range objectByID[route.nextHopID].memberIDs {
			if nextHop := objectByID[memberID].nextHop; route.lacksNextHops() && nextHop.LinkIndex != 0 {
				routes[index].NextHops = append(routes[index].NextHops, nextHop)
			}
		}
	}
	return nil
}

func parseNextHopObject(data []byte) (object nextHopObject, ok bool) {
	if len(data) < nextHopHeaderSize {
		return object, false
	}
	object.nextHop.IsOnLink = decodeUint32(data[4:8])&unix.RTNH_F_ONLINK != 0
	for attributeType, value := range iterateAttributes(data[nextHopHeaderSize:]) {
		switch attributeType {
		case unix.NHA_ID:
			object.id = decodeUint32(value)
		case unix.NHA_OIF:
			object.nextHop.LinkIndex = int(decodeUint32(value))
		case unix.NHA_GATEWAY:
			object.nextHop.Gateway = decodeAddress(value)
		case unix.NHA_GROUP:
			for ; len(value) >= groupMemberSize; value = value[groupMemberSize:] {
				object.memberIDs = append(object.memberIDs, decodeUint32(value[:4]))
			}
		}
	}
	if object.memberIDs == nil {
		object.memberIDs = []uint32{object.id}
	}
	return object, object.id != 0
}

// emptyNextHopHeader implements nl.NetlinkRequestData.
type emptyNextHopHeader struct{}

func (emptyNextHopHeader) Len() int          { return nextHopHeaderSize }
func (emptyNextHopHeader) Serialize() []byte { return make([]byte, nextHopHeaderSize) }
