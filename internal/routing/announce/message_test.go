package announce

import (
	"crypto/ed25519"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

func newTestSet(prefixes ...string) rib.Set {
	var routes []netip.Prefix
	for _, text := range prefixes {
		routes = append(routes, netip.MustParsePrefix(text))
	}
	return rib.NewSet(routes...)
}

func FuzzParseMessage(f *testing.F) {
	routes := newTestSet("10.1.0.0/16", "fd00::/48")
	for _, m := range []message{
		{messageType: messageHello, serial: 1, epoch: 2, echoedEpoch: 3, digest: 4, hold: holdPermanent, isReply: true, segments: []mesh.SegmentID{0, 300}},
		{messageType: messageNotice, segments: []mesh.SegmentID{1}, sequence: 2, withdrawn: routes},
		{messageType: messageClose, serial: 1},
		{messageType: messageAck, serial: 1, cursor: 2, requests: []request{{rib.Origin{Site: 3, Segment: 300}, 4}}},
		{messageType: messageUpdate, serial: 1, cursor: 2, records: []record{
			{origin: rib.Origin{Site: 1}, sequence: 2}, {origin: rib.Origin{Site: 2}, sequence: 3, form: formFull, routes: routes},
			{origin: rib.Origin{Site: 3}, sequence: 4, form: formDelta, baseSequence: 1, routes: routes},
		}},
	} {
		if parsed, err := parseMessage(m.encode()); err != nil || !reflect.DeepEqual(parsed, m) {
			f.Errorf("parsed %+v with error %v, expected %+v", parsed, err, m)
		}
		f.Add(m.encode())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if m, err := parseMessage(data); err == nil {
			if parsed, err := parseMessage(m.encode()); err != nil || !reflect.DeepEqual(parsed, m) {
				t.Errorf("parsed %+v with error %v, expected %+v", parsed, err, m)
			}
		}
	})
}

func TestOnlyNewerSignedAnnouncementsApply(t *testing.T) {
	active := configtest.ApplyText(t, configtest.NewWithAddressSpace(t, 7), "update site site-6 permitted_prefixes=100.0.0.0/8")
	first, second := newTestSet("100.1.0.0/16"), newTestSet("100.2.0.0/16")
	sign := func(signer mesh.SiteID, sequence uint64, routes rib.Set) record {
		signature := ed25519.Sign(configtest.SiteKey(signer).SigningKey(), encodeStatement(active.MeshID, rib.Origin{Site: 6}, sequence, routes))
		return record{origin: rib.Origin{Site: 6}, sequence: sequence, form: formFull, routes: routes, signature: [ed25519.SignatureSize]byte(signature)}
	}
	modify := func(signed record, change func(*record)) record {
		change(&signed)
		return signed
	}
	toDelta := func(baseSequence uint64, delta rib.Set) func(*record) {
		return func(r *record) { r.form, r.baseSequence, r.routes = formDelta, baseSequence, delta }
	}
	oversized := make([]netip.Prefix, MaxRouteCount+1)
	for index := range oversized {
		oversized[index] = netip.PrefixFrom(netip.AddrFrom4([4]byte{100, byte(index >> 16), byte(index >> 8), byte(index)}), 32)
	}
	for name, testCase := range map[string]struct {
		received       record
		expectedRoutes rib.Set
	}{
		"newer":                  {sign(6, 11, second), second},
		"delta":                  {modify(sign(6, 11, second), toDelta(10, first.Toggle(second))), second},
		"older":                  {sign(6, 9, second), first},
		"equal sequence":         {sign(6, 10, second), first},
		"key of another site":    {sign(7, 11, second), first},
		"altered routes":         {modify(sign(6, 11, first), func(r *record) { r.routes = second }), first},
		"altered sequence":       {modify(sign(6, 9, second), func(r *record) { r.sequence = 11 }), first},
		"altered delta":          {modify(sign(6, 11, second), toDelta(10, second)), first},
		"delta of unknown base":  {modify(sign(6, 11, second), toDelta(8, first.Toggle(second))), first},
		"beyond the route limit": {sign(6, 11, rib.NewSet(oversized...)), first},
	} {
		s := New(1, Options{Site: 7, Config: active, RIB: rib.NewForSite(active, 0), Random: rand.New(rand.NewPCG(1, 1)), Storage: store.NewMemory()})
		s.applyRecord(sign(6, 10, first), 1)
		if s.applyRecord(testCase.received, 1); s.database.getRoutes(rib.Origin{Site: 6}) != testCase.expectedRoutes {
			t.Errorf("%s: routes %x, expected %x", name, s.database.getRoutes(rib.Origin{Site: 6}), testCase.expectedRoutes)
		}
	}
}

// levelNetwork has a live path to every site, all of which state level.
type levelNetwork struct {
	Network
	level     config.FeatureLevel
	sentCount int
}

func (n *levelNetwork) Send(mesh.Time, mesh.Path, mesh.Urgency, []byte) bool {
	n.sentCount++
	return true
}

func (*levelNetwork) SelectControlPath(_ mesh.Time, site mesh.SiteID, _ int) (mesh.Path, time.Duration, bool) {
	return mesh.Path{Site: site}, time.Millisecond, true
}

func (*levelNetwork) ProbePeer(_, _ mesh.Time, _ mesh.SiteID)                        {}
func (*levelNetwork) AppendLivePeers(_ mesh.Time, sites []mesh.SiteID) []mesh.SiteID { return sites }
func (*levelNetwork) CountArrivedFragments(mesh.SiteID) int                          { return 0 }
func (n *levelNetwork) GetMaxFeatureLevel(mesh.SiteID) config.FeatureLevel           { return n.level }

func TestPeersOfEarlierReleaseGetNoMessage(t *testing.T) {
	active := configtest.ApplyText(t, configtest.NewWithAddressSpace(t, 7), "update site site-6 permitted_prefixes=100.0.0.0/8")
	for _, level := range []config.FeatureLevel{config.LevelRoutes - 1, config.LevelRoutes} {
		network := &levelNetwork{level: level}
		s := New(1, Options{
			Site: 7, Config: active, RIB: rib.NewForSite(active, 0), Network: network, Random: rand.New(rand.NewPCG(1, 1)), Storage: store.NewMemory(),
		})
		for now := mesh.Time(1); now < mesh.Time(10*time.Second); now = now.Add(50 * time.Millisecond) {
			s.Advance(now)
		}
		if (network.sentCount > 0) != (level == config.LevelRoutes) {
			t.Errorf("%d messages went to peers of feature level %d", network.sentCount, level)
		}
	}
}

// answerNetwork keeps the last answer.
type answerNetwork struct {
	levelNetwork
	answer []byte
}

func (n *answerNetwork) SendToSite(_ mesh.Time, _ mesh.SiteID, _ mesh.Urgency, data []byte) {
	n.answer = data
}
func (n *answerNetwork) SendReliable(_ mesh.Time, _ mesh.SiteID, data []byte) { n.answer = data }

func TestOneUpdateCostsABoundedNumberOfSignatures(t *testing.T) {
	const siteCount = maxSignedRecordCount + 50
	inventory, update := configtest.NewInventoryWithAddressSpace(siteCount), message{messageType: messageUpdate, serial: 2, cursor: siteCount}
	for index := range inventory.Sites {
		inventory.Sites[index].PermittedPrefixes = []netip.Prefix{netip.MustParsePrefix("100.0.0.0/8")}
	}
	active, err := config.NewGenesis(inventory, nil)
	if err != nil {
		t.Fatal(err)
	}
	for site := range active.Sites() {
		signed := record{origin: rib.Origin{Site: site.ID}, sequence: 1, form: formFull, routes: newTestSet("100.1.0.0/16")}
		copy(signed.signature[:], ed25519.Sign(configtest.SiteKey(site.ID).SigningKey(), encodeStatement(active.MeshID, signed.origin, 1, signed.routes)))
		update.records = append(update.records, signed)
	}
	network := new(answerNetwork)
	s := New(1, Options{
		Site: 7, Config: active, RIB: rib.NewForSite(active, 0), Network: network, Random: rand.New(rand.NewPCG(1, 1)), Storage: store.NewMemory(),
	})
	s.HandleMessage(1, 1, (&message{messageType: messageHello, serial: 1, epoch: 1, hold: holdPermanent}).encode())
	s.HandleMessage(1, 1, update.encode())
	if ack, err := parseMessage(network.answer); err != nil || len(s.database.entries) != maxSignedRecordCount || len(ack.requests) != 50 {
		t.Errorf("%d announcements and %d requests with error %v, expected %d and 50",
			len(s.database.entries), len(ack.requests), err, maxSignedRecordCount)
	}

	// A sender stays within the limit, and its summaries make the neighbor request the rest.
	s.HandleMessage(1, 1, (&message{messageType: messageUpdate, serial: 3, records: update.records[maxSignedRecordCount:]}).encode())
	neighbor := &link{site: 2}
	for _, entry := range update.records {
		neighbor.requests = append(neighbor.requests, request{origin: entry.origin})
	}
	records := s.listRecords(neighbor)
	index := slices.IndexFunc(records, func(r record) bool { return r.form == formSummary })
	if index != maxSignedRecordCount || len(records) != siteCount {
		t.Errorf("%d records with the first summary at index %d, expected %d and %d", len(records), index, siteCount, maxSignedRecordCount)
	}
}

func TestOvertakenHelloDoesNotEndALink(t *testing.T) {
	active := configtest.ApplyText(t, configtest.NewWithAddressSpace(t, 7), "update site site-6 permitted_prefixes=100.0.0.0/8")
	s := New(1, Options{
		Site: 1, Config: active, RIB: rib.NewForSite(active, 0), Network: new(answerNetwork),
		Random: rand.New(rand.NewPCG(1, 1)), Storage: store.NewMemory(),
	})
	overtaken := (&message{messageType: messageHello, serial: 1, epoch: 1, isReply: true}).encode()
	s.HandleMessage(1, 7, (&message{messageType: messageHello, serial: 2, epoch: 1, hold: holdPermanent}).encode())
	if s.HandleMessage(2, 7, overtaken); s.linkBySite[7].remoteHold != holdPermanent {
		t.Error("the earlier hello has replaced the later one's hold")
	}
	s.HandlePeerRestart(3, 7)
	if s.HandleMessage(4, 7, overtaken); s.linkBySite[7].remoteHold != holdNone {
		t.Error("the hello of a new process was ignored")
	}
}

func TestRouteLimitCoversAllSegmentsOfASite(t *testing.T) {
	active := configtest.ApplyText(t, configtest.NewWithSegments(t, 7), "update site site-6 permitted_prefixes=100.0.0.0/8 "+
		"segments.cards.permitted_prefixes=100.0.0.0/8 segments.guest.permitted_prefixes=100.0.0.0/8")
	prefixes := make([]netip.Prefix, MaxRouteCount)
	for index := range prefixes {
		prefixes[index] = netip.PrefixFrom(netip.AddrFrom4([4]byte{100, byte(index >> 16), byte(index >> 8), byte(index)}), 32)
	}
	routes := rib.NewSet(prefixes...)
	s := New(1, Options{Site: 7, Config: active, RIB: rib.NewForSite(active, 7), Random: rand.New(rand.NewPCG(1, 1)), Storage: store.NewMemory()})
	for segment := range mesh.SegmentID(3) {
		signed := record{origin: rib.Origin{Site: 6, Segment: segment}, sequence: 1, form: formFull, routes: routes}
		copy(signed.signature[:], ed25519.Sign(configtest.SiteKey(6).SigningKey(), encodeStatement(active.MeshID, signed.origin, 1, routes)))
		s.applyRecord(signed, 1)
	}
	if len(s.database.entries) != 2 || s.counters.RejectedAnnouncements != 1 {
		t.Errorf("%d announcements and %d rejections, expected 2 and 1", len(s.database.entries), s.counters.RejectedAnnouncements)
	}
}
