package packets

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"pathmesh.example/pathmesh/internal/lab/emulator"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/netns"
	"pathmesh.example/pathmesh/internal/mesh"
)

// sendInterval is the resolution of UDP send times. Each send wakes a gateway, so it is no finer than voice needs.
const sendInterval = 5 * time.Millisecond

// Endpoints are the applications of all sites. Each site has a client and a server for UDP and for TCP.
// It is safe for concurrent use.
type Endpoints struct {
	now   func() time.Duration
	hosts []*host // hosts[i] belongs to site ID i+1

	mutex sync.RWMutex // guards flows
	flows map[history.FlowID]*flow

	ctx         context.Context // canceled by Close, or with the error of a TCP flow that the lab cannot play
	cancel      context.CancelCauseFunc
	connections sync.WaitGroup // the goroutines of TCP flows
}

// host is the applications of one site.
type host struct {
	site      mesh.SiteID
	namespace *netns.Namespace
	ports     [2]*port // by the direction in which the port sends
	listener  *net.TCPListener

	mutex      sync.Mutex // guards the fields below; it is acquired before a flow's
	streams    []*stream
	statistics emulator.Statistics
}

// NewEndpoints binds the servers in the namespaces of network. now returns the run time, and is first called by Run or SetFlowSite.
func NewEndpoints(network *Network, now func() time.Duration) (*Endpoints, error) {
	e := &Endpoints{now: now, flows: map[history.FlowID]*flow{}}
	e.ctx, e.cancel = context.WithCancelCause(context.Background())
	for _, a := range network.sites {
		h := &host{site: a.site, namespace: a.namespace}
		e.hosts = append(e.hosts, h)
		if err := h.namespace.Run(h.listen); err != nil {
			e.Close()
			return nil, fmt.Errorf("start the applications of site %s: %w", network.plan.Topology.Site(a.site).Name, err)
		}
		e.connections.Go(func() { e.acceptConnections(h) })
	}
	return e, nil
}

func (h *host) listen() error {
	var clientErr, serverErr, listenerErr error
	h.ports[forward], clientErr = listenPort(clientPort)
	h.ports[reverse], serverErr = listenPort(serverPort)
	h.listener, listenerErr = listenTCP()
	return errors.Join(clientErr, serverErr, listenerErr)
}

// Run sends and receives the packets of UDP flows until ctx is canceled, and then returns nil, or until a socket fails.
func (e *Endpoints) Run(ctx context.Context) error {
	return pollSites(ctx, e.hosts, sendInterval, func(h *host) error {
		if err := e.receiveDatagrams(h); err != nil {
			return err
		}
		e.sendDatagrams(h)
		return context.Cause(e.ctx)
	})
}

// Close ends all flows and closes the sockets. Run must have returned.
func (e *Endpoints) Close() {
	e.cancel(nil)
	for _, h := range e.hosts {
		h.ports[forward].close()
		h.ports[reverse].close()
		if h.listener != nil {
			_ = h.listener.Close() // it has no data to lose
		}
	}
	e.connections.Wait()
}

// AddFlow defines a flow, which does not send yet. It has no effect if the flow's ID is known.
func (e *Endpoints) AddFlow(spec FlowSpec) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.flows[spec.ID] == nil && spec.Rate > 0 {
		e.flows[spec.ID] = &flow{FlowSpec: spec}
	}
}

// SetFlowSite states to which site a flow's gateway sends it. Both ends send while there is one, and stop
// for site 0; packets in flight are still measured. If the site changes, a TCP flow connects
// again, as its application would after the new server's reset. The calls for one flow must be serialized.
func (e *Endpoints) SetFlowSite(id history.FlowID, site mesh.SiteID) {
	f := e.findFlow(id)
	if f == nil {
		return
	}
	if current := f.session.Load(); current != nil && current.isActive() {
		if site == current.site || site != 0 && !f.isTCP() {
			return
		}
		current.cancel()
	}
	if site == 0 {
		return
	}
	next := &session{flow: f, site: site}
	next.ctx, next.cancel = context.WithCancel(e.ctx)
	f.session.Store(next)
	if client := e.hosts[id.Source-1]; f.isTCP() {
		e.connections.Go(func() { e.runClient(client, next) })
	} else {
		client.addStream(next, forward, e.now())
	}
}

// EndFlow states that a flow, which has no site, will never send again.
func (e *Endpoints) EndFlow(id history.FlowID) {
	if f := e.findFlow(id); f != nil {
		f.hasEnded.Store(true)
	}
}

// HasEnded reports whether EndFlow was called for a flow that could send.
func (e *Endpoints) HasEnded(id history.FlowID) bool {
	f := e.findFlow(id)
	return f != nil && f.hasEnded.Load()
}

func (e *Endpoints) findFlow(id history.FlowID) *flow {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return e.flows[id]
}

// DrainStatistics returns how closely UDP flows followed their schedule since the previous call. Calls must be serialized.
func (e *Endpoints) DrainStatistics() (total emulator.Statistics, err error) {
	for _, h := range e.hosts {
		err = errors.Join(err, drainSiteStatistics(&total, &h.mutex, &h.statistics, h.ports[:]...))
	}
	return total, err
}

// ListSamples returns the measurements of the flows that a site opened, in order of time and flow number.
func (e *Endpoints) ListSamples(site mesh.SiteID) []history.EndpointSample {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	var samples []history.EndpointSample
	for id, f := range e.flows {
		if id.Source == site {
			samples = f.appendSamples(samples)
		}
	}
	slices.SortFunc(samples, func(a, b history.EndpointSample) int {
		return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Number, b.Number))
	})
	return samples
}
