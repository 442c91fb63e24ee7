// Package breakoutcontrol connects package breakout to the host: it sends the probes, and installs each selection in the kernel.
package breakoutcontrol

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/daemon/kernelfilter"
	"pathmesh.example/pathmesh/internal/daemon/kernelroute"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/breakout"
	"pathmesh.example/pathmesh/internal/sys/clock"
	"pathmesh.example/pathmesh/internal/sys/wakeup"
)

const (
	// maxQueuedAnswerCount holds several rounds of all targets on all links.
	maxQueuedAnswerCount = 1024
	// retryInterval follows a failure to open a socket or to install the table.
	retryInterval = time.Second
)

// Options configures a Controller.
type Options struct {
	Site   mesh.SiteID
	Logger *slog.Logger
	// SetProblem receives why breakout cannot work, or nil.
	SetProblem func(err error)
}

// Status is what a Controller has installed. It is immutable.
type Status struct {
	kernelroute.Breakout
	Selection breakout.Selection
}

// Controller runs the breakout of one gateway. It is idle while there is none. Its methods are safe for concurrent use.
type Controller struct {
	options                     Options
	input                       atomic.Pointer[kernelroute.Breakout]
	status                      atomic.Pointer[Status]
	filter                      atomic.Pointer[connectionFilter]
	inputChanges, filterChanges chan struct{}
	answers                     chan answer

	// These belong to Run.
	active    *kernelroute.Breakout
	selector  breakout.Selector
	table     kernelfilter.BreakoutTable
	sockets   map[breakout.Link]*probeSocket
	probeID   uint16
	retryTime mesh.Time // 0 unless the last update failed
}

// New returns a Controller that does nothing until Run.
func New(options Options) *Controller {
	c := &Controller{
		options: options, inputChanges: make(chan struct{}, 1), filterChanges: make(chan struct{}, 1), answers: make(chan answer, maxQueuedAnswerCount),
		active: new(kernelroute.Breakout), sockets: make(map[breakout.Link]*probeSocket), probeID: uint16(rand.Uint32()),
	}
	c.input.Store(c.active)
	c.status.Store(new(Status))
	return c
}

// SetBreakout selects what to measure and decide. It does not block.
func (c *Controller) SetBreakout(next kernelroute.Breakout) {
	current := c.input.Load()
	if next.Config != current.Config || next.Plan.Uplinks != current.Plan.Uplinks || !reflect.DeepEqual(next.SegmentNames, current.SegmentNames) {
		c.input.Store(&next)
		wakeup.Send(c.inputChanges)
	}
}

// GetStatus returns the current state.
func (c *Controller) GetStatus() *Status { return c.status.Load() }

// Run returns when ctx is done. New connections then no longer break out.
func (c *Controller) Run(ctx context.Context) {
	var cleaner sync.WaitGroup
	cleaner.Go(func() { c.runCleaner(ctx) })
	defer cleaner.Wait()
	defer c.applyInput(new(kernelroute.Breakout))
	ticker := time.NewTicker(breakout.TickInterval)
	defer ticker.Stop()
	for {
		if c.active.Config == nil {
			ticker.Stop()
		}
		select {
		case <-ctx.Done():
			return
		case <-c.inputChanges:
			c.applyInput(c.input.Load())
			ticker.Reset(breakout.TickInterval)
		case <-ticker.C:
		}
		if c.active.Config != nil {
			c.advance()
		}
	}
}

func (c *Controller) applyInput(next *kernelroute.Breakout) {
	for link := range c.sockets {
		if next.Plan.Uplinks[link.Uplink] != c.active.Plan.Uplinks[link.Uplink] {
			c.closeSocket(link)
		}
	}
	c.active = next
	if c.selector.SetPlan(next.Plan); next.Config == nil {
		c.table.Remove()
		c.status.Store(new(Status))
		c.options.SetProblem(nil)
	}
}

func (c *Controller) closeSocket(link breakout.Link) {
	_ = c.sockets[link].conn.Close()
	delete(c.sockets, link)
}

func (c *Controller) advance() {
	for len(c.answers) > 0 {
		received := <-c.answers
		c.selector.HandleAnswer(received.time, received.Probe)
	}
	now := clock.Read()
	selection, probes := c.selector.Advance(now)
	var socketErr error
	for _, probe := range probes {
		socketErr = cmp.Or(socketErr, c.sendProbe(probe))
	}
	previous := c.status.Load()
	isSame := previous.Config == c.active.Config && previous.Plan.Uplinks == c.active.Plan.Uplinks &&
		len(previous.SegmentNames) == len(c.active.SegmentNames) && previous.Selection.Equal(selection)
	if isSame && socketErr == nil && (c.retryTime == 0 || now < c.retryTime) {
		return
	}
	err := c.table.Install(kernelfilter.BreakoutRules{
		SegmentNames: c.active.SegmentNames, Policies: c.active.Rules, Selection: selection, ProbeID: c.probeID,
	})
	if c.retryTime, err = 0, cmp.Or(err, socketErr); err != nil {
		c.retryTime = now.Add(retryInterval)
	}
	c.options.SetProblem(cmp.Or(err, c.checkUplinks()))
	c.status.Store(&Status{*c.active, selection})
	if previous.Config != c.active.Config && c.active.Config.HasDenials() || previous.Selection.States != selection.States {
		c.filter.Store(&connectionFilter{config: c.active.Config, site: c.options.Site, selection: selection})
		wakeup.Send(c.filterChanges)
	}
	c.logChanges(previous.Selection, selection)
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
