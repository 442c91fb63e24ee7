package apiserver

import (
	"maps"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/client"
	"pathmesh.example/pathmesh/internal/mesh"
)

const reportTime = mesh.Time(time.Hour)

func newReport(readTime mesh.Time, paths ...*pathmeshv1.PathCounters) *pathmeshv1.ReportCountersRequest {
	return &pathmeshv1.ReportCountersRequest{BoottimeNs: int64(readTime), Paths: paths}
}

// listSentCounters returns one sent packet on the paths to siteCount sites.
func listSentCounters(siteCount int) (paths []*pathmeshv1.PathCounters) {
	for index := range siteCount {
		paths = append(paths, &pathmeshv1.PathCounters{Path: &pathmeshv1.Path{SiteId: uint32(index + 1)}, Sent: 1})
	}
	return paths
}

// newReportingFixture returns a data plane whose stream has reported one path at reportTime.
func newReportingFixture(tb testing.TB) (*externalDataPlane, *flowSubscriber) {
	tb.Helper()
	dataPlane, subscriber := &externalDataPlane{}, &flowSubscriber{}
	if err := dataPlane.handleReport(reportTime, subscriber, newReport(reportTime, listSentCounters(1)...)); err != nil {
		tb.Fatal(err)
	}
	return dataPlane, subscriber
}

func TestCountersKeepTheirValuesUntilTheNextReportOfTheirPath(t *testing.T) {
	dataPlane, subscriber := newReportingFixture(t)
	relayed := &pathmeshv1.PathCounters{
		Path: &pathmeshv1.Path{SiteId: 2, RelayId: 3, LocalUplinkIndex: 1, RemoteUplinkIndex: 2, RelayInUplinkIndex: 3},
		Sent: 1, Received: 2, Expected: 3, DelayCount: 4, DelaySumUs: 5, JitterSumUs: 6,
	}
	if err := dataPlane.handleReport(reportTime+2, subscriber, newReport(reportTime+1, relayed)); err != nil {
		t.Fatal(err)
	}
	for path, expected := range map[mesh.Path]mesh.DataCounters{
		{Site: 1}: {Sent: 1},
		{Site: 2}: {},
		{Site: 2, Relay: 3, Local: 1, Remote: 2, RelayIn: 3}: {Sent: 1, Received: 2, Expected: 3, DelayCount: 4, DelaySum: 5, JitterSum: 6},
	} {
		expected.ReadTime = reportTime + 1
		if counters := dataPlane.ReadCounters(path); counters != expected {
			t.Errorf("path %+v has the counters %+v, expected %+v", path, counters, expected)
		}
	}
	expiryTime := (reportTime + 1).Add(maxReadingAge)
	_, wasStale := dataPlane.selectAttachment(expiryTime)
	if attached, isStale := dataPlane.selectAttachment(expiryTime + 1); wasStale || !isStale || attached == nil {
		t.Errorf("expected the reading to be fresh for exactly %v, and the data plane to stay attached", maxReadingAge)
	}
}

func TestInvalidReportChangesNothing(t *testing.T) {
	withPath := func(path *pathmeshv1.Path) *pathmeshv1.ReportCountersRequest {
		return newReport(reportTime, append(listSentCounters(2), &pathmeshv1.PathCounters{Path: path})...)
	}
	for expectedText, request := range map[string]*pathmeshv1.ReportCountersRequest{
		"boottime_ns is 0":                     newReport(0),
		"expected a reading of CLOCK_BOOTTIME": newReport(reportTime + 1),
		"at least the previous report's":       newReport(reportTime - 1),
		"the report has 8193 paths":            newReport(reportTime, listSentCounters(maxPathsPerReport+1)...),
		"paths[2].path: site_id is missing":    withPath(&pathmeshv1.Path{Site: "site-1"}),
		"an uplink index is 256":               withPath(&pathmeshv1.Path{SiteId: 1, LocalUplinkIndex: 256}),
		"paths[0].sent_bytes: 9 elements": newReport(reportTime, &pathmeshv1.PathCounters{
			Path: &pathmeshv1.Path{SiteId: 2}, SentBytes: make([]uint64, 9),
		}),
		"relay_id is missing": withPath(&pathmeshv1.Path{SiteId: 1, RelayOutUplinkIndex: 1}),
	} {
		dataPlane, subscriber := newReportingFixture(t)
		err := dataPlane.handleReport(reportTime, subscriber, request)
		if err == nil || !strings.Contains(err.Error(), expectedText) || dataPlane.readings.Len() != 1 {
			t.Errorf("error %v and %d paths, expected %q and 1", err, dataPlane.readings.Len(), expectedText)
		}
	}
}

func TestOnlyOneDataPlaneReports(t *testing.T) {
	dataPlane, first := newReportingFixture(t)
	second := &flowSubscriber{}
	checkError := func(subscriber *flowSubscriber, expectedText string) {
		t.Helper()
		if err := dataPlane.handleReport(reportTime, subscriber, newReport(reportTime)); err == nil ||
			!strings.Contains(err.Error(), expectedText) {
			t.Errorf("error %v, expected %q", err, expectedText)
		}
	}
	checkError(second, "failed_precondition: another stream")
	dataPlane.removeSubscriber(first)
	checkError(first, "the stream has ended")
	if err := dataPlane.handleReport(reportTime, second, newReport(reportTime)); err != nil || dataPlane.readings.Len() != 0 {
		t.Errorf("error %v and %d paths after the first stream ended, expected none", err, dataPlane.readings.Len())
	}
	dataPlane.SendPadding(mesh.Path{Site: 1}, 10)
	dataPlane.flushRequests(nil)
	if len(first.pathBatches) != 0 || len(second.takeBatch().padding) != 1 {
		t.Error("expected the padding request on the second stream only")
	}
	dataPlane = &externalDataPlane{hasForwarder: true}
	checkError(second, "failed_precondition: the built-in forwarder")
}

func TestLargeReadingTakesEffectWithItsLastPartAndIsLimited(t *testing.T) {
	dataPlane, subscriber := newReportingFixture(t)
	paths := listSentCounters(maxCountedPaths + 1)
	for _, command := range client.NewReportCountersCommands(1, int64(reportTime+1), paths[:maxCountedPaths]) {
		if dataPlane.readTime != reportTime {
			t.Fatalf("read time %d before the last part, expected %d", dataPlane.readTime, reportTime)
		}
		if err := dataPlane.handleReport(reportTime+1, subscriber, command.GetReportCounters()); err != nil {
			t.Fatal(err)
		}
	}
	excess, removal := newReport(reportTime+1, paths[maxCountedPaths]), newReport(reportTime+1, &pathmeshv1.PathCounters{Path: paths[0].Path})
	if err := dataPlane.handleReport(reportTime+1, subscriber, excess); err == nil || dataPlane.readTime != reportTime+1 {
		t.Errorf("error %v and read time %d, expected resource_exhausted and %d", err, dataPlane.readTime, reportTime+1)
	}
	for _, request := range []*pathmeshv1.ReportCountersRequest{removal, excess} {
		if err := dataPlane.handleReport(reportTime+1, subscriber, request); err != nil {
			t.Errorf("replace a path: %v", err)
		}
	}
}

func FuzzReportCounters(f *testing.F) {
	for _, request := range []*pathmeshv1.ReportCountersRequest{
		newReport(reportTime, listSentCounters(3)...), newReport(-1, &pathmeshv1.PathCounters{}),
	} {
		seed, err := proto.Marshal(request)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		request := &pathmeshv1.ReportCountersRequest{}
		if decodeBinaryRequest(data, request) != nil {
			return
		}
		dataPlane, subscriber := newReportingFixture(t)
		previous := copyReadings(dataPlane)
		err := dataPlane.handleReport(2*reportTime, subscriber, request)
		if err != nil && (!maps.Equal(copyReadings(dataPlane), previous) || dataPlane.readTime != reportTime) {
			t.Errorf("the report failed with %v, but changed the counters", err)
		}
		if dataPlane.readTime < reportTime || dataPlane.readTime > 2*reportTime {
			t.Errorf("read time %d, expected %d to %d", dataPlane.readTime, reportTime, 2*reportTime)
		}
		for path := range dataPlane.readings.All() {
			if path.Site == 0 || max(path.Local, path.Remote, path.RelayIn, path.RelayOut) >= mesh.MaxUplinks {
				t.Errorf("stored the invalid path %+v", path)
			}
		}
	})
}

// BenchmarkReportCounters measures the largest report, without its decoding from protobuf.
func BenchmarkReportCounters(b *testing.B) {
	dataPlane, subscriber := newReportingFixture(b)
	request := newReport(reportTime, listSentCounters(maxPathsPerReport)...)
	for b.Loop() {
		if err := dataPlane.handleReport(reportTime, subscriber, request); err != nil {
			b.Fatal(err)
		}
	}
}

func copyReadings(dataPlane *externalDataPlane) map[mesh.Path]pathReading {
	readings := map[mesh.Path]pathReading{}
	for path, reading := range dataPlane.readings.All() {
		readings[path] = *reading
	}
	return readings
}
