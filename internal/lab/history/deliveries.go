package history

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// MaxDeliveryGap is the longest interval between two packets of one DeliveryPeriod.
	MaxDeliveryGap = 2500 * time.Millisecond
	// maxDelayChange is the largest difference between a packet's delay and its period's MinDelay.
	maxDelayChange = time.Second
	// deliveryBatchSize is about one second of a branch's packets. A site's tunnel states leave
	// the CPU's caches between two packets, so they are loaded once per batch (journal/emulator.md).
	deliveryBatchSize = 256
)

// PublicAddresses are the IPv4 addresses of a packet's source and destination. A change reveals a NAT rebind.
type PublicAddresses [2][4]byte

// NewPublicAddresses returns the addresses of two IPv4 endpoints.
func NewPublicAddresses(source, destination netip.AddrPort) PublicAddresses {
	return PublicAddresses{source.Addr().As4(), destination.Addr().As4()}
}

// Delivery is a packet that passed the underlay and the receiver's NAT.
type Delivery struct {
	From                  scenario.UplinkID
	To                    mesh.UplinkIndex
	Addresses             PublicAddresses
	SendTime, ArrivalTime time.Duration
}

// tunnelKey identifies a tunnel to one site. It has no padding, so maps hash it as an integer.
type tunnelKey struct {
	fromSite             mesh.SiteID
	fromUplink, toUplink uint16
}

// deliveredPacket is a Delivery in half a cache line.
type deliveredPacket struct {
	tunnel                tunnelKey
	addresses             PublicAddresses
	sendTime, arrivalTime time.Duration
}

// tunnelState is the open DeliveryPeriod of one tunnel.
type tunnelState struct {
	periodIndex int32 // in deliveryLog.periods
	addresses   PublicAddresses
	sendTime    time.Duration // of the newest packet
	arrivalTime time.Duration // of the newest packet
	minDelay    time.Duration
}

// deliveryLog merges the packets that reach one site into periods.
// The zero value is ready for use. It is not safe for concurrent use.
type deliveryLog struct {
	pending       []deliveredPacket // not merged yet
	tunnelIndexes map[tunnelKey]int32
	tunnels       []tunnelState
	periods       []DeliveryPeriod
	restartTimes  map[mesh.SiteID]time.Duration // the latest of each sender

	// drainUpdates has reported the first reportedCount periods, those with openIndexes as open.
	reportedCount int32
	openIndexes   []int32
}

func (l *deliveryLog) addRestart(sender mesh.SiteID, restartTime time.Duration) {
	l.mergePendingPackets()
	if l.restartTimes == nil {
		l.restartTimes = map[mesh.SiteID]time.Duration{}
	}
	l.restartTimes[sender] = restartTime
}

func (l *deliveryLog) addDelivery(delivery Delivery) {
	l.pending = append(l.pending, deliveredPacket{
		tunnel:    tunnelKey{fromSite: delivery.From.Site, fromUplink: uint16(delivery.From.Index), toUplink: uint16(delivery.To)},
		addresses: delivery.Addresses, sendTime: delivery.SendTime, arrivalTime: delivery.ArrivalTime,
	})
	if len(l.pending) == deliveryBatchSize {
		l.mergePendingPackets()
	}
}

func (l *deliveryLog) mergePendingPackets() {
	if l.tunnelIndexes == nil {
		l.tunnelIndexes = map[tunnelKey]int32{}
	}
	for _, packet := range l.pending {
		if index, isKnown := l.tunnelIndexes[packet.tunnel]; isKnown {
			l.mergePacket(&l.tunnels[index], packet)
			continue
		}
		l.tunnelIndexes[packet.tunnel] = int32(len(l.tunnels))
		l.tunnels = append(l.tunnels, l.openPeriod(packet))
	}
	l.pending = l.pending[:0]
}

func (l *deliveryLog) mergePacket(tunnel *tunnelState, packet deliveredPacket) {
	delay := packet.arrivalTime - packet.sendTime
	if packet.sendTime < tunnel.sendTime {
		return // a reordered packet carries no newer measurement
	}
	restartTime, hasRestarted := l.restartTimes[packet.tunnel.fromSite]
	isFromNewProcess := hasRestarted && tunnel.sendTime < restartTime && restartTime <= packet.sendTime
	switch {
	case !isFromNewProcess && packet.addresses == tunnel.addresses && packet.arrivalTime-tunnel.arrivalTime <= MaxDeliveryGap &&
		(delay-tunnel.minDelay).Abs() <= maxDelayChange:
		tunnel.sendTime, tunnel.arrivalTime, tunnel.minDelay = packet.sendTime, packet.arrivalTime, min(tunnel.minDelay, delay)
	default:
		l.closePeriod(*tunnel)
		*tunnel = l.openPeriod(packet)
	}
}

func (l *deliveryLog) openPeriod(packet deliveredPacket) tunnelState {
	l.periods = append(l.periods, DeliveryPeriod{
		FromSite: packet.tunnel.fromSite, FromUplink: mesh.UplinkIndex(packet.tunnel.fromUplink),
		ToUplink: mesh.UplinkIndex(packet.tunnel.toUplink), Start: packet.arrivalTime,
	})
	return tunnelState{
		periodIndex: int32(len(l.periods) - 1), addresses: packet.addresses,
		sendTime: packet.sendTime, arrivalTime: packet.arrivalTime, minDelay: packet.arrivalTime - packet.sendTime,
	}
}

func (l *deliveryLog) closePeriod(tunnel tunnelState) {
	period := &l.periods[tunnel.periodIndex]
	period.End, period.MinDelay = tunnel.arrivalTime, tunnel.minDelay
}

// drainPeriods closes and returns all periods in order of Start, and resets l.
func (l *deliveryLog) drainPeriods() []DeliveryPeriod {
	if len(l.pending) > 0 {
		l.mergePendingPackets()
	}
	for _, tunnel := range l.tunnels {
		l.closePeriod(tunnel)
	}
	periods := l.periods
	slices.SortStableFunc(periods, func(a, b DeliveryPeriod) int { return cmp.Compare(a.Start, b.Start) })
	*l = deliveryLog{}
	return periods
}
