package replication

import (
	"cmp"
	"errors"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/replica"
	"pathmesh.example/pathmesh/internal/wire"
)

// ErrNotReplica is the result of FoundGroup, MarkCurrent and Restore on a gateway that is not a replica.
var ErrNotReplica = errors.New("this gateway is not one of the five replicas")

// ReplicaPhase states how far a replica is from voting.
type ReplicaPhase = wire.ReplicaPhase

// The phases at both ends of the range.
const (
	ReplicaUnreachable = wire.ReplicaUnreachable
	ReplicaVoter       = wire.ReplicaVoter
)

// ReplicaStatus is what one replica reports about itself.
type ReplicaStatus struct {
	Site     mesh.SiteID
	Name     string
	Phase    ReplicaPhase
	IsLeader bool
	Term     uint64
	Version  uint64 // the last committed version; while recovering, the last version in the log
	Detail   string // why the replica cannot take edits or postpones a revert, or ""
}

// QueryReplicas reports the status of all five replicas, in inventory order. onResult is called as for SubmitEdit.
func (p *Plane) QueryReplicas(now mesh.Time, onResult func(now mesh.Time, statuses []ReplicaStatus)) {
	query := &call{}
	query.onReply = func(now mesh.Time, _ *wire.ReplicaReply) { onResult(now, p.client.listStatuses(query)) }
	p.client.startCall(now, query)
}

func (c *client) listStatuses(finished *call) []ReplicaStatus {
	active := c.versions.Config()
	statuses := make([]ReplicaStatus, wire.ReplicaCount)
	for index, site := range active.Replicas() {
		status := &statuses[index]
		status.Site, status.Name = site, active.Site(site).Name
		if reported := finished.statuses[index]; reported != nil {
			status.Phase, status.IsLeader, status.Term = reported.Phase, reported.Leader == site, reported.Term
			status.Version, status.Detail = reported.LogVersion, cmp.Or(reported.Detail, reported.PostponedRevert)
		}
	}
	return statuses
}

// FoundGroup calls replica.Replica.FoundGroup on the local replica.
func (p *Plane) FoundGroup(now mesh.Time) (hasGroup bool, err error) {
	if p.replica == nil {
		return false, ErrNotReplica
	}
	return p.replica.FoundGroup(now)
}

// MarkCurrent calls replica.Replica.MarkCurrent on the local replica.
func (p *Plane) MarkCurrent(now mesh.Time, onResult func(now mesh.Time, err error)) {
	if p.replica == nil {
		onResult(now, ErrNotReplica)
		return
	}
	p.replica.MarkCurrent(now, onResult)
}

// RestoreOptions are the operator's choices for a restore.
type RestoreOptions = replica.RestoreOptions

// Restore calls replica.Replica.Restore on the local replica.
func (p *Plane) Restore(now mesh.Time, options RestoreOptions, onResult func(now mesh.Time, err error)) {
	if p.replica == nil {
		onResult(now, ErrNotReplica)
		return
	}
	p.replica.Restore(now, options, onResult)
}
