// Package breakoutcontrol connects package breakout to the host: it sends the probes, gives each new connection its uplink
// (candidate.go), and schedules the packets of those that break out (uplink.go). The kernel forwards them, and keeps their uplinks.
package breakoutcontrol

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/kernelfilter"
	"pathmesh.example/pathmesh/internal/daemon/kernelroute"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/breakout"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/sys/clock"
	"pathmesh.example/pathmesh/internal/sys/nfqueue"
	"pathmesh.example/pathmesh/internal/sys/wakeup"
)

const (
	// maxQueuedAnswerCount holds several rounds of all targets on all links.
	maxQueuedAnswerCount = 1024
	// maxQueuedEventCount bounds the events of one tick.
	maxQueuedEventCount = 1024
	// retryInterval follows a failure to open a socket or to install the table.
	retryInterval = time.Second
)

// Options configures a Controller.
type Options struct {
	Site   mesh.SiteID
	Names  config.LearnedNames
	Logger *slog.Logger
	// SetProblem receives why breakout cannot work, or nil.
	SetProblem func(err error)
	// PublishEvents receives the decisions, refusals and moves of the connections, and may retain them.
	PublishEvents func(events []flow.Event)
}

// Status is what a Controller has installed. It is immutable.
type Status struct {
	kernelroute.Breakout
	Selection breakout.Selection
	time      mesh.Time // of Selection
}

// Controller runs the breakout of one gateway. It is idle while there is none. Its methods are safe for concurrent use.
type Controller struct {
	options                     Options
	forwarder                   Forwarder
	input                       atomic.Pointer[kernelroute.Breakout]
	appliedVersion              atomic.Uint64
	isProvisional               atomic.Bool
	status                      atomic.Pointer[Status]
	filter                      atomic.Pointer[connectionFilter]
	inputChanges, filterChanges chan struct{}
	answers                     chan answer
	events                      chan flow.Event
	uplinks                     [mesh.MaxUplinks]uplinkWorker
	workers                     sync.WaitGroup

	connectionMutex sync.Mutex // is taken after mutex
	connections     breakout.Connections

	// selectorMutex is taken after mutex. The routing core takes it too, so its holder makes no system call.
	selectorMutex sync.Mutex
	selector      breakout.Selector

	mutex     sync.Mutex
	active    *kernelroute.Breakout
	table     kernelfilter.BreakoutTable
	queues    []*nfqueue.Queue // are open from the first breakout until Run returns
	sockets   map[breakout.Link]*probeSocket
	probeID   uint16
	retryTime mesh.Time // 0 unless the last update failed
}

// New returns a Controller that does nothing until Run.
func New(options Options) *Controller {
	c := &Controller{
		options: options, inputChanges: make(chan struct{}, 1), filterChanges: make(chan struct{}, 1), answers: make(chan answer, maxQueuedAnswerCount),
		events: make(chan flow.Event, maxQueuedEventCount),
		active: new(kernelroute.Breakout), sockets: make(map[breakout.Link]*probeSocket), probeID: uint16(rand.Uint32()),
	}
	for index := range mesh.UplinkIndex(mesh.MaxUplinks) {
		c.uplinks[index].Controller, c.uplinks[index].index = c, index
	}
	c.input.Store(c.active)
	c.status.Store(new(Status))
	return c
}

// SetBreakout selects what to measure and decide, from the time that the gateway has applied its version. It does not block.
func (c *Controller) SetBreakout(next kernelroute.Breakout) {
	current := c.input.Load()
	if next.Config != current.Config || next.Plan.Uplinks != current.Plan.Uplinks || !maps.Equal(next.SegmentByLink, current.SegmentByLink) ||
		!slices.Equal(next.Excluded, current.Excluded) {
		c.input.Store(&next)
		wakeup.Send(c.inputChanges)
	}
}

// SetAppliedVersion reports the version of the routing core, which is on disk. It does not block.
func (c *Controller) SetAppliedVersion(version uint64, isProvisional bool) {
	if c.isProvisional.Store(isProvisional); c.appliedVersion.Swap(version) != version {
		wakeup.Send(c.inputChanges)
	}
}

// GetStatus returns the current state.
func (c *Controller) GetStatus() *Status { return c.status.Load() }

// Run returns when ctx is done. New connections then no longer break out.
func (c *Controller) Run(ctx context.Context, forwarder Forwarder) {
	c.forwarder = forwarder
	c.workers.Go(func() { c.runCleaner(ctx) })
	defer c.workers.Wait()
	defer c.stop()
	ticker := time.NewTicker(breakout.TickInterval)
	defer ticker.Stop()
	for {
		if c.GetStatus().Config == nil {
			ticker.Stop()
		}
		select {
		case <-ctx.Done():
			return
		case <-c.inputChanges:
			ticker.Reset(breakout.TickInterval)
		case <-ticker.C:
		}
		c.mutex.Lock()
		c.advanceLocked()
		c.mutex.Unlock()
		c.publishEvents()
		c.connectionMutex.Lock()
		c.connections.Sweep(clock.Read())
		c.connectionMutex.Unlock()
	}
}

func (c *Controller) stop() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.input.Store(new(kernelroute.Breakout))
	c.advanceLocked()
	c.closeQueuesLocked()
}

func (c *Controller) publishEvents() {
	if events := make([]flow.Event, len(c.events)); len(events) > 0 {
		for index := range events {
			events[index] = <-c.events
		}
		c.options.PublishEvents(events)
	}
}

// refreshStatus returns a status that may decide now: it is of the applied version (P2), and no pause has aged its evidence (P3, P4).
func (c *Controller) refreshStatus() *Status {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.findNextInputLocked() != nil || clock.Read().Sub(c.GetStatus().time) > breakout.MaxSelectionAge {
		c.advanceLocked()
	}
	return c.GetStatus()
}

// findNextInputLocked returns nil unless the input has changed and may be used.
func (c *Controller) findNextInputLocked() *kernelroute.Breakout {
	if next := c.input.Load(); next != c.active && (next.Config == nil || next.Config.Version <= c.appliedVersion.Load()) {
		return next
	}
	return nil
}

func (c *Controller) applyInputLocked(next *kernelroute.Breakout) {
	for link := range c.sockets {
		if next.Plan.Uplinks[link.Uplink] != c.active.Plan.Uplinks[link.Uplink] {
			c.closeSocket(link)
		}
	}
	c.active = next
	c.selectorMutex.Lock()
	c.selector.SetPlan(next.Plan)
	c.selectorMutex.Unlock()
	if next.Config != nil {
		for index := range next.Config.Site(c.options.Site).Uplinks {
			c.uplinks[index].setCapacity(&next.Config.Site(c.options.Site).Uplinks[index])
		}
		return
	}
	c.table.Remove()
	c.status.Store(new(Status))
	c.options.SetProblem(nil)
	c.connectionMutex.Lock()
	defer c.connectionMutex.Unlock()
	c.connections = breakout.Connections{}
}

// openQueuesLocked starts the goroutines that read the queues, unless they run.
func (c *Controller) openQueuesLocked() error {
	if c.queues != nil {
		return nil
	}
	options := []nfqueue.Options{{Number: kernelfilter.CandidateQueue, KeepsOffloads: true}}
	for index := range mesh.UplinkIndex(mesh.MaxUplinks) {
		options = append(options, nfqueue.Options{Number: kernelfilter.GetBreakoutQueue(index)})
	}
	for _, entry := range options {
		queue, err := nfqueue.Open(entry)
		if err != nil {
			c.closeQueuesLocked()
			return err
		}
		c.queues = append(c.queues, queue)
	}
	candidates := c.queues[0]
	c.workers.Go(func() { c.runDecisions(candidates) })
	for index, queue := range c.queues[1:] {
		c.forwarder.SetBreakoutQueue(mesh.UplinkIndex(index), queue)
		c.workers.Go(func() { c.uplinks[index].run(queue) })
	}
	return nil
}

func (c *Controller) closeQueuesLocked() {
	for _, queue := range c.queues {
		c.workers.Go(queue.Close) // Closing waits for the reader, which may be waiting for c.mutex.
	}
	c.queues = nil
}

func (c *Controller) closeSocket(link breakout.Link) {
	_ = c.sockets[link].conn.Close()
	delete(c.sockets, link)
}

func (c *Controller) advanceLocked() {
	if next := c.findNextInputLocked(); next != nil {
		c.applyInputLocked(next)
	}
	if c.active.Config == nil {
		return
	}
	c.selectorMutex.Lock()
	for len(c.answers) > 0 {
		received := <-c.answers
		if sendTime, delay := c.selector.HandleAnswer(received.time, received.Probe); sendTime != 0 {
			c.uplinks[received.Uplink].handleDelay(received.time, sendTime, delay)
		}
	}
	now := clock.Read()
	selection, probes := c.selector.Advance(now)
	c.selectorMutex.Unlock()
	var err error
	for _, probe := range probes {
		err = cmp.Or(err, c.sendProbe(probe))
	}
	previous := c.status.Swap(&Status{*c.active, selection, now})
	hasNewChoice := false // A policy has gained an uplink, which its ordinary connections without a reply may take.
	for choice := range selection.Decisions {
		_, existed := previous.Selection.Decisions[choice]
		hasNewChoice = hasNewChoice || !existed
	}
	isSame := previous.Config == c.active.Config && previous.Plan.Uplinks == c.active.Plan.Uplinks && previous.Selection.States == selection.States
	if isSame && !hasNewChoice && (c.retryTime == 0 && err == nil || now < c.retryTime) {
		return
	}
	if err = cmp.Or(c.installLocked(selection), err); err != nil {
		c.retryTime = now.Add(retryInterval)
	} else {
		c.retryTime = 0
	}
	c.options.SetProblem(cmp.Or(err, c.checkUplinks()))
	if previous.Config != c.active.Config && c.active.Config.HasDenials() || previous.Selection.States != selection.States || hasNewChoice {
		c.filter.Store(&connectionFilter{c, c.GetStatus()})
		wakeup.Send(c.filterChanges)
	}
	c.logChanges(previous.Selection, selection)
}

func (c *Controller) installLocked(selection breakout.Selection) error {
	if err := c.openQueuesLocked(); err != nil {
		return err
	}
	for index, uplink := range c.active.Config.Site(c.options.Site).Uplinks {
		c.queues[1+index].SetKeepsOffloads(min(uplink.Capacity, cmp.Or(uplink.DownloadCapacity, uplink.Capacity)) >= minOffloadCapacity)
	}
	return c.table.Install(selection)
}

// sendProbe returns an error only if it cannot open the socket. It opens another after the interface has been replaced.
func (c *Controller) sendProbe(probe breakout.Probe) error {
	if c.sockets[probe.Link] == nil {
		socket, err := openProbeSocket(probe.Link, c.active.Plan.Uplinks[probe.Uplink].Interface, c.probeID, c.answers)
		if err != nil {
			return err
		}
		c.sockets[probe.Link] = socket
	}
	if c.sockets[probe.Link].sendProbe(probe) != nil {
		c.closeSocket(probe.Link)
	}
	return nil
}

// checkUplinks returns an error for a policy that permits only uplinks whose interface is unknown.
func (c *Controller) checkUplinks() error {
	for _, entry := range c.active.Plan.Policies {
		isUsable := func(uplink breakout.Uplink) bool {
			return uplink.Interface != "" && entry.Transports.Contains(uplink.Transport)
		}
		if !entry.AllowRelay && !slices.ContainsFunc(c.active.Plan.Uplinks[:], isUsable) {
			return fmt.Errorf("policy %q permits no uplink of this site that has an interface, and no hub, so its connections are dropped", entry.Name)
		}
	}
	return nil
}

func (c *Controller) logChanges(previous, next breakout.Selection) {
	stateNames := [...]string{breakout.LinkUp: "up", breakout.LinkSuspect: "suspect", breakout.LinkFailed: "failed"}
	for link := range breakout.IterateLinks {
		if state := next.States[link.Uplink][link.Family]; state != previous.States[link.Uplink][link.Family] {
			c.options.Logger.Info("breakout state changed",
				"interface", c.active.Plan.Uplinks[link.Uplink].Interface, "family", link.Family, "state", stateNames[state])
		}
	}
}
