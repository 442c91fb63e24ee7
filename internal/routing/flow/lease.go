package flow

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// OrphanTimeout is how long a flow outlives its client, and how long a restored flow waits for one.
	OrphanTimeout = 30 * time.Second
	// LongIdleTimeout replaces it for a restored flow with Lease.IsLongLived. It exceeds the default TCP keepalive interval.
	LongIdleTimeout = 130 * time.Minute

	// The sweep visits workLimit flows per step.
	sweepStepInterval = 50 * time.Millisecond
	sweepPassInterval = time.Second
)

// ClientID identifies a connected client. It is never 0.
type ClientID uint32

// Lease states when an owned flow expires. With the zero value it never does.
type Lease struct {
	Client   ClientID      // if set, the flow expires OrphanTimeout after RemoveClient
	Duration time.Duration // if set, the flow expires after this time
	// IsIdleTimeout marks a lease that the forwarder takes for a flow's packets. It can only extend the lease of a client.
	IsIdleTimeout bool
	// IsLongLived is stored in the binding, so that an idle connection outlasts a restart. See LongIdleTimeout.
	IsLongLived bool
}

// AddClient registers a client that can hold flows.
func (t *Table) AddClient() ClientID {
	t.lastClient = max(t.lastClient+1, 1)
	t.clients[t.lastClient] = true
	return t.lastClient
}

// RemoveClient starts the expiry of the flows that client holds.
func (t *Table) RemoveClient(client ClientID) { delete(t.clients, client) }

// Renew replaces the lease of an owned flow. A lease without a client does not take the flow from a connected client.
func (t *Table) Renew(now mesh.Time, id ID, lease Lease) error {
	flow, err := t.getClaimedFlow(now, id)
	if err == nil {
		t.setLease(now, flow, lease)
	}
	return err
}

func (t *Table) setLease(now mesh.Time, flow *Flow, lease Lease) {
	if lease.Client == 0 && !lease.IsIdleTimeout {
		flow.leaseSecond = toSecond(now.Add(lease.Duration)) + 1
	}
	if lease.Client == 0 && t.clients[flow.client] {
		return
	}
	if lease.IsIdleTimeout && flow.hasClientLease {
		if flow.expirySecond != 0 {
			flow.expirySecond = max(flow.expirySecond, toSecond(now.Add(lease.Duration))+1)
		}
		return
	}
	if lease.IsLongLived != flow.isLongLived && flow.state == statePlaced {
		t.enqueueRate(now, t.getRecordPeer(now, flow), flow)
	}
	flow.hasClientLease, flow.isLongLived = !lease.IsIdleTimeout, lease.IsLongLived
	flow.client, flow.expirySecond = lease.Client, 0
	if lease.Duration > 0 {
		flow.limitLifetime(now.Add(lease.Duration))
	}
}

// limitLifetime makes the flow expire at expiry, rounded up to a second, unless it expires earlier.
func (f *Flow) limitLifetime(expiry mesh.Time) {
	if second := toSecond(expiry) + 1; f.expirySecond == 0 || second < f.expirySecond {
		f.expirySecond = second
	}
}

// isAwaitedByClient reports whether a stream or a unary call waits for the decision of f, which its lease must not prevent.
func (f *Flow) isAwaitedByClient() bool {
	return f.state == statePending && (f.client != 0 || f.leaseSecond != 0)
}

func toSecond(reading mesh.Time) uint32 { return uint32(reading / mesh.Time(time.Second)) }

func (t *Table) sweepExpiredFlows(now mesh.Time) {
	currentSecond := toSecond(now)
	t.sweepCursor = t.Scan(t.sweepCursor, func(flow *Flow) bool {
		if flow.client != 0 && !t.clients[flow.client] {
			flow.client = 0
			flow.limitLifetime(now.Add(OrphanTimeout))
		}
		if flow.state == statePlaced {
			t.reviewSuspension(now, flow)
			t.updateServiceID(now, flow)
		}
		if flow.expirySecond == 0 || currentSecond < max(flow.expirySecond, flow.leaseSecond) || flow.isAwaitedByClient() {
			return true
		}
		if flow.state == stateInbound {
			if peer := t.peerBySite[flow.path.Site]; !t.repeatRestore(now, peer, flow) {
				t.unbindFlow(now, peer, flow, CauseExpired)
			}
		} else {
			t.closeFlow(now, flow, CauseExpired)
		}
		return true
	})
	t.sweepTime = now.Add(sweepStepInterval)
	if t.sweepCursor == 0 {
		t.sweepTime = now.Add(sweepPassInterval)
	}
}
