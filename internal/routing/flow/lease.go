package flow

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// OrphanTimeout is how long a flow outlives its client, and how long a restored flow waits for one.
	OrphanTimeout = 30 * time.Second
	// unconfirmedTimeout replaces it while the remote site has not answered since the restart.
	unconfirmedTimeout = 5 * time.Minute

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
}

type leaseState struct {
	clients     map[ClientID]bool
	lastClient  ClientID
	sweepCursor int
	sweepTime   mesh.Time
}

// AddClient registers a client that can hold flows.
func (t *Table) AddClient() ClientID {
	t.leases.lastClient = max(t.leases.lastClient+1, 1)
	t.leases.clients[t.leases.lastClient] = true
	return t.leases.lastClient
}

// RemoveClient starts the expiry of the flows that client holds.
func (t *Table) RemoveClient(client ClientID) { delete(t.leases.clients, client) }

// Renew replaces the lease of an owned flow. A lease without a client does not take the flow from a connected client.
func (t *Table) Renew(now mesh.Time, id ID, lease Lease) error {
	flow, err := t.getOwnedFlow(id)
	if err == nil {
		t.setLease(now, flow, lease)
	}
	return err
}

func (t *Table) setLease(now mesh.Time, flow *Flow, lease Lease) {
	if lease.Client == 0 {
		if flow.leaseSecond = toSecond(now.Add(lease.Duration)) + 1; t.leases.clients[flow.client] {
			return
		}
	}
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
	return f.pending != nil && (f.client != 0 || f.leaseSecond != 0)
}

func toSecond(reading mesh.Time) uint32 { return uint32(reading / mesh.Time(time.Second)) }

func (t *Table) reportInboundFlow(flow *Flow) {
	if t.options.OnInboundFlow != nil && !flow.tuple.IsZero() {
		t.options.OnInboundFlow(flow.group.Site(), (*mesh.ConnectionKey)(&flow.tuple))
	}
}

// sweepFlows expires the owned flows whose lease has ended, and splits off those that no longer fit their group.
func (t *Table) sweepFlows(now mesh.Time) {
	leases, currentSecond := &t.leases, toSecond(now)
	leases.sweepCursor = t.slots.scanFlows(leases.sweepCursor, func(flow *Flow) bool {
		if flow.isRemoteInitiator {
			t.reportInboundFlow(flow)
			return true
		}
		if flow.client != 0 && !leases.clients[flow.client] {
			flow.client = 0
			flow.limitLifetime(now.Add(OrphanTimeout))
		}
		if flow.expirySecond != 0 && currentSecond >= max(flow.expirySecond, flow.leaseSecond) && !flow.isAwaitedByClient() {
			t.closeFlow(now, flow, Event{Cause: CauseExpired})
		} else {
			t.reviewMembership(now, flow)
		}
		return true
	})
	if leases.sweepTime = now.Add(sweepStepInterval); leases.sweepCursor == 0 {
		leases.sweepTime = now.Add(sweepPassInterval)
	}
}
