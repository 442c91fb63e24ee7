package enrollment

import (
	"crypto/sha256"
	"crypto/subtle"
	"hash/maphash"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/crypto/blake2s"
	"golang.org/x/time/rate"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	tagSize = blake2s.Size128

	// These rates, per second, bound the share of the core that enrollment takes to a few percent.
	maxHandshakeRate, maxHandshakeBurst = 100, 50
	maxRequestRate, maxRequestBurst     = 4000, 500
	// One source gets at most a sourceShare-th of a rate or a burst.
	sourceShare = 10
	// Sources share sourceBucketCount limiters by a secret hash, so their number takes no memory.
	sourceBucketCount = 256
	// sourcePrefixLength is the part of an IPv6 address that its host cannot choose.
	sourcePrefixLength = 64
)

// tagKey authenticates the packets to one hub. Sites and the holders of tokens know it. So it
// only keeps strangers, such as scanners, from using up the rate limits, like WireGuard's first MAC.
type tagKey [sha256.Size]byte

func newTagKey(meshID config.Digest, hubKey config.PublicKey) tagKey {
	return sha256.Sum256(slices.Concat([]byte(prologue), meshID[:], hubKey.Exchange[:]))
}

func (k *tagKey) computeTag(packet []byte) []byte {
	mac, _ := blake2s.New128(k[:]) // fails only for the length of the key
	mac.Write(packet)
	return mac.Sum(nil)
}

func (k *tagKey) appendTag(packet []byte) []byte { return append(packet, k.computeTag(packet)...) }

// parseTaggedPacket decodes a packet to a hub, and does not verify its tag.
func parseTaggedPacket(data []byte) (packet wire.EnrollmentPacket, ok bool) {
	if len(data) < tagSize || len(data) > wire.MaxPacketSize {
		return wire.EnrollmentPacket{}, false
	}
	packet, ok = wire.ParseEnrollmentPacket(data[:len(data)-tagSize])
	return packet, ok && (packet.Counter > 0 || len(data) >= minHandshakeSize)
}

// packetLimiter limits one kind of packet, in total and for each source.
type packetLimiter struct {
	seed     maphash.Seed
	total    *rate.Limiter
	bySource [sourceBucketCount]*rate.Limiter
}

func newPacketLimiter(limit rate.Limit, burst int) *packetLimiter {
	l := &packetLimiter{seed: maphash.MakeSeed(), total: rate.NewLimiter(limit, burst)}
	for index := range l.bySource {
		l.bySource[index] = rate.NewLimiter(limit/sourceShare, burst/sourceShare)
	}
	return l
}

func (l *packetLimiter) admitPacket(now mesh.Time, source netip.Addr) bool {
	prefix, _ := source.Unmap().Prefix(min(source.Unmap().BitLen(), sourcePrefixLength)) // the length is valid
	return l.bySource[maphash.Comparable(l.seed, prefix)%sourceBucketCount].AllowN(convertTime(now), 1) && l.total.AllowN(convertTime(now), 1)
}

func convertTime(now mesh.Time) time.Time { return time.Unix(0, int64(now)) }

// admission decides which packets reach a Server, for the cost of one hash. It is safe for concurrent use.
type admission struct {
	// The functions compute their results once. Most gateways never receive an enrollment.
	getKey      func() tagKey
	getLimiters func() (handshakes, requests *packetLimiter)
}

func newAdmission(meshID config.Digest, hubKey config.PrivateKey) admission {
	return admission{
		getKey: sync.OnceValue(func() tagKey { return newTagKey(meshID, hubKey.Public()) }),
		getLimiters: sync.OnceValues(func() (*packetLimiter, *packetLimiter) {
			return newPacketLimiter(maxHandshakeRate, maxHandshakeBurst), newPacketLimiter(maxRequestRate, maxRequestBurst)
		}),
	}
}

// AdmitPacket reports whether datagram has a valid tag and is within the rate limits. Only then may it be passed to HandlePacket.
func (a admission) AdmitPacket(now mesh.Time, datagram mesh.Datagram) bool {
	packet, ok := parseTaggedPacket(datagram.Payload)
	if !ok {
		return false
	}
	key, tagOffset := a.getKey(), len(datagram.Payload)-tagSize
	if subtle.ConstantTimeCompare(key.computeTag(datagram.Payload[:tagOffset]), datagram.Payload[tagOffset:]) == 0 {
		return false
	}
	handshakes, requests := a.getLimiters()
	if packet.Counter == 0 {
		return handshakes.admitPacket(now, datagram.Remote.Addr())
	}
	return requests.admitPacket(now, datagram.Remote.Addr())
}
