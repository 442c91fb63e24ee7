package breakout

import (
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	// MaxConnectionCount is the kernel's default for its own table, and takes about 80 MB.
	MaxConnectionCount = 1 << 18
	// A connection is forgotten after these times without a packet. The kernel keeps its uplink, so its next packet restores it.
	tcpIdleTimeout, otherIdleTimeout, endedTimeout = 10 * time.Minute, 30 * time.Second, 2 * time.Second
	// sweepCount connections are checked for that at each tick, so all are within 7 s.
	sweepCount = 1024
	// A connection's Usage is due after these times, as that of a flow of the mesh is.
	usageActiveTimeout, usageIdleTimeout = 30 * time.Second, 3 * time.Second
	// rateInterval is the least time over which a connection's rate is measured.
	rateInterval = time.Second
)

// Connection is what the gateway knows of a connection that breaks out.
type Connection struct {
	Key      mesh.ConnectionKey
	Policy   policy.ID
	Priority uint8
	DSCP     policy.DSCP
	// PolicyVersion is the version under which Policy was selected. An edit changes the policy, but not the Decision.
	PolicyVersion uint64
	Decision      flow.Decision
	HasEnded      bool
	IsDenied      bool // by Policy

	activityTime, rateTime mesh.Time
	byteCount              int // since rateTime
	rate                   units.Rate
	usage                  Usage // since the last one that was reported
}

// Usage is what a connection has carried in a period.
type Usage struct {
	Key                                                    mesh.ConnectionKey
	Uplink                                                 mesh.UplinkIndex
	Policy                                                 policy.ID
	FirstTime, LastTime                                    mesh.Time
	SentBytes, SentPackets, ReceivedBytes, ReceivedPackets uint64
}

// CountPacket takes a packet of either direction.
func (c *Connection) CountPacket(now mesh.Time, size int, isSent bool) {
	if c.usage.FirstTime == 0 {
		c.usage.FirstTime = now
	}
	if isSent {
		c.usage.SentBytes, c.usage.SentPackets = c.usage.SentBytes+uint64(size), c.usage.SentPackets+1
	} else {
		c.usage.ReceivedBytes, c.usage.ReceivedPackets = c.usage.ReceivedBytes+uint64(size), c.usage.ReceivedPackets+1
	}
	if elapsed := now.Sub(c.rateTime); elapsed >= rateInterval {
		c.rate, c.rateTime, c.byteCount = units.Rate(8*float64(c.byteCount)/elapsed.Seconds()), now, 0
	}
	c.activityTime, c.byteCount = now, c.byteCount+size
}

// Describe returns c as a flow.
func (c *Connection) Describe(now mesh.Time) flow.Info {
	key := flow.TupleKey(c.Key)
	info := flow.Info{ID: key.GetForwardedID(), Segment: key.Segment, Tuple: key, Policy: c.Policy, Decision: c.Decision}
	if now.Sub(c.activityTime) < rateInterval {
		info.Rate = c.rate
	}
	return info
}

// IsActive reports whether c is open, and has had a packet within the pauses of a call.
func (c *Connection) IsActive(now mesh.Time) bool {
	const maxSilence = 5 * time.Second
	return !c.HasEnded && now.Sub(c.activityTime) < maxSilence
}

func (c *Connection) hasExpired(now mesh.Time) bool {
	timeout := otherIdleTimeout
	if c.HasEnded {
		timeout = endedTimeout
	} else if policy.Protocol(c.Key.Protocol) == policy.ProtocolTCP {
		timeout = tcpIdleTimeout
	}
	return now.Sub(c.activityTime) >= timeout
}

// Connections is a cache of the kernel's connections that break out, with their policies and decisions. The zero value is empty.
// A *Connection is valid until the next call of Add.
type Connections struct {
	entries     []Connection // a free one has a zero Key
	indexByKey  map[mesh.ConnectionKey]int32
	freeIndexes []int32
	sweepIndex  int
	usages      []Usage // see TakeUsages
}

// Find returns nil if there is no connection with key.
func (t *Connections) Find(key mesh.ConnectionKey) *Connection {
	if index, exists := t.indexByKey[key]; exists {
		return &t.entries[index]
	}
	return nil
}

// Add stores added in place of any connection with its key. In a full table it stores nothing, and returns added.
func (t *Connections) Add(now mesh.Time, added *Connection) *Connection {
	added.activityTime, added.rateTime = now, now
	index, exists := t.indexByKey[added.Key]
	switch last := len(t.freeIndexes) - 1; {
	case exists:
		t.reportUsage(&t.entries[index])
	case last >= 0:
		index, t.freeIndexes = t.freeIndexes[last], t.freeIndexes[:last]
	case len(t.entries) == MaxConnectionCount:
		return added
	default:
		index, t.entries = int32(len(t.entries)), append(t.entries, Connection{})
	}
	if t.indexByKey == nil {
		t.indexByKey = make(map[mesh.ConnectionKey]int32)
	}
	t.entries[index], t.indexByKey[added.Key] = *added, index
	return &t.entries[index]
}

// Remove forgets the connection with key, if there is one.
func (t *Connections) Remove(key mesh.ConnectionKey) {
	if index, exists := t.indexByKey[key]; exists {
		t.reportUsage(&t.entries[index])
		delete(t.indexByKey, key)
		t.entries[index], t.freeIndexes = Connection{}, append(t.freeIndexes, index)
	}
}

// Scan visits a batch of connections from cursor on, until visit returns false. The first and the last cursor are 0.
func (t *Connections) Scan(cursor int, visit func(*Connection) bool) (nextCursor int) {
	for end, hasRoom := min(cursor+sweepCount, len(t.entries)), true; cursor < end && hasRoom; cursor++ {
		hasRoom = t.entries[cursor].Key.IsZero() || visit(&t.entries[cursor])
	}
	if cursor >= len(t.entries) {
		return 0
	}
	return cursor
}

// Sweep forgets some of the idle connections, and reports the usage that is due. It must be called each TickInterval.
func (t *Connections) Sweep(now mesh.Time) {
	t.sweepIndex = t.Scan(t.sweepIndex, func(connection *Connection) bool {
		if connection.hasExpired(now) {
			t.Remove(connection.Key)
		} else if now.Sub(connection.activityTime) >= usageIdleTimeout || now.Sub(connection.usage.FirstTime) >= usageActiveTimeout {
			t.reportUsage(connection)
		}
		return true
	})
}

func (t *Connections) reportUsage(connection *Connection) {
	if usage := connection.usage; usage.FirstTime != 0 && len(t.usages) < MaxConnectionCount {
		usage.Key, usage.Uplink, usage.Policy, usage.LastTime = connection.Key, connection.Decision.Path.Local, connection.Policy, connection.activityTime
		t.usages, connection.usage = append(t.usages, usage), Usage{}
	}
}

// TakeUsages returns what has been reported since the last call.
func (t *Connections) TakeUsages() (usages []Usage) {
	usages, t.usages = t.usages, nil
	return usages
}
