package e2e

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

type flowKind string

const (
	// A datagramFlow is one UDP tuple, whose datagrams the server returns.
	datagramFlow flowKind = "udp"
	// A streamFlow is one TCP connection, which opens again after a reset.
	streamFlow flowKind = "tcp"
	// A connectionFlow opens a TCP connection for each message.
	connectionFlow flowKind = "connections"

	// A message is a marker and the flow's name, random bytes, and a trailer: flow index, sequence number and CRC-32, 4 bytes each.
	trailerSize        = 12
	messageInterval    = 40 * time.Millisecond
	connectionInterval = 300 * time.Millisecond
)

// recordedMessage is what happened to one message.
type recordedMessage struct {
	sendTime, deliveryTime, replyTime time.Time
	deliveryCount, replyCount         int
	server                            mesh.SiteID // 0 for the Internet
}

type recordedFlow struct {
	index       int
	kind        flowKind
	client      segmentHost
	sourcePort  int // of a datagramFlow
	destination netip.AddrPort
	// servers are the sites that have the destination. There are none for the Internet.
	servers []mesh.SiteID
	// isForbidden says that no message may ever arrive.
	isForbidden bool

	// trafficRecord.mutex guards these.
	messages   []recordedMessage
	resetTimes []time.Time
}

func (f *recordedFlow) String() string {
	return fmt.Sprintf("%v %s#%d to %v", f.client, f.kind, f.index, f.destination)
}

func (f *recordedFlow) isShared() bool {
	return f.client.segment != "default" && slices.Contains(combinedTargets.shared, f.destination.Addr())
}

// trafficRecord is every message that the hosts sent and received.
type trafficRecord struct {
	flows []*recordedFlow // fixed before the first message

	mutex sync.Mutex
	// violations counts the messages that were corrupt, or reached a host that they must not.
	violations map[string]int
}

func (r *trafficRecord) takeViolations() (violations []string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for violation, count := range r.violations {
		violations = append(violations, fmt.Sprintf("delivery: %s (%d times)", violation, count))
	}
	clear(r.violations)
	return violations
}

// getStreamMessageSize makes the TCP flows to repairedPort transfers, whose packets the kernel offloads.
func getStreamMessageSize(destination netip.AddrPort) int {
	if destination.Port() == repairedPort {
		return 50_000
	}
	return 3000
}

// createMessage records the message as sent. Only one that may leave by an uplink lacks secretMarker.
func (r *trafficRecord) createMessage(flow *recordedFlow, size int) []byte {
	marker := secretMarker
	if len(flow.servers) == 0 && !flow.isForbidden {
		marker = controlMarker
	}
	message := fmt.Append(make([]byte, 0, size+8), marker, flow, markerEnd)
	for len(message) < size-trailerSize {
		message = binary.BigEndian.AppendUint64(message, rand.Uint64())
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	message = binary.BigEndian.AppendUint32(message[:size-trailerSize], uint32(flow.index))
	message = binary.BigEndian.AppendUint32(message, uint32(len(flow.messages)))
	flow.messages = append(flow.messages, recordedMessage{sendTime: time.Now()})
	return binary.BigEndian.AppendUint32(message, crc32.ChecksumIEEE(message))
}

// findMessageLocked returns nil, and records a violation, for a corrupt message.
func (r *trafficRecord) findMessageLocked(message []byte, receiver any) (*recordedFlow, *recordedMessage) {
	trailer := message[max(0, len(message)-trailerSize):]
	if len(trailer) < trailerSize || crc32.ChecksumIEEE(message[:len(message)-4]) != binary.BigEndian.Uint32(trailer[8:]) {
		name, _, _ := bytes.Cut(message[:min(len(message), 100)], []byte(markerEnd))
		r.violations[fmt.Sprintf("corrupt message %q at %v", name, receiver)]++
		return nil, nil
	}
	flow := r.flows[binary.BigEndian.Uint32(trailer)]
	return flow, &flow.messages[binary.BigEndian.Uint32(trailer[4:])]
}

// recordDelivery takes a server without a site for the Internet.
func (r *trafficRecord) recordDelivery(server segmentHost, source, destination netip.AddrPort, message []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	flow, entry := r.findMessageLocked(message, server)
	if flow == nil {
		return
	}
	// Only the default segment's packets may follow the host's own routes, without masquerading.
	isExpected := len(flow.servers) == 0 && (flow.client.segment == "default" || !source.Addr().IsPrivate())
	if server.site.id != 0 {
		hasClientSource := slices.Contains(listHostAddresses(int(flow.client.site.id), 2), source.Addr().Unmap())
		isExpected = slices.Contains(flow.servers, server.site.id) &&
			(flow.isShared() && server.segment == "default" || !flow.isShared() && server.segment == flow.client.segment && hasClientSource)
	}
	if !isExpected || flow.isForbidden || destination != flow.destination {
		r.violations[fmt.Sprintf("%v reached %v at %v, from %v", flow, server, destination, source.Addr())]++
	}
	if entry.deliveryCount++; entry.deliveryCount == 1 {
		entry.deliveryTime, entry.server = time.Now(), server.site.id
	}
}

func (r *trafficRecord) recordReply(receiver *recordedFlow, message []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch flow, entry := r.findMessageLocked(message, receiver); {
	case flow == nil:
	case flow != receiver:
		r.violations[fmt.Sprintf("a reply of %v reached %v", flow, receiver)]++
	default:
		if entry.replyCount++; entry.replyCount == 1 {
			entry.replyTime = time.Now()
		}
	}
}

// startServer records and returns the messages to address, over UDP and TCP.
func (r *trafficRecord) startServer(server segmentHost, address netip.AddrPort) {
	socket := server.listenUDPAt(net.UDPAddrFromAddrPort(address))
	go func() {
		for buffer := make([]byte, 1<<16); ; {
			size, source, err := socket.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			r.recordDelivery(server, source, address, buffer[:size])
			_, _ = socket.WriteToUDPAddrPort(buffer[:size], source) // An error shows as a lost reply.
		}
	}()
	var listener net.Listener
	server.runInside(func() (err error) { listener, err = net.Listen("tcp", address.String()); return err })
	server.tb.Cleanup(func() { _ = listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go func() {
				defer connection.Close()
				for message := make([]byte, getStreamMessageSize(address)); ; {
					if _, err := io.ReadFull(connection, message); err != nil {
						return
					}
					r.recordDelivery(server, connection.RemoteAddr().(*net.TCPAddr).AddrPort(), address, message)
					_, _ = connection.Write(message) // An error ends the next read too.
				}
			}()
		}
	}()
}

// sendDatagrams sends until the test ends. Every twentieth datagram is fragmented.
func (r *trafficRecord) sendDatagrams(flow *recordedFlow, socket *net.UDPConn) {
	go func() {
		for buffer := make([]byte, 1<<16); ; {
			size, err := socket.Read(buffer)
			if err != nil {
				return
			}
			r.recordReply(flow, buffer[:size])
		}
	}()
	for time.Sleep(rand.N(messageInterval)); flow.client.tb.Context().Err() == nil; time.Sleep(messageInterval) {
		size := 100 + rand.N(300)
		if rand.N(20) == 0 {
			size = 1200 + rand.N(2000)
		}
		_, _ = socket.WriteToUDPAddrPort(r.createMessage(flow, size), flow.destination) // An error shows as a lost message.
	}
}

// sendOverTCP sends until the test ends. A stream waits for each reply without a timeout, so that a stall shows as an outage.
func (r *trafficRecord) sendOverTCP(flow *recordedFlow) {
	flow.client.enter()
	ctx, reply := flow.client.tb.Context(), make([]byte, getStreamMessageSize(flow.destination))
	for time.Sleep(rand.N(connectionInterval)); ctx.Err() == nil; time.Sleep(connectionInterval) {
		connection, err := net.DialTimeout("tcp", flow.destination.String(), connectionInterval*2)
		if err != nil {
			continue
		}
		if flow.kind == connectionFlow {
			_ = connection.SetDeadline(time.Now().Add(time.Second))
		}
		for ; ctx.Err() == nil; time.Sleep(2 * messageInterval) {
			if _, err = connection.Write(r.createMessage(flow, len(reply))); err == nil {
				_, err = io.ReadFull(connection, reply)
			}
			if err != nil {
				break
			}
			if r.recordReply(flow, reply); flow.kind == connectionFlow {
				break
			}
		}
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			r.mutex.Lock()
			flow.resetTimes = append(flow.resetTimes, time.Now())
			r.mutex.Unlock()
		}
		_ = connection.Close()
	}
}

// combinedTargets holds the addresses that several sites, or none, have.
var combinedTargets = struct{ shared, learned, internet []netip.Addr }{
	shared:   []netip.Addr{netip.MustParseAddr(sharedIPv4), netip.MustParseAddr(sharedIPv6)},
	learned:  listHostAddresses(learnedID, 2),
	internet: []netip.Addr{netip.MustParseAddr(internetIPv4), netip.MustParseAddr(internetIPv6)},
}

var dataCenterSites = []mesh.SiteID{serverSite, clusterSite}

// planFlows gives each flow to the default segment and to another, with the same tuple, so that a packet in the wrong segment reaches a socket.
func (m combinedMesh) planFlows(random *rand.Rand) *trafficRecord {
	r := &trafficRecord{violations: map[string]int{}}
	// The last two ports are those of a streamFlow and a connectionFlow.
	addFlows := func(client mesh.SiteID, addresses []netip.Addr, servers []mesh.SiteID, ports ...uint16) {
		kinds := append(slices.Repeat([]flowKind{datagramFlow}, len(ports)-2), streamFlow, connectionFlow)
		for index, port := range ports {
			destination, sourcePort := netip.AddrPortFrom(addresses[random.IntN(2)], port), 20000+len(r.flows)
			for _, segment := range []string{"default", segmentNames[1+random.IntN(2)]} {
				flow := &recordedFlow{
					index: len(r.flows), kind: kinds[index], client: m.findHost(segment, client), sourcePort: sourcePort, destination: destination, servers: servers,
				}
				if flow.isShared() { // Bug 1060 has its own test.
					flow.sourcePort++
				}
				flow.isForbidden = client == restrictedSite || len(servers) == 0 && segment == "cards" || flow.isShared() && port != sharedPort
				r.flows = append(r.flows, flow)
			}
		}
	}
	for index, pair := range [][2]mesh.SiteID{{6, 3}, {6, 7}, {4, 7}, {7, 6}, {3, 4}, {3, restrictedSite}, {7, restrictedSite}} {
		streamPort := []uint16{repairedPort, ordinaryPort, toggledPort}[index%3]
		addFlows(pair[0], listHostAddresses(int(pair[1]), 2), pair[1:], voicePort, ordinaryPort, repairedPort, toggledPort, streamPort, ordinaryPort)
	}
	for index, server := range dataCenterSites {
		addFlows(restrictedSite, listHostAddresses(int(server), 2), dataCenterSites[index:][:1], voicePort, ordinaryPort, ordinaryPort)
	}
	for _, client := range []mesh.SiteID{clientSite, internetOnlySite} {
		addFlows(client, combinedTargets.learned, dataCenterSites, voicePort, ordinaryPort, ordinaryPort, ordinaryPort)
		addFlows(client, combinedTargets.shared, dataCenterSites, sharedPort, ordinaryPort, sharedPort, sharedPort)
	}
	for _, client := range []mesh.SiteID{clientSite, clusterSite, restrictedSite} {
		addFlows(client, combinedTargets.internet, nil, ordinaryPort, toggledPort, ordinaryPort, ordinaryPort)
	}
	return r
}

// startTraffic starts a server at every address of hosts, and then the flows.
func (r *trafficRecord) startTraffic(hosts []segmentHost) {
	for _, server := range hosts {
		addresses := combinedTargets.internet
		if server.site.id != 0 {
			addresses = listHostAddresses(int(server.site.id), 2)
		}
		if slices.Contains(dataCenterSites, server.site.id) {
			addresses = slices.Concat(addresses, combinedTargets.shared, combinedTargets.learned)
		}
		for _, address := range addresses {
			for _, port := range []uint16{voicePort, ordinaryPort, repairedPort, toggledPort, sharedPort} {
				r.startServer(server, netip.AddrPortFrom(address, port))
			}
		}
	}
	for _, flow := range r.flows {
		if flow.kind == datagramFlow {
			go r.sendDatagrams(flow, flow.client.listenUDPAt(&net.UDPAddr{Port: flow.sourcePort}))
		} else {
			go r.sendOverTCP(flow)
		}
	}
}
