package runner

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/vishvananda/netlink"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/netns"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/sys/rtnl"
)

const (
	// firstImportTable plus its ID is the import table of a site.
	firstImportTable = 100_000
	// The routes of each gateway are sampled at minRouteSampleInterval, or as often as maxRouteQueryRate, per second, permits.
	minRouteSampleInterval = 200 * time.Millisecond
	maxRouteQueryRate      = 500
)

// routeTables are the kernel tables from which the gateways import their routes. The gateways
// and the emulator share a network namespace of their own then, so that the lab changes no route of the machine.
type routeTables struct {
	namespace *netns.Namespace
	conn      *rtnl.Conn
	target    rtnl.Target
	installed map[mesh.SiteID]rib.Set
}

func (c *Cluster) createRouteTables() (err error) {
	if !c.scenario.HasRoutes() {
		return nil
	}
	if o := &c.options; len(o.Hosts) > 1 || o.Interactive || o.DataPlane == history.DataPlanePackets || o.Gateways.PreviousBinary != "" {
		return errors.New("announce and withdraw events exclude --hosts, --upgrade-from, --data-plane packets and the command 'up'")
	}
	tables := &c.routes
	if tables.namespace, err = netns.New(); err != nil {
		return fmt.Errorf("announce and withdraw events need a network namespace, so they require root or --simulate: %w", err)
	}
	return tables.namespace.Run(func() (err error) {
		link := &netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: "lan"}, PeerName: "router"}
		err = netlink.LinkAdd(link)
		for _, name := range []string{"lo", link.Name, link.PeerName} {
			err = errors.Join(err, netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: name}}))
		}
		if err == nil {
			tables.target, tables.installed = rtnl.Target{Type: rtnl.RouteUnicast, LinkIndex: link.Index}, map[mesh.SiteID]rib.Set{}
			tables.conn, err = rtnl.Dial()
		}
		return err
	})
}

func (t *routeTables) close() {
	if t.conn != nil {
		t.conn.Close()
	}
	if t.namespace != nil {
		_ = t.namespace.Close()
	}
}

func (c *Cluster) getImportTable(site mesh.SiteID) uint32 {
	if !c.scenario.MayAnnounce(site) {
		return 0
	}
	return firstImportTable + uint32(site)
}

func (f *faultDriver) SetRoutes(site mesh.SiteID, routes rib.Set) error {
	tables, class := &f.cluster.routes, rtnl.RouteClass{Table: f.cluster.getImportTable(site), Metric: 1}
	for prefix, isAdded := range tables.installed[site].Compare(routes) {
		changeRoute := tables.conn.DeleteRoute
		if isAdded {
			changeRoute = tables.conn.AddRoute
		}
		if err := changeRoute(tables.target.NewRoute(class, prefix)); err != nil {
			return err
		}
	}
	tables.installed[site] = routes
	return nil
}

// runRouteSampler records the gateway's routes for the scenario's watched prefixes until the end of the run.
func (s *site) runRouteSampler() error {
	c := s.cluster
	prefixes := c.scenario.WatchedPrefixes
	interval := max(minRouteSampleInterval, time.Duration(len(c.sites)*len(prefixes))*time.Second/maxRouteQueryRate) / time.Duration(len(prefixes))
	for index := 0; sleep(c.ctx, interval) == nil && c.Now() < c.scenario.EndTime(); index++ {
		s.sampleRoute(prefixes[index%len(prefixes)])
	}
	return nil
}

// sampleRoute records nothing if the gateway does not answer.
func (s *site) sampleRoute(prefix netip.Prefix) {
	c, session, requestTime := s.cluster, s.getSession(), s.cluster.Now()
	ctx, cancel := context.WithTimeout(session.ctx, time.Second)
	defer cancel()
	response, err := session.client.Status.ListRoutes(ctx, &pathmeshv1.ListRoutesRequest{Destination: prefix.String(), Limit: 1})
	if err != nil {
		return
	}
	var sites []mesh.SiteID
	if len(response.Routes) > 0 && response.Routes[0].Prefix == prefix.String() {
		for _, entry := range response.Routes[0].Sites {
			if entry.Learned {
				sites = append(sites, c.genesis.SiteByName(entry.Site).ID)
			}
		}
	}
	slices.Sort(sites)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if session.ctx.Err() == nil { // Otherwise the process has been killed, and its periods are closed.
		s.recorder.RecordRoute(requestTime, c.Now(), prefix, sites)
	}
}
