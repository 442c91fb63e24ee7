package enrollclient

import (
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/enrollment"
	"pathmesh.example/pathmesh/internal/mesh"
)

// lateHub is a connection to a hub whose clock is past the token's expiry.
type lateHub struct {
	net.Conn
	enrollment.Plane
	active *config.Config
	server *enrollment.Server
	answer []byte
}

func (h *lateHub) Config() *config.Config              { return h.active }
func (h *lateHub) SendDatagram(datagram mesh.Datagram) { h.answer = datagram.Payload }
func (*lateHub) SetReadDeadline(time.Time) error       { return nil }
func (*lateHub) Close() error                          { return nil }

func (h *lateHub) Write(packet []byte) (int, error) {
	h.server.HandlePacket(1, mesh.Datagram{Payload: packet})
	return len(packet), nil
}

func (h *lateHub) Read(buffer []byte) (int, error) {
	if h.answer == nil {
		return 0, os.ErrDeadlineExceeded
	}
	return copy(buffer, h.answer), nil
}

func TestExpiryIsFinalOnlyOnceASecondHubAgrees(t *testing.T) {
	genesis := configtest.New(t, 6)
	token, askedHubs := issueTestToken(t, genesis), map[mesh.SiteID]bool{}
	_, err := Enroll(t.Context(), Options{
		Token: token, Key: configtest.SiteKey(99), OnWait: func(string) {},
		Dial: func(_ Uplink, remote netip.AddrPort) (net.Conn, error) {
			hub := &lateHub{active: genesis}
			for site := range genesis.Sites() {
				for _, uplink := range site.Uplinks {
					if uplink.Endpoint == remote {
						askedHubs[site.ID] = true
						hub.server = enrollment.NewServer(enrollment.Options{
							Site: site.ID, Key: configtest.SiteKey(site.ID), Plane: hub, Sender: hub, Logger: slog.New(slog.DiscardHandler),
							ReadWallClock: func() time.Time { return token.Grant.Expiry },
						})
					}
				}
			}
			return hub, nil
		},
	})
	if !errors.Is(err, ErrRefused) || len(askedHubs) != 2 {
		t.Errorf("error %v after asking %d hubs, expected a refusal after two", err, len(askedHubs))
	}
}
