package enrollclient

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/enrollment"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/gossip"
)

const (
	// A request is repeated after retryInterval plus a random part of it, so that machines that start together spread out.
	retryInterval = 300 * time.Millisecond
	// contactTimeout is the silence after which the next contact is tried.
	contactTimeout = 3 * time.Second
	maxChunkCount  = enrollment.MaxDownloadSize / enrollment.ChunkSize
)

// expiryError is one hub's opinion that the token has expired.
type expiryError struct{ error }

// Socket is a datagram socket that is connected to one hub at a time.
type Socket interface {
	// Connect replaces the uplink of the site and the remote endpoint.
	Connect(local Uplink, remote netip.AddrPort) error
	Send(packet []byte) error
}

// Machine is the state of one enrollment. It tries the token's hubs in turn until it has a version or is refused.
// It does no I/O and reads no clock. Its driver passes it the socket's packets, and calls Advance after those and at NextDeadline.
type Machine struct {
	options Options
	socket  Socket
	random  *rand.Rand
	request *config.Enrollment

	contacts         []contact
	attemptIndex     int      // counts on beyond the last contact
	firstExpiryIndex int      // the first attempt that found the token expired, or -1
	attempt          *attempt // nil between attempts
	sendTime         mesh.Time

	version *config.Config
	err     error
}

// attempt is one session with one hub.
type attempt struct {
	channel      *enrollment.Channel
	handshake    []byte
	responseTime mesh.Time
	chunks       [][]byte // nil until the first arrives; an element is nil until it does
	// lastRequested is the chunk that the hub sends last for the latest request.
	lastRequested uint32
}

// NewMachine returns a Machine that sends its first packet in the first Advance. It does not use options.Dial.
func NewMachine(options Options, socket Socket, random *rand.Rand) *Machine {
	return &Machine{
		options: options, socket: socket, random: random, contacts: options.Token.listContacts(random), firstExpiryIndex: -1,
		request: options.Token.Grant.SignEnrollment(options.Token.Key, options.Key.Public()),
	}
}

// GetResult returns a version that has the machine's key and that three replicas have signed, or a final error. Both are nil until then.
func (m *Machine) GetResult() (*config.Config, error) { return m.version, m.err }

// NextDeadline returns the latest time at which Advance must be called.
func (m *Machine) NextDeadline() mesh.Time { return m.sendTime }

// Advance sends the packet that is due.
func (m *Machine) Advance(now mesh.Time) {
	if now >= m.sendTime {
		m.failAttempt(now, m.sendRequest(now))
	}
}

// Receive processes a packet from the connected hub. It does not retain packet.
func (m *Machine) Receive(now mesh.Time, packet []byte) {
	a := m.attempt
	if a == nil {
		return
	}
	wasOpen := a.channel.IsOpen()
	response, err := a.channel.OpenResponse(packet)
	if err != nil {
		return
	}
	a.responseTime = now
	if !wasOpen {
		m.sendTime = now
	}
	m.failAttempt(now, m.handleResponse(now, response))
}

// HandleError ends the current attempt, if there is one, for an error of the socket.
func (m *Machine) HandleError(now mesh.Time, err error) {
	if m.attempt != nil {
		m.failAttempt(now, err)
	}
}

// failAttempt does nothing for a nil error.
func (m *Machine) failAttempt(now mesh.Time, err error) {
	if err == nil {
		return
	}
	m.attempt, m.sendTime = nil, now.Add(retryInterval)
	switch _, isExpired := errors.AsType[expiryError](err); {
	case isExpired && m.isExpiryFinal():
		m.err, m.sendTime = fmt.Errorf("%w: %w", ErrRefused, err), mesh.Never
	case isExpired:
		m.sendTime = now
	case errors.Is(err, ErrRefused) || errors.Is(err, ErrPortInUse):
		m.err, m.sendTime = err, mesh.Never
	default:
		m.reportWait(err.Error())
	}
	m.attemptIndex++
}

// isExpiryFinal allows for one hub's wrong clock: a second hub must agree, or every other contact must have been tried.
func (m *Machine) isExpiryFinal() bool {
	if m.firstExpiryIndex < 0 {
		m.firstExpiryIndex = m.attemptIndex
	}
	return m.getContact(m.attemptIndex).hub != m.getContact(m.firstExpiryIndex).hub || m.attemptIndex-m.firstExpiryIndex >= len(m.contacts)
}

func (m *Machine) getContact(attemptIndex int) contact {
	return m.contacts[attemptIndex%len(m.contacts)]
}

func (m *Machine) reportWait(reason string) {
	m.options.OnWait(fmt.Sprintf("%v: %s", m.getContact(m.attemptIndex), reason))
}

func (m *Machine) sendRequest(now mesh.Time) error {
	if m.attempt == nil {
		if err := m.startAttempt(now); err != nil {
			return err
		}
	}
	a := m.attempt
	if now.Sub(a.responseTime) >= contactTimeout {
		return errors.New("no answer")
	}
	m.sendTime = now.Add(retryInterval + time.Duration(m.random.Int64N(int64(retryInterval))))
	if !a.channel.IsOpen() {
		return m.socket.Send(a.handshake)
	}
	missing := a.listMissingChunks()
	a.lastRequested = slices.Max(missing)
	return m.socket.Send(a.channel.SealRequest(enrollment.Request{Chunks: missing}))
}

func (m *Machine) startAttempt(now mesh.Time) (err error) {
	next := m.getContact(m.attemptIndex)
	if err := m.socket.Connect(next.local, next.remote.Endpoint); err != nil {
		return err
	}
	m.attempt = &attempt{responseTime: now}
	hubKey := config.PublicKey{Exchange: next.hub.ExchangeKey}
	m.attempt.channel, m.attempt.handshake, err = enrollment.OpenChannel(m.random.Uint64(), m.request, m.options.Key, hubKey)
	return err
}

// listMissingChunks returns as many as one request may ask for.
func (a *attempt) listMissingChunks() (indexes []uint32) {
	for index := 0; len(indexes) < enrollment.MaxRequestedChunks && (a.chunks == nil || index < len(a.chunks)); index++ {
		if a.chunks == nil || a.chunks[index] == nil {
			indexes = append(indexes, uint32(index))
		}
	}
	return indexes
}

func (m *Machine) handleResponse(now mesh.Time, response enrollment.Response) error {
	switch response.Status {
	case enrollment.StatusPending:
		if response.Reason != "" {
			m.reportWait(response.Reason)
		}
		return nil
	case enrollment.StatusRefused:
		return fmt.Errorf("%w: %s", ErrRefused, response.Reason)
	case enrollment.StatusExpired:
		return expiryError{errors.New(response.Reason)}
	case enrollment.StatusEnrolled:
		return m.addChunk(now, response)
	default:
		return errors.New(response.Reason)
	}
}

func (m *Machine) addChunk(now mesh.Time, response enrollment.Response) (err error) {
	a := m.attempt
	if a.chunks == nil && response.ChunkCount <= maxChunkCount {
		a.chunks = make([][]byte, response.ChunkCount)
	}
	if response.ChunkIndex >= uint32(len(a.chunks)) {
		return fmt.Errorf("chunk %d of %d, expected at most %d chunks", response.ChunkIndex, response.ChunkCount, maxChunkCount)
	}
	a.chunks[response.ChunkIndex] = response.Chunk
	if response.ChunkIndex == a.lastRequested {
		m.sendTime = now
	}
	if len(a.listMissingChunks()) > 0 {
		return nil
	}
	_ = m.socket.Send(a.channel.SealRequest(enrollment.Request{})) // If it is lost, the hub's session times out.
	m.attempt, m.sendTime = nil, mesh.Never
	m.version, err = m.verifyVersion(bytes.Join(a.chunks, nil))
	return err
}

// verifyVersion trusts the replicas' keys in the token, and not the hub.
func (m *Machine) verifyVersion(download []byte) (*config.Config, error) {
	grant := m.options.Token.Grant
	trusted := gossip.TrustAnchor{MeshID: grant.MeshID, Version: grant.Version, Keys: m.options.Token.ReplicaKeys}
	update, err := enrollment.DecompressDownload(download)
	if err != nil {
		return nil, fmt.Errorf("its configuration is damaged: %w", err)
	}
	version, err := trusted.VerifySnapshot(update)
	if err != nil {
		return nil, fmt.Errorf("its configuration is not authentic: %w", err)
	}
	if site := version.SiteByName(grant.Site); site == nil || site.PublicKey != m.options.Key.Public() {
		return nil, fmt.Errorf("its version %d lacks the new key of site %q", version.Version, grant.Site)
	}
	return version, nil
}
