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
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// Anyone can send packets, so these rates, per second, bound the share of the core that enrollment takes to a few percent.
	maxHandshakeRate, maxHandshakeBurst = 50, 25
	maxRequestRate, maxRequestBurst     = 2000, 500

	// Only a token's holder can open a session.
	maxSessionCount    = 1024
	maxSessionsPerSite = 4
	sessionIdleTimeout = 10 * time.Second
	// maxSessionAge keeps a session's counter far from wrapping.
	maxSessionAge = time.Hour

	// Chunks take at most this share of an uplink's capacity, and at most maxChunkRate.
	chunkCapacityShare = 0.1
	maxChunkRate       = 40 * units.Mbit
	maxChunkBurst      = 4 * MaxRequestedChunks

	maxReasonLength = 512
)

// Options configures a Server.
type Options struct {
	Site     mesh.SiteID
	Key      config.PrivateKey
	Plane    Plane
	Sender   mesh.DatagramSender
	Executor mesh.Executor
	Logger   *slog.Logger
}

// Server is a hub's end of all enrollments. It does no I/O. Only AdmitPacket is safe for concurrent use.
type Server struct {
	options                          Options
	handshakeLimiter, requestLimiter *rate.Limiter
	chunkLimiters                    [mesh.MaxUplinks]*rate.Limiter
	sessions                         []*session // oldest first
	submissionCount                  int        // in progress
	snapshot                         snapshotCache
}

// session is the enrollment of one machine.
type session struct {
	channel           *Channel
	edit              *config.Edit
	site              string
	siteKey           config.PublicKey
	uplink            mesh.UplinkIndex
	remote            netip.AddrPort
	handshakeResponse []byte
	startTime         mesh.Time
	requestTime       mesh.Time

	isSubmitted bool
	commitTime  mesh.Time // 0 until the edit is acknowledged
	response    Response  // until update is set
	update      []byte    // a version that has siteKey
}

// NewServer returns a Server without sessions.
func NewServer(options Options) *Server {
	return &Server{
		options:          options,
		handshakeLimiter: rate.NewLimiter(maxHandshakeRate, maxHandshakeBurst), requestLimiter: rate.NewLimiter(maxRequestRate, maxRequestBurst),
	}
}

func convertTime(now mesh.Time) time.Time { return time.Unix(0, int64(now)) }

// AdmitPacket reports whether the rate limits allow passing data to HandlePacket.
func (s *Server) AdmitPacket(now mesh.Time, data []byte) bool {
	packet, ok := wire.ParseEnrollmentPacket(data)
	if packet.Counter == 0 {
		return ok && s.handshakeLimiter.AllowN(convertTime(now), 1)
	}
	return ok && s.requestLimiter.AllowN(convertTime(now), 1)
}

// HandlePacket processes a wire.EnrollmentPacket. It answers none that lacks an enrollment or a session.
func (s *Server) HandlePacket(now mesh.Time, datagram mesh.Datagram) {
	packet, ok := wire.ParseEnrollmentPacket(datagram.Payload)
	if !ok || !s.options.Plane.Config().IsHub(s.options.Site) {
		return
	}
	index := slices.IndexFunc(s.sessions, func(e *session) bool {
		return e.channel.sessionID == packet.SessionID && e.uplink == datagram.Uplink && e.remote == datagram.Remote
	})
	var err error
	switch {
	case index < 0 && packet.Counter == 0:
		err = s.openSession(now, datagram, packet)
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

func (s *Server) sendPacket(e *session, packet []byte) {
	s.options.Sender.SendDatagram(mesh.Datagram{Uplink: e.uplink, Remote: e.remote, Payload: packet})
}

func newResponse(status Status, reason string) Response {
	return Response{Status: status, Reason: strings.ToValidUTF8(reason[:min(len(reason), maxReasonLength)], "")}
}

func (s *Server) openSession(now mesh.Time, datagram mesh.Datagram, packet wire.EnrollmentPacket) error {
	active := s.options.Plane.Config()
	channel, edit, err := acceptChannel(packet, active.MeshID, s.options.Key)
	if err != nil {
		return err
	}
	grant, siteKey := edit.GetEnrollment()
	opened := &session{
		channel: channel, edit: edit, site: grant.Site, siteKey: siteKey,
		uplink: datagram.Uplink, remote: datagram.Remote, startTime: now, requestTime: now,
	}
	switch err := active.VerifyEdit(edit); {
	case len(s.sessions) >= maxSessionCount:
		opened.response = newResponse(StatusBlocked, fmt.Sprintf("%d enrollments are already in progress", maxSessionCount))
	case opened.isEnrolledIn(active):
		opened.isSubmitted, opened.commitTime = true, now
	case active.Version < grant.Version:
		opened.response = newResponse(StatusBlocked, fmt.Sprintf("it runs version %d, and the token is from version %d", active.Version, grant.Version))
	case err != nil:
		opened.response = newResponse(StatusRefused, err.Error())
	}
	if opened.handshakeResponse, err = channel.completeHandshake(opened.response); err != nil {
		return err
	}
	if opened.response.Status == StatusPending {
		s.addSession(opened)
	}
	s.sendPacket(opened, opened.handshakeResponse)
	return nil
}

// addSession evicts the oldest session of the same site if necessary, and one that has sent no request first: it may be a replay.
func (s *Server) addSession(added *session) {
	siblings := slices.DeleteFunc(slices.Clone(s.sessions), func(e *session) bool { return e.site != added.site })
	if len(siblings) >= maxSessionsPerSite {
		evicted := siblings[max(0, slices.IndexFunc(siblings, func(e *session) bool { return e.channel.maxCounter == 0 }))]
		s.sessions = slices.DeleteFunc(s.sessions, func(e *session) bool { return e == evicted })
	}
	s.sessions = append(s.sessions, added)
}

func (e *session) isEnrolledIn(version *config.Config) bool {
	site := version.SiteByName(e.site)
	return site.IsInstalled() && site.PublicKey == e.siteKey
}

func (s *Server) answerRequest(now mesh.Time, e *session, packet wire.EnrollmentPacket) error {
	request, err := e.channel.openRequest(packet)
	if err != nil {
		return err
	}
	if len(request.Chunks) > MaxRequestedChunks {
		return fmt.Errorf("%d chunks are requested, expected at most %d", len(request.Chunks), MaxRequestedChunks)
	}
	e.requestTime = now
	if e.update == nil || !s.admitChunks(now, e.uplink, len(request.Chunks)) {
		s.sendPacket(e, e.channel.sealMessage(encodeMessage(e.response)))
		return nil
	}
	chunkCount := uint32((len(e.update) + ChunkSize - 1) / ChunkSize)
	for _, index := range request.Chunks {
		if index < chunkCount {
			chunk := e.update[index*ChunkSize : min(int(index+1)*ChunkSize, len(e.update))]
			s.sendPacket(e, e.channel.sealMessage(encodeMessage(Response{Status: StatusEnrolled, ChunkCount: chunkCount, ChunkIndex: index, Chunk: chunk})))
		}
	}
	return nil
}

func (s *Server) admitChunks(now mesh.Time, index mesh.UplinkIndex, count int) bool {
	uplink := s.options.Plane.Config().Site(s.options.Site).Uplink(index)
	if uplink == nil {
		return false
	}
	limit := rate.Limit(min(chunkCapacityShare*float64(uplink.Capacity), float64(maxChunkRate)) / (8 * wire.MaxPacketSize))
	if s.chunkLimiters[index] == nil || s.chunkLimiters[index].Limit() != limit {
		s.chunkLimiters[index] = rate.NewLimiter(limit, maxChunkBurst)
	}
	return s.chunkLimiters[index].AllowN(convertTime(now), count)
}
