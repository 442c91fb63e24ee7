package scenario

import (
	"cmp"
	"fmt"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// A named site may have further gateways. Each is a Site of the topology, which events can select. They follow all other sites,
// open no flows and are nobody's peers, so they change no other ID and no traffic. Flows to such a site go to a service of its name.

// RandomClustersName is RandomName with further gateways at some hubs, and faults of those instead of route events.
const RandomClustersName = "random-clusters"

type gatewaySpec struct {
	Name    string `json:"name"`
	Profile string `json:"profile,omitzero"` // default: that of the site
	Relay   bool   `json:"relay,omitzero"`
}

// IsFurtherGateway reports whether s is a member of a cluster other than the first.
func (s *Site) IsFurtherGateway() bool { return len(s.Members) > 0 && s.Members[0] != s.ID }

// CountSites returns the number of sites without their further gateways. Their IDs are 1 to that number.
func (t *Topology) CountSites() int {
	count := len(t.Sites)
	for count > 0 && t.Sites[count-1].IsFurtherGateway() {
		count--
	}
	return count
}

// ListGateways returns all gateways of the site that has the one with id.
func (t *Topology) ListGateways(id mesh.SiteID) []mesh.SiteID {
	if members := t.Site(id).Members; members != nil {
		return members
	}
	return []mesh.SiteID{id}
}

// IsSameSite reports whether the gateways with the two IDs belong to one site. second may be 0.
func (t *Topology) IsSameSite(first, second mesh.SiteID) bool {
	return first == second || slices.Contains(t.Site(first).Members, second)
}

// GetSiteDestination returns the destination of the flows to the site with id.
func (t *Topology) GetSiteDestination(id mesh.SiteID) mesh.Destination {
	if service := t.Site(id).ClusterService; service != 0 {
		return mesh.Destination{Service: service}
	}
	return mesh.Destination{Site: id}
}

// addFurtherGateways must follow all other sites and their peers.
func (s *Scenario) addFurtherGateways(profiles []profile) error {
	var firstID mesh.SiteID
	return addEach("sites", s.file.Sites, func(spec *siteSpec) error {
		if firstID++; len(spec.Gateways) == 0 {
			return nil
		}
		members := []mesh.SiteID{firstID}
		err := addEach("gateways", spec.Gateways, func(gateway *gatewaySpec) error {
			members = append(members, mesh.SiteID(len(s.Topology.Sites)+1))
			return s.addNamedSite(&siteSpec{
				Name: gateway.Name, Region: spec.Region, Profile: cmp.Or(gateway.Profile, spec.Profile), Relay: gateway.Relay, Cores: spec.Cores,
			}, profiles)
		})
		if err := cmp.Or(err, checkLength("gateways", len(spec.Gateways), 1, config.MaxClusterSize-1)); err != nil {
			return err
		}
		for _, id := range members {
			s.Topology.Site(id).Members = members
		}
		return nil
	})
}

// addClusterServices must follow the file's services, to which it adds the further gateways of their sites.
func (s *Scenario) addClusterServices() error {
	t := s.Topology
	for index := range t.Services {
		for _, id := range t.Services[index].Sites {
			if t.Site(id).IsFurtherGateway() {
				return yamlfile.Errorf(yamlfile.IndexPath("services", index)+".sites", "%q is a further gateway, expected its site", t.Site(id).Name)
			}
			t.Services[index].Sites = append(t.Services[index].Sites, t.ListGateways(id)[1:]...)
		}
	}
	for index := range t.Sites[:t.CountSites()] {
		if site := &t.Sites[index]; site.Members != nil {
			service := Service{
				ID: mesh.ServiceID(len(t.Services) + 1), Name: "site " + site.Name, Sites: site.Members, FailoverDelay: config.DefaultFailoverDelay,
			}
			t.Services = append(t.Services, service)
			for _, id := range site.Members {
				t.Site(id).ClusterService = service.ID
			}
		}
	}
	return nil
}

// addClusters draws from a stream of its own, and appends its events.
func (g *fileGenerator) addClusters() {
	g.random = (&Scenario{Seed: g.file.Seed}).NewRandom("random clusters", 0)
	hub := g.file.Profiles[0]
	for index, uplink := range hub.Uplinks {
		g.file.Profiles = append(g.file.Profiles, profileSpec{Name: fmt.Sprintf("line%d", index+1), Weight: hub.Weight, Uplinks: []uplinkSpec{uplink}})
	}
	for index := range g.file.Sites[:2] {
		site := &g.file.Sites[index]
		members := []string{site.Name}
		for number := range drawInteger(g.random, 1, 3) {
			profileName := drawElement(g, hub.Name, fmt.Sprintf("line%d", 1+g.random.IntN(len(hub.Uplinks))))
			site.Gateways = append(site.Gateways, gatewaySpec{fmt.Sprintf("%s-%c", site.Name, 'b'+number), profileName, g.drawBool(0.3)})
			members = append(members, site.Gateways[number].Name)
		}
		for range 4 {
			g.file.Events = append(g.file.Events, g.drawMemberFault(drawElement(g, members...)))
		}
	}
}

// drawMemberFault returns a fault of one gateway, which spares its disk because the file may already lose those of two replicas.
func (g *fileGenerator) drawMemberFault(name string) eventSpec {
	start := g.drawMilliseconds(0, 55_000)
	event := newPeriodEvent(drawElement(g, ActionKill, ActionPause, ActionFail, ActionDegrade), start, start+g.drawMilliseconds(200, 15_000))
	switch event.Action {
	case ActionKill, ActionPause:
		event.Sites = &siteSelector{Name: name}
	case ActionDegrade:
		event.Delay, event.Loss = g.drawMilliseconds(0, 200), drawElement[units.Percent](g, 2, 10)
		fallthrough
	default:
		event.Uplinks, event.Direction = &uplinkSelector{siteSelector: siteSelector{Name: name}}, g.drawDirection()
	}
	return event
}
