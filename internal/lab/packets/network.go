package packets

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"pathmesh.example/pathmesh/internal/lab/emulator"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/netns"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/udp"
	"pathmesh.example/pathmesh/internal/wire"
)

// forwardInterval is how often a site's packets are read and delivered. It equals the emulator's
// tick, so the two kinds of process run add the same error to a packet's delay: up to half of it.
const forwardInterval = 2 * time.Millisecond

// NetworkOptions configures a Network. Its functions must be safe for concurrent use.
type NetworkOptions struct {
	Scenario *scenario.Scenario
	// Now returns the lab time, which is never negative.
	Now func() time.Duration
	// RecordDelivery is called for every packet that reaches a site, in order of arrival.
	RecordDelivery func(site mesh.SiteID, delivery history.Delivery)
}

// Network is the sites' namespaces and the underlay between them. It is safe for concurrent use.
//
// As with the emulator, an uplink binds its own loopback address and advertises a public port. The Network
// binds that port in each namespace, and so receives what the site sends and sends what the site receives.
type Network struct {
	options NetworkOptions
	plan    underlay.AddressPlan
	sites   []*attachment // sites[i] belongs to site ID i+1

	mutex sync.Mutex // guards links; it is acquired after an attachment's, and never held across a system call
	links *links
}

// attachment connects one site to the underlay.
type attachment struct {
	site      mesh.SiteID
	namespace *netns.Namespace
	ports     [2]*port  // indexed like underlay.AddressPlan.Ports
	batch     []*packet // scratch space of the site's polls

	mutex        sync.Mutex // guards the fields below
	uplinks      []underlay.Interface
	controlBytes [mesh.MaxUplinks]int64
	statistics   emulator.Statistics
}

// NewNetwork creates a namespace for each site.
func NewNetwork(options NetworkOptions) (*Network, error) {
	s := options.Scenario
	if err := errors.Join(CheckPrivileges(), checkLimits(s)); err != nil {
		return nil, err
	}
	n := &Network{
		options: options,
		plan:    underlay.AddressPlan{Topology: s.Topology, Ports: [2]uint16{firstPublicPort, secondPublicPort}},
		links:   newLinks(s),
	}
	for _, site := range s.Topology.Sites {
		if err := n.attachSite(site.ID); err != nil {
			return nil, errors.Join(fmt.Errorf("set up the network of site %s: %w", site.Name, err), n.Close())
		}
	}
	return n, nil
}

func (n *Network) attachSite(site mesh.SiteID) error {
	namespace, err := netns.New()
	if err != nil {
		return err
	}
	a := &attachment{site: site, namespace: namespace, uplinks: n.plan.NewInterfaces(site)}
	n.sites = append(n.sites, a)
	return namespace.Run(func() error {
		err := configureNamespace(n.plan.Topology, site)
		for index, number := range n.plan.Ports {
			if err == nil {
				a.ports[index], err = listenPort(number)
			}
		}
		return err
	})
}

// Close releases the namespaces. Run must have returned.
func (n *Network) Close() (err error) {
	for _, a := range n.sites {
		for _, port := range a.ports {
			port.close()
		}
		err = errors.Join(err, a.namespace.Close())
	}
	return err
}

// AddressPlan returns the endpoints at which gateways reach each other.
func (n *Network) AddressPlan() underlay.AddressPlan { return n.plan }

// Namespace returns the namespace in which a site's gateway must run.
func (n *Network) Namespace(site mesh.SiteID) *netns.Namespace { return n.sites[site-1].namespace }

// Run forwards packets until ctx is canceled, and then returns nil, or until a socket fails.
func (n *Network) Run(ctx context.Context) error {
	return pollSites(ctx, n.sites, forwardInterval, func(a *attachment) error {
		if err := n.acceptPackets(a); err != nil {
			return err
		}
		n.deliverPackets(a)
		return nil
	})
}

// acceptPackets passes the packets that a site has sent through its NAT and into the links.
func (n *Network) acceptPackets(a *attachment) error {
	a.batch = a.batch[:0]
	for index, port := range a.ports {
		err := port.readMessages(n.options.Now, func(sendTime time.Duration, message *udp.Message) {
			from, isSourceKnown := n.plan.LookupUplink(message.Remote.Addr())
			to, isDestinationKnown := n.plan.LookupUplink(message.Local)
			if isSourceKnown && isDestinationKnown && from.Site == a.site && len(message.Payload) > 0 {
				p := newPacket(message.Payload)
				p.tunnel, p.sendTime, p.trafficClass = underlay.Tunnel{From: from, To: to}, sendTime, message.TrafficClass
				p.destination = netip.AddrPortFrom(message.Local, n.plan.Ports[index])
				a.batch = append(a.batch, p)
			}
		})
		if err != nil {
			return err
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, p := range a.batch {
		p.source = a.uplinks[p.tunnel.From.Index].SendPacket(p.sendTime, p.destination, len(p.payload))
		a.countControlBytesLocked(p.tunnel.From.Index, p)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, p := range a.batch {
		n.links.sendPacket(p)
	}
	return nil
}

// deliverPackets sends a site the packets that are due nearer to now than to its next poll, if its NAT admits them.
func (n *Network) deliverPackets(a *attachment) {
	n.mutex.Lock()
	now := n.options.Now()
	n.links.advanceTime(now + forwardInterval/2)
	a.batch = n.links.takeArrivals(a.site, a.batch[:0])
	n.mutex.Unlock()
	if len(a.batch) == 0 {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, p := range a.batch {
		if !a.uplinks[p.tunnel.To.Index].AdmitPacket(now, p.source, p.destination, len(p.payload)) {
			continue
		}
		a.countControlBytesLocked(p.tunnel.To.Index, p)
		n.options.RecordDelivery(a.site, history.Delivery{
			From: p.tunnel.From, To: p.tunnel.To.Index, Addresses: history.NewPublicAddresses(p.source, p.destination),
			SendTime: p.sendTime, ArrivalTime: now,
		})
		receiver := netip.AddrPortFrom(underlay.GetLocalAddress(p.tunnel.To), GatewayPort)
		a.ports[p.source.Port()-firstPublicPort].writer.Write(udp.Message{
			Payload: p.payload, Local: p.source.Addr(), Remote: receiver, TrafficClass: p.trafficClass,
		})
	}
	for _, port := range a.ports {
		if port.writer.Flush() != nil {
			a.statistics.DropCount++
		}
	}
	now = n.options.Now()
	for _, p := range a.batch {
		a.statistics.AddPacket(now - p.dueTime)
		p.release()
	}
}

func (a *attachment) countControlBytesLocked(uplink mesh.UplinkIndex, p *packet) {
	if !wire.IsData(p.payload) {
		a.controlBytes[uplink] += int64(len(p.payload) + underlay.HeaderSize)
	}
}

// SetFault activates or deactivates a fail, degrade or partition event.
func (n *Network) SetFault(event *scenario.Event, active bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.links.network.SetFault(*event, active)
}

// RebindUplink changes the public endpoint of an uplink behind NAT.
func (n *Network) RebindUplink(id scenario.UplinkID) {
	a := n.sites[id.Site-1]
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.uplinks[id.Index].Rebind()
}

// ReadUplinkBytes returns the bytes of control packets that each uplink of a site has sent and received.
func (n *Network) ReadUplinkBytes(site mesh.SiteID) [mesh.MaxUplinks]int64 {
	a := n.sites[site-1]
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.controlBytes
}

// ListLinkSamples returns the measured states of the links, in lab time. Run must have returned.
func (n *Network) ListLinkSamples() []history.LinkSample { return n.links.recorder.listSamples() }

// DrainStatistics returns how closely packets followed their schedule since the previous call. Calls must be serialized.
func (n *Network) DrainStatistics() (total emulator.Statistics, err error) {
	for _, a := range n.sites {
		err = errors.Join(err, drainSiteStatistics(&total, &a.mutex, &a.statistics, a.ports[:]...))
	}
	return total, err
}

// drainSiteStatistics moves statistics, which mutex guards, and the drops of ports to total.
func drainSiteStatistics(total *emulator.Statistics, mutex *sync.Mutex, statistics *emulator.Statistics, ports ...*port) error {
	mutex.Lock()
	total.Add(*statistics)
	*statistics = emulator.Statistics{}
	mutex.Unlock()
	for _, port := range ports {
		dropCount, err := port.drainDropCount()
		if err != nil {
			return err
		}
		total.DropCount += dropCount
	}
	return nil
}
