package announce

import (
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

// idleExecutor runs no job.
type idleExecutor struct{}

func (idleExecutor) Submit(func() error, func(mesh.Time, error)) {}

// newBranchSpeaker returns the speaker of site 7 of 20, and the first announcement of site 6.
func newBranchSpeaker(t *testing.T) (*Speaker, record) {
	active := configtest.ApplyText(t, configtest.NewWithAddressSpace(t, 20), "update site site-6 permitted_prefixes=100.0.0.0/8")
	signed := record{origin: rib.Origin{Site: 6}, sequence: 1, form: formFull, routes: newTestSet("100.1.0.0/16")}
	copy(signed.signature[:], ed25519.Sign(configtest.SiteKey(6).SigningKey(), encodeStatement(active.MeshID, signed.origin, 1, signed.routes)))
	return New(1, Options{
		Site: 7, Config: active, RIB: rib.NewForSite(active, 0), Network: &answerNetwork{levelNetwork: levelNetwork{level: config.LevelRoutes}},
		Random: rand.New(rand.NewPCG(1, 1)), Storage: store.NewMemory(), Executor: idleExecutor{},
	}), signed
}

func TestUpdateThatOutlastsItsLinkApplies(t *testing.T) {
	s, signed := newBranchSpeaker(t)
	s.HandleMessage(1, 2, (&message{messageType: messageUpdate, serial: 1, records: []record{signed}}).encode())
	if routes := s.database.getRoutes(signed.origin); routes != signed.routes || len(s.links) != 0 {
		t.Errorf("routes %x and %d links, expected %x and none", routes, len(s.links), signed.routes)
	}
}

// The relay answers the hello, but gets none of the requests that its summaries cause.
func TestBranchWithUnservedRequestsLinksToItsRegion(t *testing.T) {
	s, signed := newBranchSpeaker(t)
	now, relay := mesh.Time(1), s.config.HomeRelays(7)[0]
	runFor := func(duration time.Duration) {
		for endTime := now.Add(duration); now < endTime; now = now.Add(50 * time.Millisecond) {
			s.Advance(now)
		}
	}
	runFor(time.Millisecond)
	s.HandleMessage(now, relay, (&message{
		messageType: messageHello, serial: 1, epoch: 1, echoedEpoch: s.linkBySite[relay].localEpoch, isReply: true,
	}).encode())
	summary := record{origin: signed.origin, sequence: signed.sequence, form: formSummary}
	s.HandleMessage(now, relay, (&message{messageType: messageUpdate, serial: 2, records: []record{summary}}).encode())

	runFor(3 * time.Second)
	if held := s.topology.heldSites; len(held) != 2 || s.config.Site(held[1]).Region != s.config.Site(7).Region {
		t.Fatalf("links to the sites %v, expected the relay and a site of the same region", held)
	}
	s.HandleMessage(now, relay, (&message{messageType: messageUpdate, serial: 3, records: []record{signed}}).encode())
	if runFor(time.Second); !slices.Equal(s.topology.heldSites, []mesh.SiteID{relay}) {
		t.Errorf("links to the sites %v after the update, expected only the relay", s.topology.heldSites)
	}
}
