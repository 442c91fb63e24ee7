package runner

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/client"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/clock"
	"pathmesh.example/pathmesh/internal/sys/wakeup"
)

// maxDecodedResponseCount responses of a hub may wait to be recorded.
const maxDecodedResponseCount = 16

// session is the lifetime of one gateway process and of the flow stream to it.
type session struct {
	firstEventTime int64 // on the gateway's clock; guarded by site.mutex

	site        *site
	client      *client.Client
	ctx         context.Context // canceled when the process is killed or the cluster stops
	cancel      context.CancelFunc
	launched    chan struct{} // closed once the process exists
	isConnected atomic.Bool
	// commandsQueued wakes sendCommands.
	commandsQueued chan struct{}

	// Guarded by site.mutex.
	commands        []*pathmeshv1.FlowCommand
	stateChangeTime mesh.Time // of the last pause or resume
}

// startSession starts the gateway's process in the background. Commands are queued until its API answers.
func (s *site) startSession(disk scenario.Disk, reboot bool) *session {
	next := &session{
		site:           s,
		client:         client.New(s.cluster.launcher.GetAPISocket(s.spec.Name)),
		launched:       make(chan struct{}),
		commandsQueued: make(chan struct{}, 1),
	}
	next.ctx, next.cancel = context.WithCancel(s.cluster.ctx)
	s.mutex.Lock()
	s.session = next
	s.mutex.Unlock()
	s.cluster.startWorker(func() error {
		defer next.client.Close()
		err := s.gateway.Start(disk, reboot)
		close(next.launched)
		if err != nil {
			return err
		}
		if err := next.runStream(); err != nil && next.ctx.Err() == nil {
			s.cluster.monitor.addFailure(fmt.Errorf("the flow stream of gateway %s ended: %w", s.spec.Name, err))
		}
		return nil
	})
	return next
}

// runStream handles the gateway's responses until the stream fails or the session ends. It returns nil
// once the gateway has a version, if the cluster needs nothing else from the stream.
func (s *session) runStream() error {
	stream, response, err := s.connectStream()
	if err != nil {
		return err
	}
	defer stream.Close()
	s.isConnected.Store(true)
	s.site.cluster.workers.Go(func() { s.sendCommands(stream) })
	receive := stream.Receive
	if s.site.spec.Named {
		receive = s.receiveAhead(stream)
	}
	for ; err == nil; response, err = receive() {
		if err := s.handleResponse(response); err != nil {
			return err
		}
		if len(response.Versions) > 0 && !s.site.cluster.needsFlowStreams() {
			return nil
		}
	}
	return err
}

// receiveAhead returns a replacement of stream.Receive for which another goroutine decodes the next responses.
// A hub reports the moves of a trunk failure faster than one goroutine can both decode and record them.
func (s *session) receiveAhead(stream *client.FlowStream) func() (*pathmeshv1.StreamFlowsResponse, error) {
	responses := make(chan *pathmeshv1.StreamFlowsResponse, maxDecodedResponseCount)
	var err error // valid once responses is closed
	s.site.cluster.workers.Go(func() {
		defer close(responses)
		for err == nil {
			var response *pathmeshv1.StreamFlowsResponse
			if response, err = stream.Receive(); err == nil {
				select {
				case responses <- response:
				case <-s.ctx.Done():
					err = s.ctx.Err()
				}
			}
		}
	})
	return func() (*pathmeshv1.StreamFlowsResponse, error) {
		if response, isOpen := <-responses; isOpen {
			return response, nil
		}
		return nil, err
	}
}

// needsFlowStreams reports whether the cluster opens flows or records versions.
func (c *Cluster) needsFlowStreams() bool {
	return !c.options.Interactive || len(c.scenario.Traffic) > 0 ||
		slices.ContainsFunc(c.scenario.Topology.Sites, func(site scenario.Site) bool { return len(site.Peers) > 0 })
}

// connectStream retries until the gateway has sent its first response.
func (s *session) connectStream() (*client.FlowStream, *pathmeshv1.StreamFlowsResponse, error) {
	for {
		if err := sleep(s.ctx, pollInterval); err != nil {
			return nil, nil, err
		}
		stream, err := s.client.OpenFlowStreamWithOptions(s.ctx, client.StreamOptions{
			IncludeExisting: true, SupportsSecondPath: !s.site.cluster.options.Gateways.DisabledFeatures.Contains(history.FeatureRedundancy),
			SupportsStandby: true, SupportsRepair: true,
		})
		if err != nil {
			continue
		}
		if response, err := stream.Receive(); err == nil {
			return stream, response, nil
		}
		stream.Close()
	}
}

// sendCommands runs in its own goroutine, because Send blocks while the gateway is paused.
func (s *session) sendCommands(stream *client.FlowStream) {
	for {
		select {
		case <-s.commandsQueued:
		case <-s.ctx.Done():
			return
		}
		s.site.mutex.Lock()
		commands := s.commands
		s.commands = nil
		s.site.mutex.Unlock()
		if stream.Send(commands...) != nil {
			return // Receive returns the cause.
		}
	}
}

func (s *session) queueCommandLocked(command *pathmeshv1.FlowCommand) {
	s.commands = append(s.commands, command)
	wakeup.Send(s.commandsQueued)
}

func (s *session) markStateChangeLocked() { s.stateChangeTime = clock.Read() }

// observeNotificationLagLocked measures how long the running gateway took to report an event at eventTime.
func (s *session) observeNotificationLagLocked(eventTime mesh.Time) {
	c, lag := s.site.cluster, clock.Read().Sub(max(eventTime, s.stateChangeTime))
	if previousMax := c.observeNotificationLag(s.site.spec.ID, lag); lag/maxLag > previousMax/maxLag {
		c.options.Logf("%s a flow event of %s arrived %v late", FormatRunTime(c.Now()), s.site.spec.Name, lag.Round(time.Millisecond))
	}
}
