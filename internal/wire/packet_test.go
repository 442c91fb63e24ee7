package wire

import (
	"bytes"
	"math"
	"net/netip"
	"reflect"
	"testing"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestSessionHeaderLayout(t *testing.T) {
	header := SessionHeader{
		PacketHeader: NewPacketHeader(PacketControl, 0x010203, mesh.Path{Local: 2, Remote: 1}, mesh.Urgent), KeyID: 4, Counter: 0x05060708,
	}
	if packet, expected := AppendSessionHeader(nil, header), []byte{0b1_011_10_01, 1, 2, 3, 4, 5, 6, 7, 8}; !bytes.Equal(packet, expected) {
		t.Errorf("header %x, expected %x", packet, expected)
	}
}

func TestEveryStreamHasItsOwnNonces(t *testing.T) {
	nonces := map[Nonce]bool{}
	const streamCount = 1 << 13
	for bits := range streamCount {
		selectUplink := func(shift int) mesh.UplinkIndex { return mesh.UplinkIndex(bits >> shift & 3) }
		path := mesh.Path{
			Local: selectUplink(0), Remote: selectUplink(2), RelayIn: selectUplink(4), RelayOut: selectUplink(6), Relay: mesh.SiteID(bits >> 8 & 1),
		}
		nonces[NewNonce(PacketType(bits>>10), path, uint32(bits>>9&1))] = true
	}
	if len(nonces) != streamCount {
		t.Errorf("%d distinct nonces, expected %d", len(nonces), streamCount)
	}
}

func TestLargestFragmentFitsOneMessage(t *testing.T) {
	fragment := Fragment{MessageID: math.MaxUint64, MessageSize: math.MaxUint32, Index: math.MaxUint32, Data: make([]byte, FragmentSize)}
	if size := len(AppendFragment(nil, fragment)); size > MaxMessageSize {
		t.Errorf("message size %d, expected at most %d", size, MaxMessageSize)
	}
}

// checkReencoding fails unless a value that parse accepts is unchanged by encoding and parsing it again.
func checkReencoding[T any](t *testing.T, input []byte, parse func([]byte) (T, error), encode func([]byte, T) []byte) {
	t.Helper()
	if value, err := parse(input); err == nil {
		if again, err := parse(encode(nil, value)); err != nil || !reflect.DeepEqual(again, value) {
			t.Errorf("%x parses as %+v, and its encoding as %+v with error %v", input, value, again, err)
		}
	}
}

func FuzzParseTransportMessages(f *testing.F) {
	f.Add([]byte{})
	f.Add(AppendFragment(nil, Fragment{MessageID: 300, MessageSize: FragmentSize + 30, Index: 1, Data: make([]byte, 30)}))
	f.Add(AppendFragment(nil, Fragment{MessageSize: 1, Index: 1 << 57, Data: []byte{1}}))
	f.Add(AppendSignalDelivery(nil, SignalDelivery{Source: netip.MustParseAddrPort("[2001:db8::1]:7470"), Packet: make([]byte, 30)}))
	f.Fuzz(func(t *testing.T, input []byte) {
		checkReencoding(t, input, ParseFragment, AppendFragment)
		checkReencoding(t, input, ParseFragmentAck, AppendFragmentAck)
		checkReencoding(t, input, ParseSignalDelivery, AppendSignalDelivery)
		checkReencoding(t, input, ParseEndpointChange, AppendEndpointChange)
		checkReencoding(t, input, ParseSessionParameters, AppendSessionParameters)
		checkReencoding(t, input, ParseRelayedPacket, func(message []byte, relayed RelayedPacket) []byte {
			return AppendRelayedPacket(message, MessageRelayRequest, relayed)
		})
		checkReencoding(t, input, ParseHandshake, func(body []byte, handshake Handshake) []byte {
			return append(AppendHandshakeID(body, handshake.ID), handshake.NoiseMessage...)
		})
		if fragment, err := ParseFragment(input); err == nil && fragment.Index > (fragment.MessageSize-1)/FragmentSize {
			t.Errorf("fragment %d is outside a message of %d bytes", fragment.Index, fragment.MessageSize)
		}
		if header, ok := ParseSessionHeader(input); ok && !bytes.HasPrefix(input, AppendSessionHeader(nil, header)) {
			t.Errorf("%x parses as %+v", input, header)
		}
		if setup, ok := ParseSetupPacket(input); ok && setup.Versions.Lowest >= FirstNegotiatedVersion &&
			!bytes.Equal(input, append(AppendSetupPacket(nil, setup.PacketHeader, setup.Versions, setup.Body), setup.Tag...)) {
			t.Errorf("%x parses as %+v", input, setup)
		}
	})
}
