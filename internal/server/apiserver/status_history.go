package apiserver

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/server/eventlog"
	"pathmesh.example/pathmesh/internal/server/history"
	"pathmesh.example/pathmesh/internal/sys/clock"
)

const (
	defaultHistoryPeriod = 10 * time.Minute
	// maxHistoryPeriod keeps a query within a few seconds on a hub.
	maxHistoryPeriod    = 24 * time.Hour
	defaultHistoryLimit = 20
	maxHistoryLimit     = 1000
)

func getWallTime(coreTime mesh.Time) time.Time { return time.Now().Add(coreTime.Sub(clock.Read())) }

func (s *StatusService) startHistory(active *config.Config) {
	now := clock.Read()
	s.startTime = getWallTime(now).Truncate(time.Millisecond).Add(-time.Millisecond) // before the first interval, despite its rounding
	s.recorder.handleGatewayEvent(gateway.Event{Kind: history.EventStarted, Time: now})
	options := history.RecorderOptions{
		Site: s.localSite, GetWallTime: getWallTime, OnInterval: s.host.History.Enqueue, OnTransition: s.recorder.recordTransition,
		Traffic: s.host.Traffic,
	}
	if s.host.Breakout != nil {
		options.Breakout = s.host.Breakout
	}
	s.history = history.NewRecorder(now, active, options)
	s.loop.SubscribeEvents(s.history.HandleEvent)
	s.loop.SubscribeFlowEvents(s.history.HandleFlowEvent)
	s.loop.SubscribeForwarderEvents(func(event flow.Event) {
		if !event.Tuple.IsZero() { // Otherwise it only counts a placement, and its empty path is no refusal.
			s.history.HandleFlowEvent(event)
		}
	})
	s.loop.SubscribeFlush(s.history.Advance)
}

// CloseHistory passes the unfinished interval to Host.History. The loop must have stopped.
func (s *StatusService) CloseHistory() {
	now := clock.Read()
	s.history.HandleEvent(gateway.Event{Kind: history.EventStopped, Time: now})
	s.history.CloseInterval(now)
}

func (s *StatusService) recordDrain(now mesh.Time, g *gateway.Gateway, uplinkName string, isDrained bool) {
	index := slices.IndexFunc(g.GetStatus(now).Site.Uplinks, func(uplink config.Uplink) bool { return uplink.Name == uplinkName })
	if index < 0 {
		return // An edit has just removed the uplink.
	}
	event := gateway.Event{Kind: history.EventUplinkUndrained, Time: now, Uplink: mesh.UplinkIndex(index)}
	if isDrained {
		event.Kind = history.EventUplinkDrained
	}
	s.recorder.recordEvent(now, eventlog.CategoryGateway, encoder{g.Config(), s.localSite}.encodeGatewayEvent(&event))
	s.history.HandleEvent(event)
}

// addHistoryStatus adds the figures that the history's samples give.
func (s *StatusService) addHistoryStatus(response *pathmeshv1.GetStatusResponse) {
	response.DroppedHistoryIntervals = s.host.History.DroppedCount()
	for flowPolicy, seconds := range s.history.FlowSeconds() {
		response.Policies = append(response.Policies, &pathmeshv1.PolicyStatus{
			Name: flowPolicy.Name, OutOfSlaFlowCount: uint32(seconds.OutOfSLACount),
			FlowSeconds: seconds.Total, OutOfSlaFlowSeconds: seconds.OutOfSLA,
		})
	}
}

func (r *eventRecorder) recordTransition(now mesh.Time, g *gateway.Gateway, transition history.Transition) {
	category := eventlog.CategoryBreach
	if flowPolicy := g.Config().Policies.ByID(transition.Usage.Policy); flowPolicy != nil && flowPolicy.IsCritical() {
		category = eventlog.CategoryCriticalBreach
	}
	if r.admitEvent(category) {
		r.recordEvent(now, category, encoder{g.Config(), r.localSite}.encodeTransition(&transition))
	}
}

// GetHistory implements the status API.
func (s *StatusService) GetHistory(ctx context.Context, request *pathmeshv1.GetHistoryRequest) (*pathmeshv1.GetHistoryResponse, error) {
	if request.Limit > maxHistoryLimit {
		return nil, newInvalidArgumentf("limit is %d, expected at most %d", request.Limit, maxHistoryLimit)
	}
	var active *rib.Table
	var current *history.Interval
	err := callLoop(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway) error {
		active, current = g.RouteTable(), s.history.CopyInterval(now)
		return nil
	})
	if err != nil {
		return nil, err
	}
	query, err := parseHistoryQuery(active.Config, request, time.Now())
	if err != nil {
		return nil, err
	}
	search := history.NewSearch(query)
	if err := s.host.History.ReadIntervals(ctx, query.Start, query.End, current, search.AddInterval); err != nil {
		return nil, fmt.Errorf("read history: %w", err)
	}
	result := search.Finish()
	if query.Prefix.IsValid() {
		result.KeepRelatedPaths(s.listRemoteSites(active, query.Prefix.Addr()))
	}
	return encoder{active.Config, s.localSite}.encodeHistory(query.Period, result, int(cmp.Or(request.Limit, defaultHistoryLimit))), nil
}

// listRemoteSites returns the other sites that have address.
func (s *StatusService) listRemoteSites(active *rib.Table, address netip.Addr) []mesh.SiteID {
	destination, _ := active.LookupDestination(address)
	return slices.DeleteFunc(slices.Clone(active.ListDestinationSites(destination)), func(site mesh.SiteID) bool { return site == s.localSite })
}

func parseHistoryQuery(active *config.Config, request *pathmeshv1.GetHistoryRequest, now time.Time) (query history.Query, err error) {
	if query.Period, err = parseHistoryPeriod(request, now); err != nil {
		return query, err
	}
	if query.Prefix, query.Port, err = parseHistoryAddress(strings.TrimSpace(request.Address)); err != nil {
		return query, err
	}
	if request.Policy != "" {
		query.Policy = active.Policies.ByName(request.Policy)
		if query.Policy == nil {
			return query, newUnknownNameError(active, "policy", request.Policy)
		}
	}
	if request.Site != "" {
		query.Site, err = findSiteID(active, request.Site)
	}
	return query, err
}

func parseHistoryPeriod(request *pathmeshv1.GetHistoryRequest, now time.Time) (history.Period, error) {
	period := history.Period{End: now}
	if request.EndTime != nil {
		period.End = request.EndTime.AsTime()
	}
	period.Start = period.End.Add(-defaultHistoryPeriod)
	if request.StartTime != nil {
		period.Start = request.StartTime.AsTime()
	}
	formatTime := func(value time.Time) string { return value.UTC().Format(time.RFC3339) }
	if period.Start.After(now) {
		return period, newInvalidArgumentf("the period starts at %s, but the gateway's clock reads %s", formatTime(period.Start),
			formatTime(now))
	}
	if duration := period.End.Sub(period.Start); duration <= 0 || duration > maxHistoryPeriod {
		return period, newInvalidArgumentf("the period from %s to %s lasts %v, expected more than 0 and at most %v",
			formatTime(period.Start), formatTime(period.End), duration, maxHistoryPeriod)
	}
	if period.End.After(now) {
		period.End = now
	}
	return period, nil
}

// parseHistoryAddress returns an invalid prefix for empty text, and the port 0 if text has none.
func parseHistoryAddress(text string) (netip.Prefix, uint16, error) {
	if text == "" {
		return netip.Prefix{}, 0, nil
	}
	if prefix, err := netip.ParsePrefix(text); err == nil {
		return prefix.Masked(), 0, nil
	}
	endpoint, err := parseTupleEndpoint("address", text)
	address := endpoint.Addr()
	return netip.PrefixFrom(address, address.BitLen()), endpoint.Port(), err
}

// ListPathSamples implements the status API.
func (s *StatusService) ListPathSamples(
	ctx context.Context, request *pathmeshv1.ListPathSamplesRequest,
) (*pathmeshv1.ListPathSamplesResponse, error) {
	var active *config.Config
	var samplesByPath map[mesh.Path][]history.TimedSample
	maxAge := cmp.Or(time.Duration(request.MaxAgeSeconds)*time.Second, history.RecentDuration)
	err := callLoop(ctx, s.loop, func(now mesh.Time, g *gateway.Gateway) error {
		site, err := findSiteID(g.Config(), request.Site)
		active, samplesByPath = g.Config(), s.history.ListRecentSamples(now, site, maxAge)
		return err
	})
	if err != nil {
		return nil, err
	}
	response := &pathmeshv1.ListPathSamplesResponse{Time: timestamppb.Now()}
	for _, path := range slices.SortedFunc(maps.Keys(samplesByPath), comparePaths) {
		message := &pathmeshv1.PathSamples{Path: encoder{active, s.localSite}.encodePath(path)}
		for _, timed := range samplesByPath[path] {
			sample := encodeSample(timed.Sample)
			sample.Time = timestamppb.New(timed.Time)
			message.Samples = append(message.Samples, sample)
		}
		response.Paths = append(response.Paths, message)
	}
	return response, nil
}

// comparePaths orders the paths to one site.
func comparePaths(a, b mesh.Path) int {
	return cmp.Or(cmp.Compare(a.Relay, b.Relay), cmp.Compare(a.Local, b.Local), cmp.Compare(a.Remote, b.Remote))
}
