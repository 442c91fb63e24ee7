package runner

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/datamodel"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/shaping"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// recordCountSize is the size of the count that precedes a list of fixed-size big-endian records.
const recordCountSize = 4

// loadUpdate is the change of load on one host. Its frame holds the three lists in order.
type loadUpdate struct {
	flowLoads    []shaping.FlowLoad
	limitChanges []shaping.LimitChange
	controlBytes []underlay.LinkBytes
}

func (u loadUpdate) encode() []byte {
	return appendRecords(appendRecords(appendRecords(nil, u.flowLoads), u.limitChanges), u.controlBytes)
}

func decodeLoadUpdate(payload []byte, network *underlay.Network) (update loadUpdate, err error) {
	update.flowLoads, payload, err = decodeRecords(payload, func(load shaping.FlowLoad) bool {
		return hasPath(network.Topology(), load.Source, load.Path) && load.Priority < mesh.PriorityCount
	})
	if err == nil {
		update.limitChanges, payload, err = decodeRecords(payload, func(change shaping.LimitChange) bool {
			return hasPath(network.Topology(), change.Source, change.Path) && slices.Min(change.Limits[:]) >= 0
		})
	}
	if err == nil {
		update.controlBytes, _, err = decodeRecords(payload, func(count underlay.LinkBytes) bool { return hasLink(network, count.Link) })
	}
	return update, err
}

// stateUpdate is the states, at the lab time Time, of the links that have changed since PreviousTime.
// Its frame holds the list, then stateHeader.
type stateUpdate struct {
	stateHeader
	states []underlay.LinkState
}

type stateHeader struct {
	PreviousTime, Time time.Duration
	// IsReply means that the update answers one host's request, and is not for its children.
	IsReply bool
}

func (u stateUpdate) encode() []byte {
	payload, _ := binary.Append(appendRecords(nil, u.states), binary.BigEndian, u.stateHeader) // All fields have a fixed size.
	return payload
}

func decodeStateUpdate(payload []byte, network *underlay.Network) (update stateUpdate, err error) {
	update.states, payload, err = decodeRecords(payload, func(state underlay.LinkState) bool { return hasLink(network, state.Link) })
	if err == nil {
		_, err = binary.Decode(payload, binary.BigEndian, &update.stateHeader)
	}
	return update, err
}

func hasPath(topology *scenario.Topology, source mesh.SiteID, path mesh.Path) bool {
	tunnels, tunnelCount := underlay.SplitPath(source, path)
	return !slices.ContainsFunc(tunnels[:tunnelCount], func(tunnel underlay.Tunnel) bool {
		return !topology.HasUplink(tunnel.From) || !topology.HasUplink(tunnel.To)
	})
}

func hasLink(network *underlay.Network, link underlay.LinkID) bool {
	return link >= 0 && int(link) < network.LinkCount()
}

type record interface {
	shaping.FlowLoad | shaping.LimitChange | underlay.LinkBytes | underlay.LinkState | datamodel.Schedule
}

func appendRecords[R record](payload []byte, records []R) []byte {
	payload, err := binary.Append(binary.BigEndian.AppendUint32(payload, uint32(len(records))), binary.BigEndian, records)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", records, err)) // a field has no fixed size
	}
	return payload
}

func decodeRecords[R record](payload []byte, isValid func(R) bool) (records []R, remainder []byte, err error) {
	if len(payload) < recordCountSize {
		return nil, nil, fmt.Errorf("%T has %d bytes, expected at least %d", records, len(payload), recordCountSize)
	}
	count, payload := int(binary.BigEndian.Uint32(payload)), payload[recordCountSize:]
	size := count * binary.Size(new(R))
	if size > len(payload) {
		return nil, nil, fmt.Errorf("%T has %d bytes, expected %d for %d records", records, len(payload), size, count)
	}
	records = make([]R, count)
	if _, err := binary.Decode(payload, binary.BigEndian, records); err != nil {
		return nil, nil, err
	}
	for _, decoded := range records {
		if !isValid(decoded) {
			return nil, nil, fmt.Errorf("record %+v does not match the topology", decoded)
		}
	}
	return records, payload[size:], nil
}
