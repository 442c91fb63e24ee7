package main

import (
	"math"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/clock"
	"pathmesh.example/pathmesh/internal/transport"
	"pathmesh.example/pathmesh/internal/wire"
)

// The benchmark sends requests of its own, with the keys of a peer's session, so that no limit of that peer applies. They
// use the tunnel between the two cellular uplinks, which the routing cores are cut off from.
var requestPath = mesh.Path{Site: hubSite, Local: 2, Remote: 2}

const (
	// requestTimeout is how long an unanswered request occupies the window.
	requestTimeout = 100 * time.Millisecond
	// maxBurstSize requests leave a shard between two reads of its socket.
	maxBurstSize = 256
)

// requestLoad is the requests of all shards. The peers take turns to send them.
type requestLoad struct {
	rate       float64 // a second
	peerCount  int
	windowSize int // the most requests that are unanswered at a time
}

var (
	// witnessLoad measures the lateness, and adds under 1% to the hub's packets.
	witnessLoad = requestLoad{rate: 200, peerCount: 200, windowSize: math.MaxInt}
	// saturatingLoad keeps the hub busy, with a backlog of a few milliseconds.
	saturatingLoad = requestLoad{rate: math.MaxInt32, peerCount: math.MaxInt, windowSize: 1024}
)

// sendRequests sends the shard's share of its load that is due.
func (s *branchShard) sendRequests(now mesh.Time) {
	peers := s.branches[:min(len(s.branches), s.load.peerCount/shardCount)]
	s.requestCredit = min(s.requestCredit+s.load.rate/shardCount*now.Sub(s.creditTime).Seconds(), maxBurstSize)
	for s.creditTime = now; s.requestCredit >= 1 && len(peers) > 0; s.requestCredit-- {
		if s.load.windowSize != math.MaxInt {
			oldest := peers[(s.nextRequester+len(peers)-min(s.load.windowSize/shardCount, len(peers)))%len(peers)]
			if now.Sub(oldest.unansweredTime) < requestTimeout {
				return
			}
		}
		peers[s.nextRequester%len(peers)].sendRequest()
		s.nextRequester++
	}
}

// requester is the state of a peer's requests.
type requester struct {
	session          *transport.PeerState // with the hub
	expiredBootNonce uint64               // of a hub's process that has ended
	requestCount     uint32
	unansweredTime   mesh.Time // of the latest request, or 0 if it was answered
	answeredTime     mesh.Time // of the latest answered request
}

func (r *requester) hasSession() bool {
	return r.session != nil && r.session.Current != nil && r.session.Current.PeerBootNonce != r.expiredBootNonce
}

func (r *requester) expireSession() {
	if r.hasSession() {
		r.expiredBootNonce = r.session.Current.PeerBootNonce
	}
}

func (p *branch) sendRequest() {
	if !p.hasSession() {
		return
	}
	p.requestCount++
	p.unansweredTime = clock.Read()
	p.shard.getSample(p.unansweredTime).requestCount++
	p.writeDatagram(mesh.Datagram{
		Uplink: requestPath.Local, Remote: p.core.Config().Site(hubSite).Uplinks[requestPath.Remote].Endpoint, Payload: p.sealRequest(),
	})
}

func (p *branch) receiveAnswer(arrivalTime mesh.Time, packet []byte) {
	timestamp, isAnswer := p.openAnswer(packet)
	requestTime := timestamp.Expand(clock.Read())
	if !isAnswer || requestTime <= p.answeredTime { // A scheduled probe echoes the latest request again.
		return
	}
	p.answeredTime = requestTime
	if timestamp == wire.NewTimestamp(p.unansweredTime) {
		p.unansweredTime = 0
	}
	p.shard.getSample(requestTime.Add(wire.TimestampResolution - 1)).recordAnswer(arrivalTime.Sub(requestTime))
}

// sealRequest and openAnswer hold all that the benchmark knows of the probe protocol. The result is valid until the next call.
func (p *branch) sealRequest() []byte {
	keys := p.session.Current
	request := wire.Probe{
		IsRequest: true, SequenceNumber: uint16(p.requestCount), SendTime: wire.NewTimestamp(p.unansweredTime), Version: p.core.Config().Version,
	}
	header := wire.AppendSessionHeader(p.shard.buffer[:0], wire.SessionHeader{
		PacketHeader: wire.NewPacketHeader(wire.PacketControl, p.site.ID, requestPath, mesh.Urgent), KeyID: keys.SendKeyID, Counter: p.requestCount,
	})
	nonce := wire.NewNonce(wire.PacketControl, requestPath, p.requestCount)
	message := request.Append(header[len(header):])
	message = append(message, byte(wire.NewMessageRate(wire.MaxMessageRate)))
	return keys.SendCipher.Seal(&p.shard.cipherScratch, header, nonce, message, header)
}

// openAnswer returns the send time of the request that packet answers.
func (p *branch) openAnswer(packet []byte) (requestTime wire.Timestamp, isAnswer bool) {
	header, ok := wire.ParseSessionHeader(packet)
	if !ok || p.session == nil {
		return 0, false
	}
	index := slices.IndexFunc(p.session.Sessions, func(keys *transport.SessionKeys) bool { return keys.ReceiveKeyID == header.KeyID })
	if index < 0 {
		return 0, false
	}
	nonce, ciphertext := wire.NewNonce(header.Type, requestPath.Reverse(p.site.ID), header.Counter), packet[wire.SessionHeaderSize:]
	message, err := p.session.Sessions[index].ReceiveCipher.Open(
		&p.shard.cipherScratch, ciphertext[:0], nonce, ciphertext, packet[:wire.SessionHeaderSize])
	if err != nil || len(message) == 0 || wire.MessageType(message[0]).Protocol() != wire.ProtocolProbe {
		return 0, false
	}
	message = message[:len(message)-1] // without the advertised rate
	answer, err := wire.ParseProbe(message)
	return answer.Echo.SendTime, err == nil && answer.Echo.IsValid
}
