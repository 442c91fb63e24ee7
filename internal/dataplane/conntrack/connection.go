package conntrack

import (
	"hash/crc32"
	"math"
	"sync"
	"sync/atomic"
	"unsafe"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
)

// MemoryFormat names the layout of a connection. It must change with that layout, so that no process misreads the memory of another release.
const MemoryFormat = "conntrack 1"

// Timeouts, in seconds without a packet.
const (
	// idleTimeout applies to every flow but those below.
	idleTimeout = 60
	// handshakeTimeout applies to a SYN without an answer. Its next retransmission opens the connection again.
	handshakeTimeout = 20
	// closedTimeout covers the retransmissions of the last FIN.
	closedTimeout = 10
	// answeredTimeout applies to a refused SYN, and to DNS once each query has its answer.
	answeredTimeout = 2
	// establishedTimeout exceeds the two hours after which hosts send keepalives by default. It applies only while the table is half full.
	establishedTimeout = 130 * 60

	neverSecond = math.MaxUint32
	dnsPort     = 53
)

// identity is the part of a connection that the checksum covers, because a mixture of two values could admit a denied packet.
type identity struct {
	key        mesh.ConnectionKey
	cookie     uint64      // 0 unless the initiator is known, and its gateway has sent it or is the local one
	originSite mesh.SiteID // sent the first packet, and is charged for the connection with that packet's host
	initiator  mesh.Initiator
	isQuerying bool // a query may still make the initiator known
	// isLocalFirst means that the first packet came from the LAN, and isOpened that it was one that is never a reply.
	isLocalFirst, isOpened bool
}

// connection is one slot. It contains no pointer. Each field outside identity is safe with either of its last two values.
type connection struct {
	identity
	checksum   uint32 // 0 in a free slot
	remoteSite mesh.SiteID

	group pathgroup.Handle
	// Packets of previousGroup may still be in flight until previousEndSecond, and do not take the connection back there.
	previousGroup     pathgroup.Handle
	previousEndSecond uint32

	policy  policy.ID
	version uint32 // the low bits of the one that set flagDenied and policy

	lastSecond uint32    // of the last packet
	byteCounts [2]uint32 // in that second, by sender

	tcp      tcpSequences
	tcpFlags tcpFlags
	flags    connectionFlags
	// dnsQueryCount is the number of queries without an answer. It stays at its maximum once it has reached that.
	dnsQueryCount uint8
}

const (
	slotSize      = 128
	slotsPerBlock = mesh.RuntimeBlockSize / slotSize
	// firstSlot leaves the index 0 to mean "none". That slot holds the memoryHeader.
	firstSlot = 1

	_ = uint(slotSize-unsafe.Sizeof(connection{})) + uint(unsafe.Sizeof(connection{})-slotSize) // The sizes must be equal.
)

// sender indexes the per-direction fields of a connection.
type sender uint8

const (
	senderLocal sender = iota
	senderRemote
)

type connectionFlags uint8

const (
	flagLocalHasSent connectionFlags = 1 << iota
	flagRemoteHasSent
	flagDenied
	// flagPeerHasCookie means that the last packet of the remote site did not ask for the cookie.
	flagPeerHasCookie
	// flagInDoubt means that the tuple first appeared while the gateway may have forgotten it.
	flagInDoubt
	// flagRedirected means that the connection has left the mirror of a departed site, and follows the next site that sends its packets.
	flagRedirected
	// flagClaimedLocal means that the remote site has named the local host as the initiator, which its first packet will confirm.
	flagClaimedLocal

	flagsAnswered = flagLocalHasSent | flagRemoteHasSent
)

func (c *connection) hasFlags(flags connectionFlags) bool { return c.flags&flags == flags }

func (c *connection) setFlag(flag connectionFlags, isSet bool) {
	if isSet {
		c.flags |= flag
	} else {
		c.flags &^= flag
	}
}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// computeChecksum never returns 0.
func (c *connection) computeChecksum() uint32 {
	return crc32.Checksum((*[unsafe.Sizeof(identity{})]byte)(unsafe.Pointer(&c.identity))[:], castagnoliTable) | 1
}

// commitIdentity must follow each change of the identity. A crash in between leaves a torn slot, which the next process counts as lost state.
func (c *connection) commitIdentity() { atomic.StoreUint32(&c.checksum, c.computeChecksum()) }

func (c *connection) isTCP() bool { return policy.Protocol(c.key.Protocol) == policy.ProtocolTCP }

// getFirstSender returns the end whose packet created c.
func (c *connection) getFirstSender() sender {
	if c.isLocalFirst {
		return senderLocal
	}
	return senderRemote
}

func (c *connection) isDNS() bool {
	serverPort := c.key.RemotePort
	if c.initiator == mesh.InitiatorRemote {
		serverPort = c.key.LocalPort
	}
	// A host that sends from the DNS port too could not be told from a server once the flow has ended.
	return policy.Protocol(c.key.Protocol) == policy.ProtocolUDP && serverPort == dnsPort && c.key.LocalPort != c.key.RemotePort &&
		c.initiator != mesh.InitiatorUnknown
}

// getTimeout returns the seconds for which c outlasts its last packet. isCrowded means that the table is over half full.
func (c *connection) getTimeout(isCrowded bool) uint32 {
	switch {
	case !c.isTCP():
		if c.dnsQueryCount == 0 && c.hasFlags(flagsAnswered) && !c.hasFlags(flagDenied) && c.isDNS() {
			return answeredTimeout
		}
		return idleTimeout
	case c.tcpFlags.isRefused():
		return answeredTimeout
	case c.tcpFlags.hasEnded():
		return closedTimeout
	case c.isOpened && !c.tcpFlags.isEstablished(c.getFirstSender()):
		return handshakeTimeout
	case !c.hasFlags(flagsAnswered):
		return idleTimeout
	case isCrowded:
		return establishedTimeout
	}
	return neverSecond
}

// isEvictable reports whether c may make room for another connection. A denied flow must stay, or its responder could
// reopen it. TCP that has never passed a packet need not: its next segment has an unknown initiator again.
func (c *connection) isEvictable() bool {
	if c.hasFlags(flagDenied) {
		return c.isTCP() && c.flags&flagsAnswered == 0
	}
	return !c.hasFlags(flagsAnswered) || c.getTimeout(false) < idleTimeout
}

func (c *connection) updateProtocolState(from sender, header *ippacket.Header) {
	c.flags |= flagLocalHasSent << from
	switch {
	case header.TCPFlags != 0:
		c.recordSegment(from, header)
	case header.IsLaterFragment || c.dnsQueryCount == math.MaxUint8 || !c.isDNS():
	case (from == senderLocal) == (c.initiator == mesh.InitiatorLocal):
		c.dnsQueryCount++
	case c.dnsQueryCount > 0:
		c.dnsQueryCount--
	}
}

// link is the part of a slot that each process rebuilds.
type link struct {
	hash                     uint32
	next                     uint32 // in the index's chain, or in the list of free slots
	timerPrevious, timerNext uint32
	timerSecond              uint32 // when the wheel visits the slot; 0 in a free one
	usage                    usageCounters
	usedBytes                [2]uint64 // by sender; belongs to usage
}

type block struct {
	connections *[slotsPerBlock]connection
	links       *[slotsPerBlock]link
}

// slotArray holds the slots of all shards. A slot belongs to the shard that has taken it, and is guarded by that shard's mutex.
type slotArray struct {
	blocks []block // never reallocated, so that reading an element needs no lock

	mutex      sync.Mutex
	memory     mesh.RuntimeMemory
	blockCount int
	nextSlot   uint32 // the first that no shard has taken
}

func (a *slotArray) initialize(memory mesh.RuntimeMemory, maxBlockCount int) {
	if len(memory.ListBlocks()) == 0 {
		memory.AddBlock()
	}
	existing := memory.ListBlocks()
	a.memory, a.blocks = memory, make([]block, max(maxBlockCount, len(existing)))
	for _, added := range existing {
		a.addBlock(added)
	}
	a.nextSlot = uint32(a.blockCount) * slotsPerBlock
}

// memoryHeader is the state of the table itself that must outlast its process.
type memoryHeader struct {
	hasLostState bool // or else a restart soon after a reboot would take the forgotten flows for new ones
}

func (a *slotArray) getHeader() *memoryHeader {
	return (*memoryHeader)(unsafe.Pointer(a.blocks[0].connections))
}

func (a *slotArray) addBlock(added *mesh.RuntimeBlock) {
	a.blocks[a.blockCount] = block{(*[slotsPerBlock]connection)(unsafe.Pointer(added)), new([slotsPerBlock]link)}
	a.blockCount++
}

func (a *slotArray) getSlot(slot uint32) (*connection, *link) {
	b := &a.blocks[slot/slotsPerBlock]
	return &b.connections[slot%slotsPerBlock], &b.links[slot%slotsPerBlock]
}

// takeSlots returns a range of slots that have never been used. It is empty if there are none.
func (a *slotArray) takeSlots() (start, end uint32) {
	const batchSize = 16
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if int(a.nextSlot/slotsPerBlock) == a.blockCount {
		if a.blockCount == len(a.blocks) {
			return 0, 0
		}
		a.addBlock(a.memory.AddBlock())
	}
	start, a.nextSlot = a.nextSlot, a.nextSlot+batchSize
	return start, a.nextSlot
}
