package enrollment

import (
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// Only the holder of a valid token can open a session.
	maxSessionCount    = 1024
	maxSessionsPerSite = 4
	sessionIdleTimeout = 5 * time.Second
	// maxSessionAge keeps a session's counter far from wrapping.
	maxSessionAge = time.Hour
	// scanInterval bounds how often a hub, which wakes thousands of times a second, visits its sessions.
	scanInterval = 20 * time.Millisecond

	maxReasonLength = 512
)

// Plane is the part of replication.Plane that a Server uses.
type Plane interface {
	Config() *config.Config
	RetryEdit(now mesh.Time, edit *config.Edit, onResult func(now mesh.Time, result replication.EditResult))
	GetSnapshotEncoder() func() []byte
}

// Options configures a Server.
type Options struct {
	Site     mesh.SiteID
	Key      config.PrivateKey
	Plane    Plane
	Sender   mesh.DatagramSender
	Executor mesh.Executor
	Logger   *slog.Logger
	// ReadWallClock decides whether a token has expired. If it is nil, the Server answers nothing.
	ReadWallClock func() time.Time
}

// Server is a hub's end of all enrollments. It does no I/O. Only AdmitPacket is safe for concurrent use.
type Server struct {
	admission
	options        Options
	sessions       []*session // oldest first
	nextScanTime   mesh.Time
	nextSubmitTime mesh.Time // mesh.Never during a submission
	snapshot       snapshotCache
	chunkLimiters  [mesh.MaxUplinks]*rate.Limiter
}

// stage is the progress of a session, in order.
type stage uint8

const (
	stageQueued    stage = iota // waits for its submission
	stageSubmitted              // waits for the outcome of an edit
	stageAnswered               // waits for the version of an outcome
	stageEnrolled               // waits for its download
	stageDownloading
	stageFailed
)

// sessionKey binds a session to the endpoint that has received the answer to its handshake.
type sessionKey struct {
	id     uint64
	uplink mesh.UplinkIndex
	remote netip.AddrPort
}

// session is the enrollment of one machine.
type session struct {
	sessionKey
	channel           *Channel
	enrollment        *config.Enrollment
	handshakeResponse []byte
	startTime         mesh.Time
	requestTime       mesh.Time

	stage          stage
	response       Response // until stageDownloading
	checkedVersion uint64
	maxBatchSize   int
	// A session that is still in stageAnswered or stageDownloading at deadline fails with lateResponse.
	deadline     mesh.Time
	lateResponse Response
	download     []byte // in stageDownloading
}

// NewServer returns a Server without sessions.
func NewServer(options Options) *Server {
	return &Server{options: options, admission: newAdmission(options.Plane.Config().MeshID, options.Key)}
}

// HandlePacket processes a datagram that AdmitPacket has admitted. It answers none that lacks an enrollment or a session.
func (s *Server) HandlePacket(now mesh.Time, datagram mesh.Datagram) {
	packet, ok := parseTaggedPacket(datagram.Payload)
	if !ok || s.options.ReadWallClock == nil || !s.options.Plane.Config().IsHub(s.options.Site) {
		return
	}
	key := sessionKey{packet.SessionID, datagram.Uplink, datagram.Remote}
	var err error
	switch index := slices.IndexFunc(s.sessions, func(e *session) bool { return e.sessionKey == key }); {
	case index < 0 && packet.Counter == 0:
		err = s.openSession(now, key, packet)
	case index < 0:
	case packet.Counter == 0:
		s.sendPacket(s.sessions[index], s.sessions[index].handshakeResponse)
	default:
		err = s.answerRequest(now, s.sessions[index], packet)
	}
	if err != nil {
		s.options.Logger.Debug("enrollment packet dropped", "source", datagram.Remote, "error", err)
	}
}

// Advance submits the enrollments that wait, and gives a version to those that have committed. It needs no wake-up before the next tick.
func (s *Server) Advance(now mesh.Time) {
	if len(s.sessions) == 0 || !s.options.Plane.Config().IsHub(s.options.Site) { // an edit may have revoked this site
		s.sessions = nil
		s.snapshot.version, s.snapshot.download = nil, nil
		return
	}
	if now < s.nextScanTime {
		return
	}
	s.nextScanTime = now.Add(scanInterval)
	s.sessions = slices.DeleteFunc(s.sessions, func(e *session) bool {
		return now.Sub(e.requestTime) >= sessionIdleTimeout || now.Sub(e.startTime) >= maxSessionAge
	})
	for _, e := range s.sessions {
		s.checkSession(now, e)
	}
	s.submitBatch(now)
	s.startDownloads(now)
}

func (s *Server) sendPacket(e *session, packet []byte) {
	s.options.Sender.SendDatagram(mesh.Datagram{Uplink: e.uplink, Remote: e.remote, Payload: packet})
}

func newResponse(status Status, reason string) Response {
	return Response{Status: status, Reason: strings.ToValidUTF8(reason[:min(len(reason), maxReasonLength)], "")}
}

func (e *session) fail(response Response) {
	e.stage, e.response, e.download = stageFailed, response, nil
}

func (s *Server) openSession(now mesh.Time, key sessionKey, packet wire.EnrollmentPacket) error {
	active := s.options.Plane.Config()
	channel, enrollment, err := acceptChannel(packet, active.MeshID, s.options.Key)
	if err != nil {
		return err
	}
	opened := &session{
		sessionKey: key, channel: channel, enrollment: enrollment, startTime: now, requestTime: now, maxBatchSize: config.MaxEnrollmentsPerEdit,
	}
	switch err := active.VerifyEnrollment(enrollment); {
	case active.Version < enrollment.Grant.Version:
		opened.fail(newResponse(StatusBlocked, "it has not yet received the version from which the token was issued"))
	case err != nil:
		// The sender has proven nothing, so it does not learn which operators exist.
		opened.fail(newResponse(StatusRefused, "no current operator has signed the token; 'pathmesh site token' issues a new one"))
	case len(s.sessions) >= maxSessionCount:
		opened.fail(newResponse(StatusBlocked, fmt.Sprintf("%d enrollments are already in progress", maxSessionCount)))
	default:
		s.checkSession(now, opened)
	}
	if opened.handshakeResponse, err = channel.completeHandshake(opened.response); err != nil {
		return err
	}
	if opened.stage != stageFailed {
		s.addSession(opened)
	}
	s.sendPacket(opened, opened.handshakeResponse)
	return nil
}

// addSession evicts the oldest session of the same site if necessary, and one that has sent no request first: it may be a replay.
func (s *Server) addSession(added *session) {
	var siblings []*session
	for _, e := range s.sessions {
		if e.enrollment.Grant.Site == added.enrollment.Grant.Site {
			siblings = append(siblings, e)
		}
	}
	if len(siblings) >= maxSessionsPerSite {
		s.removeSession(siblings[max(0, slices.IndexFunc(siblings, func(e *session) bool { return e.channel.maxCounter == 0 }))])
	}
	s.sessions = append(s.sessions, added)
}

func (s *Server) removeSession(removed *session) {
	s.sessions = slices.DeleteFunc(s.sessions, func(e *session) bool { return e == removed })
}

func (s *Server) answerRequest(now mesh.Time, e *session, packet wire.EnrollmentPacket) error {
	request, err := e.channel.openRequest(packet)
	if err != nil {
		return err
	}
	waitTime := now.Sub(e.requestTime)
	e.requestTime = now
	switch {
	case len(request.Chunks) > MaxRequestedChunks:
		return fmt.Errorf("%d chunks are requested, expected at most %d", len(request.Chunks), MaxRequestedChunks)
	case len(request.Chunks) == 0:
		s.removeSession(e)
	case e.stage == stageDownloading && s.admitChunks(now, e.uplink, len(request.Chunks)):
		s.sendChunks(e, request.Chunks)
	default:
		if e.stage == stageDownloading {
			e.deadline = e.deadline.Add(waitTime) // the hub's own limit must not end a download
		}
		s.sendPacket(e, e.channel.sealMessage(encodeMessage(e.response)))
	}
	return nil
}
