package legacy

import (
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// A record of wire version 3 describes its paths and its tuple as its sender sees them, and has only the default segment.

// encodeTuple returns the tuple that the local host sends on the connection with key.
func encodeTuple(key mesh.ConnectionKey) wire.FlowTuple {
	return wire.FlowTuple{
		Source: key.LocalAddress, Destination: key.RemoteAddress, SourcePort: key.LocalPort, DestinationPort: key.RemotePort, Protocol: key.Protocol,
	}
}

// decodeTuple is the inverse of encodeTuple.
func decodeTuple(tuple wire.FlowTuple) mesh.ConnectionKey {
	return mesh.ConnectionKey{
		LocalAddress: tuple.Source, RemoteAddress: tuple.Destination, LocalPort: tuple.SourcePort, RemotePort: tuple.DestinationPort,
		Segment: mesh.DefaultSegment, Protocol: tuple.Protocol,
	}
}

func encodeDecision(decision *wire.GroupDecision) wire.FlowDecision {
	paths := &decision.Paths
	return wire.FlowDecision{
		Path: paths.Primary, Second: paths.Second, HasSecond: paths.Second.Exists(),
		Version: decision.Version, Reason: decision.Reason, Provisional: decision.IsProvisional,
	}
}

// lacksDecision reports whether record would create a flow that has a path, and yet appears pending or refused.
func lacksDecision(record wire.FlowRecord) bool {
	pathlessReasons := []mesh.Reason{mesh.ReasonPending, mesh.ReasonUnreachable, mesh.ReasonShed, mesh.ReasonDenied}
	return record.Kind < wire.FlowClose && slices.Contains(pathlessReasons, record.Decision.Reason)
}

// decodeState returns the group that a record of sender describes. Its epoch is always 0, because no packet of sender states one.
func decodeState(record *wire.FlowRecord, sender mesh.SiteID) wire.GroupState {
	decision := &record.Decision
	paths := mesh.PathSet{Primary: decision.Path.Reverse(sender)}
	if decision.HasSecond && decision.Second.Path != decision.Path {
		paths.Second = mesh.SecondPath{Path: decision.Second.Path.Reverse(sender), IsPaused: decision.Second.IsPaused}
	}
	return wire.GroupState{
		Segment: mesh.DefaultSegment, Service: record.Service, Policy: record.Policy,
		GroupDecision: wire.GroupDecision{
			Paths: paths, Version: decision.Version, Reason: decision.Reason, IsProvisional: decision.Provisional, IsSuspended: record.Dwell.IsSuspended,
		},
	}
}
