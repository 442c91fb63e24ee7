package forwarder

import (
	"slices"

	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/scheduler"
	"pathmesh.example/pathmesh/internal/mesh"
)

// packetRun collects consecutive payloads of one route, so that they share one lock of the uplink's
// scheduler, for which all cores compete. It is not safe for concurrent use.
type packetRun struct {
	output  *transmitter
	packets []labeledPayload
	buffer  []byte // holds the payloads of local packets, with their headers

	standby *standbyRun // nil until protectPacket needs it
}

type labeledPayload struct {
	label   scheduler.Label
	payload []byte
}

// addPayload retains payload until the next schedulePayloads.
func (r *packetRun) addPayload(label scheduler.Label, payload []byte) {
	r.selectRoute(&label.Route)
	r.packets = append(r.packets, labeledPayload{label, payload})
}

// selectRoute schedules the collected payloads unless they have route.
func (r *packetRun) selectRoute(route *datapath.Route) {
	if len(r.packets) > 0 && r.packets[0].label.Route != *route {
		r.schedulePayloads()
	}
}

// schedulePayloads is transmitter.schedulePayload for each collected payload.
func (r *packetRun) schedulePayloads() {
	for packets := r.packets; len(packets) > 0; {
		admittedCount := r.output.admitPrefix(packets)
		for index := range admittedCount {
			r.output.sendLabeled(&packets[index].label, packets[index].payload)
		}
		if admittedCount == 0 { // The others would queue behind the first.
			for index := range packets {
				r.output.schedulePayload(&packets[index].label, packets[index].payload)
			}
			break
		}
		packets = packets[admittedCount:]
	}
	r.packets, r.buffer = r.packets[:0], r.buffer[:0]
}

func (r *packetRun) flush() {
	r.schedulePayloads()
	r.output.flush()
	if r.standby != nil {
		r.standby.copies.flush()
	}
}

// admitPrefix returns how many of packets, which have one route, the caller must send at once. They fill about one message at most.
func (t *transmitter) admitPrefix(packets []labeledPayload) (count int) {
	if !t.selectRoute(packets[0].label.Route) || !t.checkRoom() {
		return 0
	}
	for size := 0; count < len(packets) && size < t.maxMessageSize; count++ {
		packets[count].label.WireSize = t.getWireSize(len(packets[count].payload))
		size += packets[count].label.WireSize
	}
	return t.forwarder.uplinks[t.hop.Uplink].admitPackets(t.routeTime, packets[:count])
}

// routeOrder groups up to 2^16 items by route, the highest priority first, and keeps the order within a route.
type routeOrder struct{ keys []uint64 }

// addItem takes the route of the item with the next index.
func (o *routeOrder) addItem(path mesh.Path, priority uint8) {
	route := uint64(priority)<<44 | uint64(path.Site)<<20 | uint64(uint16(path.Relay))<<4 | uint64(path.Local)<<2 | uint64(path.Remote)
	o.keys = append(o.keys, route<<16|uint64(len(o.keys)))
}

// takeIndexes yields the indexes of all items, and forgets them.
func (o *routeOrder) takeIndexes(yield func(index int) bool) {
	slices.Sort(o.keys)
	for _, key := range o.keys {
		if !yield(int(uint16(key))) {
			break
		}
	}
	o.keys = o.keys[:0]
}
