package replication

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const surveyTimeout = time.Second

// Survey finds the version that each site of the mesh runs. Every site probes its home relays, and
// probes carry versions, so one query to each relay and replica covers the mesh at no standing cost.
// The result is for display only: no decision depends on it.
type Survey struct {
	options      Options
	getConfig    func() *config.Config
	peerVersions map[mesh.SiteID]uint64 // filled on relays and replicas only
	round        *surveyRound           // nil if no survey is in progress
}

type surveyRound struct {
	startTime    mesh.Time // also the request ID
	pendingSites map[mesh.SiteID]bool
	versions     map[mesh.SiteID]uint64
	callbacks    []func(versions map[mesh.SiteID]uint64)
}

func newSurvey(options Options, getConfig func() *config.Config) *Survey {
	return &Survey{options: options, getConfig: getConfig, peerVersions: map[mesh.SiteID]uint64{}}
}

// CollectVersions calls onResult, within about a second, with the version of each site that a
// reachable relay or replica hears. Concurrent callers share one result, and must not modify it.
func (s *Survey) CollectVersions(now mesh.Time, onResult func(versions map[mesh.SiteID]uint64)) {
	if s.round == nil {
		active := s.getConfig()
		s.round = &surveyRound{startTime: now, pendingSites: map[mesh.SiteID]bool{}, versions: map[mesh.SiteID]uint64{s.options.Site: active.Version}}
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
		index := slices.IndexFunc(groups, func(group wire.VersionGroup) bool { return group.Version == s.peerVersions[site] })
		if index < 0 {
			index, groups = len(groups), append(groups, wire.VersionGroup{Version: s.peerVersions[site], Sites: make([]byte, active.MaxSiteID()/8+1)})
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
				r.versions[site] = max(r.versions[site], group.Version)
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
		onResult(round.versions)
	}
}
