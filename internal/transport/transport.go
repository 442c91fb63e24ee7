// Package transport carries authenticated, encrypted messages between gateways.
package transport

import (
	"math/rand/v2"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// MaxMessageSize is the maximum length of a message passed to Send or SendToSite.
	MaxMessageSize = 1176
	// MaxReliableMessageSize is the maximum length of a message passed to SendReliable.
	MaxReliableMessageSize = 64 << 20
)

// Handler receives a Transport's events. Its methods may call the Transport's send methods.
type Handler interface {
	// HandleMessage delivers a non-empty authenticated message, which is valid only during the call.
	HandleMessage(now, arrivalTime mesh.Time, path mesh.Path, message []byte)
	// HandlePeerReady reports that a Send to site that failed or was filtered may now succeed.
	HandlePeerReady(now mesh.Time, site mesh.SiteID)
	// HandlePeerRestart reports that the boot nonce of site changed.
	HandlePeerRestart(now mesh.Time, site mesh.SiteID)
}

// Router supplies measured paths.
type Router interface {
	// SelectControlPath returns a live path to site, a different one for each attempt where possible.
	SelectControlPath(now mesh.Time, site mesh.SiteID, attempt int) (path mesh.Path, roundTrip time.Duration, ok bool)
}

// Options configures a Transport. Every field is required.
type Options struct {
	Site    mesh.SiteID
	Key     config.PrivateKey
	Config  *config.Config
	Random  *rand.ChaCha8
	Sender  mesh.DatagramSender
	Handler Handler
	Router  Router
}

// Transport is the transport layer of one gateway. It is not safe for concurrent use.
type Transport struct{}

// New returns a Transport.
func New(now mesh.Time, options Options) (*Transport, error) { return &Transport{}, nil }

// Receive processes one datagram.
func (t *Transport) Receive(now mesh.Time, datagram mesh.Datagram) {}

// Send transmits message once on path.
func (t *Transport) Send(now mesh.Time, path mesh.Path, urgency mesh.Urgency, message []byte) bool {
	return false
}

// SendToSite transmits message once on the best known route to site.
func (t *Transport) SendToSite(now mesh.Time, site mesh.SiteID, urgency mesh.Urgency, message []byte) {}

// SendReliable delivers message to site. message must not be modified afterwards.
func (t *Transport) SendReliable(now mesh.Time, site mesh.SiteID, message []byte) {}

// SetConfig activates next.
func (t *Transport) SetConfig(now mesh.Time, next *config.Config) {}

// Advance runs the timers that are due.
func (t *Transport) Advance(now mesh.Time) {}

// NextDeadline returns the time of the next timer that cannot wait for a tick.
func (t *Transport) NextDeadline() mesh.Time { return mesh.Never }
