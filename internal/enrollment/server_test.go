package enrollment

import (
	"encoding/binary"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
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
	onResult  func(mesh.Time, replication.EditResult) // of the last edit
	source    netip.AddrPort
	sent      [][]byte
}

func newTestHub(t testing.TB) *testHub { return newTestHubWithSites(t, 10) }

func newTestHubWithSites(t testing.TB, siteCount int) *testHub {
	h := &testHub{t: t, now: mesh.Time(time.Hour), active: configtest.New(t, siteCount), source: netip.MustParseAddrPort("127.0.0.1:7470")}
	h.Server = NewServer(Options{
		Site: 1, Key: configtest.SiteKey(1), Plane: h, Sender: h, Executor: h, Logger: slog.New(slog.DiscardHandler),
		ReadWallClock: func() time.Time { return convertTime(h.now) },
	})
	return h
}

func (h *testHub) Config() *config.Config { return h.active }

func (h *testHub) RetryEdit(_ mesh.Time, edit *config.Edit, onResult func(mesh.Time, replication.EditResult)) {
	h.submitted, h.onResult = append(h.submitted, edit), onResult
}

func (h *testHub) GetSnapshotEncoder() func() []byte {
	return func() []byte {
		incompressible := make([]byte, 1<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(incompressible)
		return incompressible
	}
}

func (h *testHub) SendDatagram(datagram mesh.Datagram) {
	if len(datagram.Payload) > wire.MaxPacketSize {
		h.t.Fatalf("packet of %d bytes, expected at most %d", len(datagram.Payload), wire.MaxPacketSize)
	}
	h.sent = append(h.sent, datagram.Payload)
}

func (h *testHub) Submit(job func() error, onDone func(mesh.Time, error)) { onDone(h.now, job()) }

// exchangePacket returns the answers to packet.
func (h *testHub) exchangePacket(packet []byte) [][]byte {
	h.sent = nil
	if datagram := (mesh.Datagram{Remote: h.source, Payload: packet}); h.AdmitPacket(h.now, datagram) {
		h.HandlePacket(h.now, datagram)
	}
	return h.sent
}

func (h *testHub) runFor(duration time.Duration) {
	for endTime := h.now.Add(duration); h.now < endTime; h.now = h.now.Add(scanInterval) {
		h.Advance(h.now)
	}
}

// commitEdit applies the last edit, and acknowledges it.
func (h *testHub) commitEdit() {
	next, err := h.active.Apply(h.submitted[len(h.submitted)-1])
	h.checkNoError(err)
	h.active = next
	h.onResult(h.now, replication.EditResult{Outcome: replication.OutcomeAcknowledged})
}

func (h *testHub) checkNoError(err error) {
	h.t.Helper()
	if err != nil {
		h.t.Fatal(err)
	}
}

var tokenKey = configtest.SiteKey(1000)

const tokenLifetime = time.Hour

// machine is the other end of a session.
type machine struct {
	*Channel
	handshake []byte
}

// newMachine starts the enrollment of site, signed by signingKey, which must be tokenKey to be valid.
func (h *testHub) newMachine(sessionID uint64, site mesh.SiteID, signingKey config.PrivateKey) machine {
	siteKey := configtest.SiteKey(2000 + site)
	grant, err := h.active.SignGrant(configtest.OperatorKey(), h.active.Site(site).Name, convertTime(h.now.Add(tokenLifetime)), tokenKey.Public())
	h.checkNoError(err)
	channel, packet, err := OpenChannel(sessionID, grant.SignEnrollment(signingKey, siteKey.Public()), siteKey, configtest.SiteKey(1).Public())
	h.checkNoError(err)
	return machine{channel, packet}
}

// expectStatus sends the handshake of m, or once that is answered a request.
func (h *testHub) expectStatus(m machine, expected Status) {
	h.t.Helper()
	packet := m.handshake
	if m.IsOpen() {
		packet = m.SealRequest(Request{Chunks: []uint32{300}})
	}
	answers := h.exchangePacket(packet)
	if len(answers) != 1 {
		h.t.Fatalf("%d answers, expected 1", len(answers))
	}
	if response, err := m.OpenResponse(answers[0]); err != nil || response.Status != expected {
		h.t.Fatalf("status %d (%s), error %v, expected status %d", response.Status, response.Reason, err, expected)
	}
}

func (h *testHub) openSessions(count int) (machines []machine) {
	for index := range count {
		machines = append(machines, h.newMachine(uint64(index), mesh.SiteID(6+index), tokenKey))
		h.expectStatus(machines[index], StatusPending)
	}
	return machines
}

func TestVersionIsSentOnlyAfterTheCommitAndWithinTheRate(t *testing.T) {
	h := newTestHub(t)
	m := h.openSessions(1)[0]
	h.runFor(time.Second)
	h.expectStatus(m, StatusPending)
	h.commitEdit()
	h.runFor(time.Second)
	h.expectStatus(m, StatusEnrolled)
	packet := m.SealRequest(Request{Chunks: []uint32{1}})
	if first, second := len(h.exchangePacket(packet)), len(h.exchangePacket(packet)); first != 1 || second > 0 {
		t.Errorf("%d answers to a request and %d to its duplicate, expected one and none", first, second)
	}
	byteCount := 0
	for range 1000 {
		h.now = h.now.Add(time.Millisecond)
		for _, answer := range h.exchangePacket(m.SealRequest(Request{Chunks: make([]uint32, MaxRequestedChunks)})) {
			byteCount += len(answer)
		}
	}
	if bitCount := 8 * byteCount; bitCount < 9e6 || bitCount > 11e6 {
		t.Errorf("%d bits in one second, expected about a tenth of the uplink's 100 Mbit/s", bitCount)
	}
	packet = m.SealRequest(Request{Chunks: []uint32{1}})
	h.now, h.source = h.now.Add(time.Second), netip.MustParseAddrPort("127.0.0.2:7470")
	if answers := h.exchangePacket(packet); len(answers) > 0 {
		t.Errorf("%d answers to a request from another endpoint, expected none", len(answers))
	}
}

func TestDownloadsAreServedInOrderAndWithinTheirLimit(t *testing.T) {
	h := newTestHubWithSites(t, 6+maxDownloadCount)
	var machines []machine
	for index := range maxDownloadCount + 1 {
		h.now, h.source = h.now.Add(time.Second/maxHandshakeRate), netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 1, 0, byte(index)}), 7470)
		machines = append(machines, h.newMachine(uint64(index), mesh.SiteID(6+index), tokenKey))
		h.expectStatus(machines[index], StatusPending)
	}
	for range 2 {
		h.runFor(submitInterval + scanInterval)
		h.commitEdit()
	}
	h.runFor(time.Second)
	last, lastSource := machines[maxDownloadCount], h.source
	h.expectStatus(last, StatusPending)
	h.source = netip.MustParseAddrPort("127.1.0.0:7470")
	h.expectStatus(machines[0], StatusEnrolled)
	h.exchangePacket(machines[0].SealRequest(Request{}))
	h.runFor(scanInterval)
	h.source = lastSource
	h.expectStatus(last, StatusEnrolled)
}

func TestDownloadEndsWhenItIsTooSlowOrItsSiteIsRevoked(t *testing.T) {
	h := newTestHub(t)
	machines := h.openSessions(2)
	duplicate := h.newMachine(9, 6, tokenKey)
	h.expectStatus(duplicate, StatusPending)
	h.runFor(scanInterval)
	h.commitEdit()
	next, err := h.active.ApplyUnverified(&config.Edit{Operations: configtest.ParseOperations(t, "delete site site-7")})
	h.checkNoError(err)
	h.runFor(time.Second)
	h.expectStatus(machines[1], StatusEnrolled)
	h.active = next
	h.runFor(scanInterval)
	h.expectStatus(machines[1], StatusRefused)
	for h.sessions[0].deadline.Sub(h.now) > time.Second {
		h.expectStatus(machines[0], StatusEnrolled)
		h.expectStatus(duplicate, StatusPending)
		h.runFor(time.Second)
	}
	h.runFor(2 * time.Second)
	h.expectStatus(machines[0], StatusBlocked)
	h.expectStatus(duplicate, StatusEnrolled)
}

func TestRefusedEditIsSplitUntilItsCauseIsAlone(t *testing.T) {
	h := newTestHub(t)
	machines := h.openSessions(4)
	var sizes []int
	for range 5 {
		h.runFor(submitInterval + scanInterval)
		edit := h.submitted[len(h.submitted)-1]
		sizes = append(sizes, len(edit.Operations))
		if slices.ContainsFunc(edit.Operations, func(operation config.Operation) bool { return operation.Name == "site-7" }) {
			h.onResult(h.now, replication.EditResult{Outcome: replication.OutcomeRefused, Reason: "hazard"})
		} else {
			h.commitEdit()
		}
		for _, m := range machines {
			h.exchangePacket(m.SealRequest(Request{Chunks: []uint32{0}}))
		}
	}
	h.runFor(refusalDelay)
	for index, expected := range []Status{StatusEnrolled, StatusRefused, StatusEnrolled, StatusEnrolled} {
		h.expectStatus(machines[index], expected)
	}
	if expected := []int{4, 2, 1, 1, 2}; !slices.Equal(sizes, expected) {
		t.Errorf("the edits have %v enrollments, expected %v", sizes, expected)
	}
}

func TestEnrollmentThatAnotherHubCommittedIsNotRefused(t *testing.T) {
	for _, delay := range []time.Duration{0, refusalDelay + scanInterval} {
		h := newTestHub(t)
		m := h.openSessions(1)[0]
		h.runFor(scanInterval)
		h.onResult(h.now, replication.EditResult{Outcome: replication.OutcomeRefused, Reason: config.ErrTokenUsed.Error()})
		if h.runFor(delay); delay > 0 {
			h.expectStatus(m, StatusBlocked)
			continue
		}
		h.onResult = func(mesh.Time, replication.EditResult) {}
		h.commitEdit()
		h.runFor(time.Second)
		h.expectStatus(m, StatusEnrolled)
	}
}

func TestInvalidEnrollmentsGetNoSessionAndNoLargerAnswer(t *testing.T) {
	h := newTestHub(t)
	expired := h.newMachine(1, 6, tokenKey)
	h.now = h.now.Add(tokenLifetime)
	forged, cancelled := h.newMachine(2, 6, configtest.SiteKey(1001)), h.newMachine(3, 7, tokenKey)
	next, err := h.active.ApplyUnverified(&config.Edit{Operations: configtest.ParseOperations(t, "cancel tokens site-7")})
	h.checkNoError(err)
	h.active = next
	h.expectStatus(expired, StatusExpired)
	for _, m := range []machine{forged, cancelled} {
		h.expectStatus(m, StatusRefused)
	}
	if h.runFor(time.Second); len(h.sessions) > 0 || len(h.submitted) > 0 {
		t.Errorf("%d sessions and %d edits, expected neither", len(h.sessions), len(h.submitted))
	}

	packet, _ := parseTaggedPacket(forged.handshake)
	channel, _, err := acceptChannel(packet, h.active.MeshID, configtest.SiteKey(1))
	h.checkNoError(err)
	longest, err := channel.completeHandshake(newResponse(StatusRefused, string(make([]byte, 2*maxReasonLength))))
	if err != nil || len(longest) > minHandshakeSize {
		t.Errorf("the longest answer has %d bytes (error %v), expected at most the %d of a handshake", len(longest), err, minHandshakeSize)
	}
}

func TestFloodOfAStrangerOrOfOneSourceDelaysNoOtherMachine(t *testing.T) {
	h := newTestHub(t)
	replayed, answerCount := h.newMachine(1, 6, tokenKey).handshake, 0
	for range 10 * maxHandshakeBurst {
		answerCount += len(h.exchangePacket(replayed))
	}
	if expected := maxHandshakeBurst / sourceShare; answerCount != expected {
		t.Errorf("%d answers to one source, expected %d", answerCount, expected)
	}
	for index := range replayed {
		h.source = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 1, byte(index >> 8), byte(index)}), 7470)
		damaged := slices.Clone(replayed)
		damaged[index] ^= 1
		if len(h.exchangePacket(damaged))+len(h.exchangePacket(replayed[:index])) > 0 {
			t.Fatalf("a handshake that is damaged or ends at offset %d got an answer", index)
		}
	}
	h.now = h.now.Add(time.Second / (maxHandshakeRate / sourceShare)) // the next source may share the limiter of the first
	h.expectStatus(h.newMachine(2, 7, tokenKey), StatusPending)
}

func TestReplayedHandshakesFromManySourcesStayWithinTheLimits(t *testing.T) {
	h, answerCount := newTestHub(t), 0
	replayed := h.newMachine(1, 6, tokenKey).handshake
	for index := range 250 {
		h.source = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 1, 0, byte(index)}), 7470)
		answerCount += len(h.exchangePacket(replayed))
	}
	if h.runFor(time.Second); answerCount != maxHandshakeBurst || len(h.sessions) != maxSessionsPerSite || len(h.submitted[0].Operations) != 1 {
		t.Errorf("%d answers and %d sessions, expected the limit of each, and an edit with one enrollment", answerCount, len(h.sessions))
	}
	if h.runFor(sessionIdleTimeout); len(h.sessions) > 0 {
		t.Errorf("%d sessions after the idle timeout, expected none", len(h.sessions))
	}
}

// FuzzHandlePacket sends data beside an established session: as it is, with a valid tag, and as the plaintext of a handshake and of a request.
func FuzzHandlePacket(f *testing.F) {
	other := newTestHub(f)
	forged := other.newMachine(2, 7, configtest.SiteKey(1001))
	request := other.openSessions(1)[0].SealRequest(Request{Chunks: []uint32{1}})
	f.Add(request[:len(request)-tagSize])
	f.Add(forged.handshake[:len(forged.handshake)-tagSize])
	f.Add(encodeMessage(Request{Chunks: []uint32{0, math.MaxUint32}}))
	enrollment := other.sessions[0].enrollment.Encode()
	f.Add(append(binary.BigEndian.AppendUint16(nil, uint16(len(enrollment))), enrollment...))
	f.Fuzz(func(t *testing.T, data []byte) {
		h := newTestHub(t)
		m, hubKey := h.openSessions(1)[0], configtest.SiteKey(1).Public()
		stranger, err := newChannel(3, h.active.MeshID, configtest.SiteKey(3000), hubKey.Exchange[:])
		h.checkNoError(err)
		body, _, _, _ := stranger.handshake.WriteMessage(nil, append(slices.Clone(data), make([]byte, max(handshakePayloadSize-len(data), 0))...))
		for _, packet := range [][]byte{
			data, m.tagKey.appendTag(slices.Clone(data)), m.tagKey.appendTag(wire.EnrollmentPacket{SessionID: 3, Body: body}.Encode()),
		} {
			if answers := h.exchangePacket(packet); len(slices.Concat(answers...)) > len(packet) {
				t.Errorf("%d bytes answer a packet of %d, expected no more", len(slices.Concat(answers...)), len(packet))
			}
		}
		h.runFor(scanInterval)
		if _, err := m.OpenResponse(data); err == nil || len(h.sessions) != 1 || len(h.submitted[0].Operations) != 1 {
			t.Fatalf("error %v at the machine and %d sessions, expected an error, and only the established session", err, len(h.sessions))
		}
		h.expectStatus(m, StatusPending)
		h.sessions[0].stage, h.sessions[0].download = stageDownloading, make([]byte, 2*ChunkSize+1)
		if answers := h.exchangePacket(m.tagKey.appendTag(m.sealMessage(data))); len(answers) > MaxRequestedChunks {
			t.Errorf("%d answers to a request, expected at most %d", len(answers), MaxRequestedChunks)
		}
	})
}
