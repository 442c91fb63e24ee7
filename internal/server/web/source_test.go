package web

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
)

// fakeSource is a healthy gateway with three uplinks and two peers. While a page polls it, change it only in update.
type fakeSource struct {
	mutex     sync.Mutex
	status    *pathmeshv1.GetStatusResponse
	err       error
	peers     []string
	pathState string
	// isDownAt tells whether the one path to each peer was down at a time in the minute of sampleEndTime.
	isDownAt func(second int) bool
	// isMonitoredAt tells whether that path has a sample then.
	isMonitoredAt func(second int) bool
	events        []*pathmeshv1.Event
}

// sampleEndTime is the fake gateway's clock.
var sampleEndTime = time.Date(2027, 1, 8, 3, 13, 0, 0, time.Local)

func newFakeSource() *fakeSource {
	status := &pathmeshv1.GetStatusResponse{Site: "east-1", Version: 7, ConfigState: "confirmed", PeerCount: 20, ReachablePeerCount: 20}
	status.Health = &pathmeshv1.SiteHealth{State: "healthy"}
	for _, name := range []string{"mpls", "isp", "lte"} {
		status.Health.Uplinks = append(status.Health.Uplinks, &pathmeshv1.UplinkHealth{Name: name, State: "up", Summary: "up"})
		status.Uplinks = append(status.Uplinks, &pathmeshv1.UplinkStatus{
			Name: name, State: "up", Transport: "broadband", Listen: "192.0.2.10:7470",
			CapacityBps: 50e6, Quality: &pathmeshv1.Quality{LatencyMs: 20},
		})
	}
	return &fakeSource{
		status: status, peers: []string{"hub", "west-1"}, pathState: "alive",
		isDownAt: func(int) bool { return false }, isMonitoredAt: func(int) bool { return true },
	}
}

func (f *fakeSource) update(change func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change()
}

func (f *fakeSource) addEvents(count int, event *pathmeshv1.Event) {
	f.update(func() {
		for range count {
			added := proto.CloneOf(event)
			added.Sequence, added.Time = uint64(len(f.events)+1), timestamppb.Now()
			f.events = append(f.events, added)
		}
	})
}

func newPathStatus(site, uplink, state string) *pathmeshv1.PathStatus {
	return &pathmeshv1.PathStatus{
		Path: &pathmeshv1.Path{Site: site, LocalUplink: uplink, RemoteUplink: uplink}, State: state,
		Measurements: &pathmeshv1.PathMeasurements{LatencyMs: 12.5, SampleCount: 10},
	}
}

func (f *fakeSource) GetStatus(context.Context, *pathmeshv1.GetStatusRequest) (*pathmeshv1.GetStatusResponse, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return proto.CloneOf(f.status), f.err
}

func (f *fakeSource) ListPeers(context.Context, *pathmeshv1.ListPeersRequest) (*pathmeshv1.ListPeersResponse, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	response := &pathmeshv1.ListPeersResponse{}
	for _, site := range f.peers {
		response.Peers = append(response.Peers, &pathmeshv1.PeerStatus{Site: site})
	}
	return response, nil
}

func (f *fakeSource) ListPaths(_ context.Context, request *pathmeshv1.ListPathsRequest) (*pathmeshv1.ListPathsResponse, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	status := newPathStatus(request.Site, "isp", f.pathState)
	if f.status.GetRedundancy().GetRepair() != nil {
		status.RepairMethods, status.Standbys = []string{"parity"}, []*pathmeshv1.Path{newPathStatus(request.Site, "lte", "").Path}
	}
	return &pathmeshv1.ListPathsResponse{Paths: []*pathmeshv1.PathStatus{status}}, nil
}

func (f *fakeSource) ListPathSamples(
	_ context.Context, request *pathmeshv1.ListPathSamplesRequest,
) (*pathmeshv1.ListPathSamplesResponse, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	path := &pathmeshv1.PathSamples{Path: newPathStatus(request.Site, "isp", "").Path}
	for second := 0; second <= 60; second += 2 {
		sample := &pathmeshv1.QualitySample{
			Time: timestamppb.New(sampleEndTime.Add(time.Duration(second-60) * time.Second)), Down: f.isDownAt(second),
		}
		if !sample.Down {
			sample.Quality = &pathmeshv1.Quality{LatencyMs: 12.5}
		}
		if f.isMonitoredAt(second) && (request.MaxAgeSeconds == 0 || 60-second <= int(request.MaxAgeSeconds)) {
			path.Samples = append(path.Samples, sample)
		}
	}
	return &pathmeshv1.ListPathSamplesResponse{Paths: []*pathmeshv1.PathSamples{path}, Time: timestamppb.New(sampleEndTime)}, nil
}

func (f *fakeSource) ListEvents(_ context.Context, request *pathmeshv1.ListEventsRequest) (*pathmeshv1.ListEventsResponse, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if request.Previous {
		return &pathmeshv1.ListEventsResponse{}, nil
	}
	return &pathmeshv1.ListEventsResponse{Events: slices.Clone(f.events[request.AfterSequence:])}, nil
}
