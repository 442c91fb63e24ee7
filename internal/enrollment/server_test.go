package enrollment

import (
	"log/slog"
	"net/netip"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/wire"
)

// testHub is a Server with everything that it calls. Its edits stay pending until the test applies them.
type testHub struct {
	*Server
	t         testing.TB
	now       mesh.Time
	active    *config.Config
	submitted []*config.Edit
	sent      [][]byte
}

func newTestHub(t testing.TB) *testHub {
	h := &testHub{t: t, now: mesh.Time(time.Hour), active: configtest.New(t, 6)}
	h.Server = NewServer(Options{Site: 1, Key: configtest.SiteKey(1), Plane: h, Sender: h, Executor: h, Logger: slog.New(slog.DiscardHandler)})
	return h
}

func (h *testHub) Config() *config.Config { return h.active }

func (h *testHub) RetryEdit(_ mesh.Time, edit *config.Edit, _ func(mesh.Time, replication.EditResult)) {
	h.submitted = append(h.submitted, edit)
}

func (h *testHub) GetSnapshotEncoder() func() []byte {
	return func() []byte { return make([]byte, 1<<20) }
}

func (h *testHub) SendDatagram(datagram mesh.Datagram) {
	if len(datagram.Payload) > wire.MaxPacketSize {
		h.t.Fatalf("packet of %d bytes, expected at most %d", len(datagram.Payload), wire.MaxPacketSize)
	}
	h.sent = append(h.sent, datagram.Payload)
}

func (h *testHub) Submit(job func() error, onDone func(mesh.Time, error)) { onDone(h.now, job()) }

// exchange returns the answers to packet.
func (h *testHub) exchange(packet []byte) [][]byte {
	h.sent = nil
	h.Advance(h.now)
	if h.AdmitPacket(h.now, packet) {
		h.HandlePacket(h.now, mesh.Datagram{Remote: netip.MustParseAddrPort("127.0.0.1:7470"), Payload: packet})
	}
	h.Advance(h.now)
	return h.sent
}

func (h *testHub) checkNoError(err error) {
	h.t.Helper()
	if err != nil {
		h.t.Fatal(err)
	}
}

var tokenKey = configtest.SiteKey(1000)

// startHandshake returns the channel and the first packet of an enrollment that signingKey signs, which must be tokenKey to be valid.
func (h *testHub) startHandshake(sessionID uint64, signingKey config.PrivateKey) (*Channel, []byte) {
	siteKey := configtest.SiteKey(2000)
	grant, err := h.active.SignGrant(configtest.OperatorKey(), "site-6", time.Now(), tokenKey.Public())
	h.checkNoError(err)
	edit, err := grant.SignEnrollment(signingKey, siteKey.Public(), time.Now())
	h.checkNoError(err)
	channel, packet, err := OpenChannel(sessionID, edit, siteKey, configtest.SiteKey(1).Public())
	h.checkNoError(err)
	return channel, packet
}

func (h *testHub) expectStatus(channel *Channel, packet []byte, expected Status) {
	h.t.Helper()
	answers := h.exchange(packet)
	if len(answers) != 1 {
		h.t.Fatalf("%d answers, expected 1", len(answers))
	}
	if response, err := channel.OpenResponse(answers[0]); err != nil || response.Status != expected {
		h.t.Fatalf("status %d (%s), error %v, expected status %d", response.Status, response.Reason, err, expected)
	}
}

func TestVersionIsSentOnlyAfterTheCommitAndWithinTheRate(t *testing.T) {
	h, request := newTestHub(t), Request{Chunks: []uint32{300}}
	channel, packet := h.startHandshake(1, tokenKey)
	h.expectStatus(channel, packet, StatusPending)
	h.expectStatus(channel, channel.SealRequest(request), StatusPending)
	next, err := h.active.Apply(h.submitted[0])
	h.checkNoError(err)
	h.active, packet = next, channel.SealRequest(request)
	h.Advance(h.now)
	h.expectStatus(channel, packet, StatusEnrolled)
	if answers := h.exchange(packet); len(answers) > 0 {
		t.Errorf("%d answers to a duplicate request, expected none", len(answers))
	}
	byteCount := 0
	for range 1000 {
		h.now = h.now.Add(time.Millisecond)
		for _, answer := range h.exchange(channel.SealRequest(Request{Chunks: make([]uint32, MaxRequestedChunks)})) {
			byteCount += len(answer)
		}
	}
	if bitCount := 8 * byteCount; bitCount < 9e6 || bitCount > 11e6 {
		t.Errorf("%d bits in one second, expected about a tenth of the uplink's 100 Mbit/s", bitCount)
	}
}

func TestGrantWithoutTheTokenKeyGetsNoSession(t *testing.T) {
	h := newTestHub(t)
	channel, packet := h.startHandshake(1, configtest.SiteKey(1001))
	for length := range packet {
		h.now = h.now.Add(time.Second)
		if answers := h.exchange(packet[:length]); len(answers) > 0 {
			t.Fatalf("%d answers to the first %d bytes of a handshake, expected none", len(answers), length)
		}
	}
	h.expectStatus(channel, packet, StatusRefused)
	if len(h.sessions) > 0 || len(h.submitted) > 0 {
		t.Errorf("%d sessions and %d edits, expected neither", len(h.sessions), len(h.submitted))
	}
}

func TestRepeatedHandshakesStayWithinTheLimits(t *testing.T) {
	h, answerCount := newTestHub(t), 0
	for sessionID := range uint64(2 * maxHandshakeBurst) {
		_, packet := h.startHandshake(sessionID, tokenKey)
		answerCount += len(h.exchange(packet))
	}
	if answerCount != maxHandshakeBurst || len(h.sessions) != maxSessionsPerSite || len(h.submitted) != maxSubmissionCount {
		t.Errorf("%d answers, %d sessions and %d edits, expected the limit of each", answerCount, len(h.sessions), len(h.submitted))
	}
	if h.Advance(h.now.Add(sessionIdleTimeout)); len(h.sessions) > 0 {
		t.Errorf("%d sessions after the idle timeout, expected none", len(h.sessions))
	}
}

// FuzzHandlePacket sends packet beside an established session. The seeds belong to another session with the same ID.
func FuzzHandlePacket(f *testing.F) {
	other := newTestHub(f)
	channel, handshake := other.startHandshake(1, tokenKey)
	other.expectStatus(channel, handshake, StatusPending)
	_, forgedHandshake := other.startHandshake(2, configtest.SiteKey(1001))
	f.Add(channel.SealRequest(Request{Chunks: []uint32{1}}))
	f.Add(forgedHandshake)
	f.Fuzz(func(t *testing.T, packet []byte) {
		h := newTestHub(t)
		channel, handshake := h.startHandshake(1, tokenKey)
		h.expectStatus(channel, handshake, StatusPending)
		h.exchange(packet)
		if _, err := channel.OpenResponse(packet); err == nil || len(h.sessions) != 1 || len(h.submitted) != 1 {
			t.Errorf("error %v at the client, %d sessions and %d edits, expected an error, 1 and 1", err, len(h.sessions), len(h.submitted))
		}
		h.expectStatus(channel, channel.SealRequest(Request{}), StatusPending)
	})
}
