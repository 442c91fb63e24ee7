package underlay

import (
	"math"
	"math/rand/v2"
	"time"
)

// HeaderSize is the size of the IPv4 and UDP headers, which count as load and as control traffic.
const HeaderSize = 28

// Transmission is the result of sending one packet.
type Transmission struct {
	CopyCount int              // 0 if the packet is lost, 2 if it is duplicated
	Delays    [2]time.Duration // the one-way delay of each copy
}

// LinkBytes is a number of bytes that were offered to a link.
type LinkBytes struct {
	Link      LinkID
	ByteCount int64
}

// Transmitter sends packets over a Network and counts the bytes offered to each
// link. It only reads the Network, so each thread uses its own Transmitter without locks.
type Transmitter struct {
	network    *Network
	byteCounts []uint32 // by LinkID, since the last DrainBytes
	usedLinks  []LinkID // the links whose byte count is not 0
}

// NewTransmitter returns a Transmitter for network.
func NewTransmitter(network *Network) *Transmitter {
	return &Transmitter{network: network, byteCounts: make([]uint32, network.LinkCount())}
}

// Transmit draws the loss and delay of a UDP datagram with payloadSize bytes.
func (t *Transmitter) Transmit(random *rand.Rand, tunnel Tunnel, payloadSize int) Transmission {
	return t.TransmitThrough(CurrentQueues, random, tunnel, payloadSize)
}

// TransmitThrough is Transmit for a datagram that meets the given queues.
func (t *Transmitter) TransmitThrough(queues QueueMode, random *rand.Rand, tunnel Tunnel, payloadSize int) Transmission {
	route := t.network.findRoute(tunnel)
	if !route.connected || t.network.isPartitioned(tunnel) {
		t.countPacket(route.links[0], payloadSize)
		return Transmission{}
	}
	// One draw decides on which link, if any, the packet is lost.
	lossDraw := random.Float64()
	quality := OneWayQuality{Delay: route.coreDelay, Delivery: 1}
	packet := packetDraw{copyCount: 1}
	for _, id := range route.links[:route.linkCount] {
		t.countPacket(id, payloadSize)
		t.network.links[id].appendQuality(&quality, queues)
		if lossDraw >= quality.Delivery {
			return Transmission{}
		}
		if added := t.network.links[id].impairments; added != nil {
			packet.applyImpairments(random, added)
		}
	}
	quality.Delay = getMeanDelay(quality.Delay, math.Sqrt(quality.Variance))
	return packet.drawDelays(random, &quality)
}

// packetDraw is what the degraded links of a tunnel do to a packet that is not lost.
type packetDraw struct {
	copyCount int
	holdTime  time.Duration
}

func (p *packetDraw) applyImpairments(random *rand.Rand, added *impairments) {
	if random.Float64() < added.duplicate {
		p.copyCount = 2
	}
	if random.Float64() < added.reorder {
		p.holdTime += added.reorderDelay
	}
}

func (p *packetDraw) drawDelays(random *rand.Rand, quality *OneWayQuality) Transmission {
	result := Transmission{CopyCount: p.copyCount}
	for index := range result.CopyCount {
		result.Delays[index] = p.holdTime + quality.DrawDelay(random)
	}
	return result
}

// DrainBytes appends the bytes offered to each link since the previous call, and resets the counts.
func (t *Transmitter) DrainBytes(counts []LinkBytes) []LinkBytes {
	for _, id := range t.usedLinks {
		counts = append(counts, LinkBytes{Link: id, ByteCount: int64(t.byteCounts[id])})
		t.byteCounts[id] = 0
	}
	t.usedLinks = t.usedLinks[:0]
	return counts
}

func (t *Transmitter) countPacket(id LinkID, payloadSize int) {
	if t.byteCounts[id] == 0 {
		t.usedLinks = append(t.usedLinks, id)
	}
	t.byteCounts[id] += uint32(payloadSize + HeaderSize)
}
