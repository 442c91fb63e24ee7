package query

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// surveyTimeout is how long CollectStates waits for every hub, and how long any survey waits for the first.
	surveyTimeout = time.Second
	// maxSurveySize admits 200 combinations of version and level among 10,000 sites.
	maxSurveySize = 256 << 10
)

// SiteState is what a survey finds about one site. The zero value is a site that nobody hears.
type SiteState struct {
	Version         uint64              `cbor:"1,keyasint"` // 0 if the site sends no probes to the hub
	MaxFeatureLevel config.FeatureLevel `cbor:"2,keyasint"`
}

// HeardSite is a site that sends packets to the local one.
type HeardSite struct {
	Site mesh.SiteID
	SiteState
}

// stateGroup is an element of the reply to kindSurvey: the heard sites that have one state.
type stateGroup struct {
	SiteState
	Sites mesh.SiteSet `cbor:"3,keyasint"`
}

// survey holds the replies of the hubs, which are the relays and replicas, and of the local site.
// Every site probes its home relays, and probes carry versions, so these few replies cover the mesh at no standing cost.
type survey struct {
	states  map[mesh.SiteID]SiteState
	hubs    []surveyedHub // in the order of their replies
	refusal *RefusalError // of any hub; only its rate limit refuses a survey
}

type surveyedHub struct {
	site       mesh.SiteID
	heardSites mesh.SiteSet // including site
}

// CollectStates calls onResult, within about a second, with the state of each site that a reachable hub or the local site hears.
func (s *Service) CollectStates(now mesh.Time, onResult func(states map[mesh.SiteID]SiteState)) {
	s.startSurvey(now, surveyTimeout, func(_ mesh.Time, result *survey) { onResult(result.states) })
}

// startSurvey calls onResult once every hub has replied, or timeout has passed and one has, or surveyTimeout has passed.
func (s *Service) startSurvey(now mesh.Time, timeout time.Duration, onResult func(now mesh.Time, result *survey)) {
	active, result := s.gateway.Config(), &survey{states: map[mesh.SiteID]SiteState{}}
	hubs := slices.Concat(active.Relays(), active.Replicas(), []mesh.SiteID{s.site})
	slices.Sort(hubs)
	requests := &fanOut{
		kind: kindSurvey, sites: slices.Compact(hubs), deadline: now.Add(surveyTimeout),
		onRefusal: func(refusal *RefusalError) { result.refusal = refusal },
		onDone:    func(now mesh.Time) { onResult(now, result) },
	}
	requests.onReply = func(_ mesh.Time, hub mesh.SiteID, payload []byte) {
		groups, err := decodePayload[[]stateGroup](payload, maxSurveySize)
		if err != nil {
			return
		}
		result.addReply(hub, groups, active.MaxSiteID())
		if hub != s.site {
			requests.deadline = now.Add(timeout)
		}
	}
	s.startFanOut(now, requests)
}

func (s *survey) addReply(site mesh.SiteID, groups []stateGroup, maxSite mesh.SiteID) {
	hub := surveyedHub{site: site}
	for _, group := range groups {
		for heard := range group.Sites.UpTo(maxSite) {
			known := s.states[heard]
			s.states[heard] = SiteState{max(known.Version, group.Version), max(known.MaxFeatureLevel, group.MaxFeatureLevel)}
			hub.heardSites.Add(heard)
		}
	}
	s.hubs = append(s.hubs, hub)
}

func (s *Service) answerSurvey(now mesh.Time, incoming request) *RefusalError {
	local := HeardSite{s.site, SiteState{s.gateway.Config().Version, config.MaxFeatureLevel}}
	var groups []stateGroup
	for _, heard := range append(s.gateway.ListHeardSites(now), local) {
		index := slices.IndexFunc(groups, func(group stateGroup) bool { return group.SiteState == heard.SiteState })
		if index < 0 {
			index, groups = len(groups), append(groups, stateGroup{SiteState: heard.SiteState})
		}
		groups[index].Sites.Add(heard.Site)
	}
	incoming.reply(now, encodePayload(groups))
	return nil
}
