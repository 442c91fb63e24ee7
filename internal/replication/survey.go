package replication

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const surveyTimeout = time.Second

// Survey finds each site's version and highest feature level. Every site probes its home relays, and
// probes carry versions, so one query to each relay and replica covers the mesh at no standing cost.
// The result is for display only: no decision depends on it.
type Survey struct {
	options      Options
	getConfig    func() *config.Config
	peerVersions map[mesh.SiteID]uint64 // filled on relays and replicas only
	round        *surveyRound           // nil if no survey is in progress
}

// SiteState is what a survey finds about one site. The zero value is a site that nobody hears.
type SiteState struct {
	Version         uint64
	MaxFeatureLevel config.FeatureLevel
}

type surveyRound struct {
	startTime    mesh.Time // also the request ID
	pendingSites map[mesh.SiteID]bool
	states       map[mesh.SiteID]SiteState
	callbacks    []func(states map[mesh.SiteID]SiteState)
}

func newSurvey(options Options, getConfig func() *config.Config) *Survey {
	return &Survey{options: options, getConfig: getConfig, peerVersions: map[mesh.SiteID]uint64{}}
}

// CollectStates calls onResult, within about a second, with the state of each site that a
// reachable relay or replica hears. Concurrent callers share one result, and must not modify it.
func (s *Survey) CollectStates(now mesh.Time, onResult func(states map[mesh.SiteID]SiteState)) {
	if s.round == nil {
		active := s.getConfig()
		s.round = &surveyRound{startTime: now, pendingSites: map[mesh.SiteID]bool{}, states: map[mesh.SiteID]SiteState{}}
		s.round.states[s.options.Site] = SiteState{Version: active.Version, MaxFeatureLevel: config.MaxFeatureLevel}
		for _, site := range slices.Concat(active.Relays(), active.Replicas()) {
			if !s.round.pendingSites[site] {
				s.round.pendingSites[site] = true
				s.options.Network.SendReliable(now, site, wire.EncodeConfigMessage(&wire.SurveyRequest{RequestID: uint64(now)}))
			}
		}
	}
	s.round.callbacks = append(s.round.callbacks, onResult)
}

func (s *Survey) observePeerVersion(site mesh.SiteID, version uint64) {
	if s.getConfig().IsHub(s.options.Site) {
		s.peerVersions[site] = version
	}
}

// handleMessage reports whether message belongs to the survey.
func (s *Survey) handleMessage(now mesh.Time, sender mesh.SiteID, message wire.ConfigMessage) bool {
	switch message := message.(type) {
	case *wire.SurveyRequest:
		s.options.Network.SendReliable(now, sender, wire.EncodeConfigMessage(&wire.SurveyReply{RequestID: message.RequestID, Groups: s.groupLivePeers(now)}))
	case *wire.SurveyReply:
		if s.round != nil && message.RequestID == uint64(s.round.startTime) && s.round.pendingSites[sender] {
			delete(s.round.pendingSites, sender)
			s.round.addGroups(message.Groups, s.getConfig().MaxSiteID())
		}
	default:
		return false
	}
	return true
}

func (s *Survey) groupLivePeers(now mesh.Time) []wire.VersionGroup {
	active := s.getConfig()
	s.peerVersions[s.options.Site] = active.Version
	var groups []wire.VersionGroup
	for _, site := range s.options.Peers.AppendLivePeers(now, []mesh.SiteID{s.options.Site}) {
		version, level := s.peerVersions[site], uint8(s.options.Peers.GetMaxFeatureLevel(site))
		if site == s.options.Site {
			level = uint8(config.MaxFeatureLevel)
		}
		index := slices.IndexFunc(groups, func(group wire.VersionGroup) bool { return group.Version == version && group.MaxFeatureLevel == level })
		if index < 0 {
			index = len(groups)
			groups = append(groups, wire.VersionGroup{Version: version, MaxFeatureLevel: level, Sites: make([]byte, active.MaxSiteID()/8+1)})
		}
		if active.Site(site) != nil {
			groups[index].Sites[site/8] |= 1 << (site % 8)
		}
	}
	return groups
}

func (r *surveyRound) addGroups(groups []wire.VersionGroup, maxSiteID mesh.SiteID) {
	for _, group := range groups {
		for site := range mesh.SiteID(min(int(maxSiteID)+1, 8*len(group.Sites))) {
			if group.Sites[site/8]&(1<<(site%8)) != 0 {
				r.states[site] = SiteState{
					Version:         max(r.states[site].Version, group.Version),
					MaxFeatureLevel: max(r.states[site].MaxFeatureLevel, config.FeatureLevel(group.MaxFeatureLevel)),
				}
			}
		}
	}
}

func (s *Survey) advance(now mesh.Time) {
	round := s.round
	if round == nil || (len(round.pendingSites) > 0 && now.Sub(round.startTime) < surveyTimeout) {
		return
	}
	s.round = nil
	for _, onResult := range round.callbacks {
		onResult(round.states)
	}
}
