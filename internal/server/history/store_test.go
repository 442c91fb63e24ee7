package history

import (
	"errors"
	"io/fs"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
)

func newTestStore(tb testing.TB) *Store {
	store := NewStore(filepath.Join(tb.TempDir(), DirectoryName), slog.New(slog.NewTextHandler(tb.Output(), nil)))
	store.readFreeSize = func(string) (int64, error) { return 1 << 40, nil }
	return store
}

func searchStore(tb testing.TB, store *Store, query Query, current *Interval) *Result {
	tb.Helper()
	search := NewSearch(query)
	if err := store.ReadIntervals(tb.Context(), query.Start, query.End, current, search.AddInterval); err != nil {
		tb.Fatal(err)
	}
	return search.Finish()
}

func getMinuteTime(minute int) time.Time { return testEpoch.Add(time.Duration(minute) * time.Minute) }

// newInterval returns the interval that starts minute minutes after testEpoch. Its one event has that number as its version.
func newInterval(minute int) *Interval {
	return &Interval{
		StartUnixMs: getMinuteTime(minute).UnixMilli(), Length: 60_000,
		Events: []EventRecord{{Kind: gateway.EventVersionApplied, Version: uint64(minute)}},
	}
}

// newHubInterval returns the interval of a hub in an outage: every list is as long as the recorder permits.
func newHubInterval(minute int) *Interval {
	interval, summary := newInterval(minute), Summary{Mean: newQuality(80, 3, 7), Worst: newQuality(120, 9, 12), MeasuredSeconds: 60}
	for index := range mesh.SiteID(12000) {
		interval.Paths = append(interval.Paths,
			PathRecord{Path: PathKey{Site: 1 + index/4, Uplinks: uint8(index % 4)}, Summary: summary})
	}
	incident := Incident{
		First: 1000, Last: 59000, Seconds: 60, Breaches: gateway.BreachLoss, Summary: summary, Limits: newQuality(150, 30, 1),
	}
	for index := range maxCriticalRecordCount + maxOtherRecordCount {
		isCritical, usage := index >= maxOtherRecordCount, Usage{Path: PathKey{Site: mesh.SiteID(1 + index)}, Policy: 3}
		key := FlowKey{
			Protocol: 17, Source: netip.AddrPortFrom(callerAddress, uint16(index)), Destination: netip.MustParseAddrPort("10.0.7.9:5004"),
		}
		interval.Flows = append(interval.Flows,
			FlowRecord{Flow: key, Usage: usage, Last: 59000, Incident: &incident, isCritical: isCritical})
		interval.Moves = append(interval.Moves,
			MoveRecord{Time: 30000, Flow: key, Usage: usage, From: usage.Path, isCritical: isCritical})
		interval.Breaches = append(interval.Breaches,
			BreachRecord{Usage: usage, PeakFlowCount: 1, Incident: incident, isCritical: isCritical})
	}
	return interval
}

func saveIntervals(store *Store, intervals ...*Interval) {
	for _, interval := range intervals {
		store.Enqueue(interval)
		store.Flush()
	}
}

// expectMinutes checks which of the intervals of newInterval a query of the first hour finds.
func expectMinutes(t *testing.T, store *Store, expected ...uint64) *Result {
	t.Helper()
	result := searchStore(t, store, Query{Period: Period{testEpoch, testEpoch.Add(time.Hour)}}, &Interval{})
	var minutes []uint64
	for _, event := range result.Events {
		minutes = append(minutes, event.Record.Version)
	}
	if !slices.Equal(minutes, expected) {
		t.Fatalf("found the minutes %v, expected %v", minutes, expected)
	}
	return result
}

func measureFiles(t *testing.T, store *Store) (count int, size int64) {
	t.Helper()
	entries, err := os.ReadDir(store.directory)
	for _, entry := range entries {
		info, statErr := entry.Info()
		err = errors.Join(err, statErr)
		if statErr == nil {
			size += info.Size()
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return len(entries), size
}

func TestDamageAtAnyByteCostsOnlyItsFrame(t *testing.T) {
	var frames [3][]byte
	for minute := range frames {
		frames[minute], _ = encodeFrame(newInterval(minute), routineFrameSize, maxFrameSize)
	}
	for index := range frames[1] {
		flipped := slices.Clone(frames[1])
		flipped[index] ^= 0x10
		for name, damaged := range map[string][]byte{
			"torn": frames[1][:index], "flipped": flipped, "zeroed": append(slices.Clone(frames[1][:index]), make([]byte, 4096)...),
		} {
			intervals := slices.Collect(decodeFrames(slices.Concat(frames[0], damaged, frames[2])))
			// The bytes that follow a torn frame can complete it, and then it is intact.
			intervals = slices.DeleteFunc(intervals, func(i *Interval) bool { return name == "zeroed" && i.Events[0].Version == 1 })
			if len(intervals) != 2 || intervals[0].Events[0].Version != 0 || intervals[1].Events[0].Version != 2 {
				t.Fatalf("%s at byte %d: decoded %+v, expected the first and the third interval", name, index, intervals)
			}
		}
	}
}

func TestRestartAppendsAfterATornWrite(t *testing.T) {
	store := newTestStore(t)
	saveIntervals(store, newInterval(0), newInterval(1))
	_, size := measureFiles(t, store)
	if err := os.Truncate(store.getFilePath(testEpoch), size-5); err != nil {
		t.Fatal(err)
	}
	restarted := newTestStore(t)
	restarted.directory = store.directory
	saveIntervals(restarted, newInterval(2))
	result := expectMinutes(t, restarted, 0, 2)
	if gap := result.Gaps[0]; !gap.Start.Equal(getMinuteTime(1)) || !gap.End.Equal(getMinuteTime(2)) {
		t.Errorf("gaps %v, expected the second minute first", result.Gaps)
	}
	if info, err := os.Stat(store.getFilePath(testEpoch)); err != nil || info.Mode() != fs.FileMode(0o600) {
		t.Errorf("file %v, error %v, expected the mode 0600 for a file with addresses", info, err)
	}
}

func TestHubInAnOutageKeepsEveryMinuteWithinItsFile(t *testing.T) {
	t.Parallel()
	if maxFileCount*maxFileSize > 100e6 {
		t.Errorf("%d files of %d bytes exceed 100 MB", maxFileCount, maxFileSize)
	}
	store, interval := newTestStore(t), newHubInterval(0)
	for minute := range 60 {
		interval.StartUnixMs = getMinuteTime(minute).UnixMilli()
		saveIntervals(store, interval)
	}
	if _, size := measureFiles(t, store); size > maxFileSize || store.DroppedCount() != 0 {
		t.Errorf("the file has %d bytes after %d drops, expected at most %d and none", size, store.DroppedCount(), maxFileSize)
	}
	for minute, minFlowCount := range map[int]int{0: 250, 30: 25, 59: 25} {
		result := searchStore(t, store, Query{Period: Period{getMinuteTime(minute), getMinuteTime(minute + 1)}}, &Interval{})
		if len(result.Flows) < minFlowCount || len(result.Moves) < minFlowCount || result.Incomplete&KindFlows == 0 {
			t.Errorf("minute %d has %d flows and %d moves, expected %d of each, marked incomplete", minute, len(result.Flows),
				len(result.Moves), minFlowCount)
		}
	}
	// A crash loop adds intervals to an hour that is already full.
	saveIntervals(store, interval, interval, interval)
	if _, size := measureFiles(t, store); size > maxFileSize {
		t.Errorf("the file has %d bytes, expected at most %d", size, maxFileSize)
	}
}

func TestRetentionKeepsSevenDaysWhateverTheClockDoes(t *testing.T) {
	store := newTestStore(t)
	for hour := -24; hour <= 7*24; hour++ {
		saveIntervals(store, newInterval(60*hour))
	}
	expectMinutes(t, store, 0)
	if count, _ := measureFiles(t, store); count != maxFileCount {
		t.Errorf("%d files, expected %d", count, maxFileCount)
	}
	const year = 365 * 24 * 60
	saveIntervals(store, newInterval(-57*year), newInterval(year), newInterval(7*24*60+1))
	if count, _ := measureFiles(t, store); count != maxFileCount {
		t.Errorf("%d files after two steps of the clock, expected %d", count, maxFileCount)
	}
	if _, err := os.Stat(store.getFilePath(testEpoch.Add(2 * time.Hour))); err != nil {
		t.Errorf("two steps of the clock removed more than two files: %v", err)
	}
}

func TestFullDiskLosesNoStoredInterval(t *testing.T) {
	store, freeSize := newTestStore(t), int64(1<<40)
	store.readFreeSize = func(string) (int64, error) { return freeSize, nil }
	saveIntervals(store, newInterval(-60), newInterval(0))
	freeSize = 0
	for minute := 1; minute <= maxQueuedCount+2; minute++ {
		saveIntervals(store, newInterval(minute))
	}
	expectMinutes(t, store, 0, 3, 4, 5, 6, 7)
	if count, _ := measureFiles(t, store); count != 2 || store.DroppedCount() != 2 {
		t.Errorf("%d files and %d dropped intervals, expected 2 of each", count, store.DroppedCount())
	}
	freeSize = 1 << 40
	store.Flush()
	if queued := store.listQueued(); len(queued) != 0 {
		t.Errorf("%d intervals are queued, expected none once the disk has room", len(queued))
	}
	expectMinutes(t, store, 0, 3, 4, 5, 6, 7)
}

func TestSmallDiskKeepsTheNewestHours(t *testing.T) {
	store := newTestStore(t)
	store.readFreeSize = func(string) (int64, error) {
		count, _ := measureFiles(t, store)
		return minFreeSize + int64(3-count)*maxFileSize, nil
	}
	for hour := -10; hour <= 0; hour++ {
		saveIntervals(store, newInterval(60*hour), newInterval(60*hour+1))
	}
	expectMinutes(t, store, 0, 1)
	if count, _ := measureFiles(t, store); count != 3 || len(store.listQueued()) != 0 {
		t.Errorf("%d files and %d queued intervals, expected 3 and 0", count, len(store.listQueued()))
	}
}

func TestStalledDiskBlocksNeitherTheRecorderNorAQuery(t *testing.T) {
	store, stalled, resumed := newTestStore(t), make(chan struct{}), make(chan struct{})
	store.readFreeSize = func(string) (int64, error) {
		close(stalled)
		<-resumed
		return 0, nil
	}
	store.Enqueue(newInterval(0))
	var writer sync.WaitGroup
	writer.Go(store.Flush)
	defer writer.Wait()
	defer close(resumed)
	<-stalled
	for minute := 1; minute <= 20; minute++ {
		store.Enqueue(newInterval(minute))
	}
	expectMinutes(t, store, 16, 17, 18, 19, 20)
}

func TestUnreadableFileIsAGapBesideTheIntervalsInMemory(t *testing.T) {
	store := newTestStore(t)
	if err := os.MkdirAll(store.getFilePath(testEpoch), 0o700); err != nil { // reading a directory fails
		t.Fatal(err)
	}
	store.Enqueue(newInterval(59))
	if gaps := expectMinutes(t, store, 59).Gaps; len(gaps) != 1 || !gaps[0].End.Equal(getMinuteTime(59)) {
		t.Errorf("gaps %v, expected one until minute 59", gaps)
	}
}

func TestFailedWriteIsRetried(t *testing.T) {
	store := newTestStore(t)
	if err := os.MkdirAll(store.getFilePath(testEpoch), 0o700); err != nil {
		t.Fatal(err)
	}
	saveIntervals(store, newInterval(0))
	if err := os.Remove(store.getFilePath(testEpoch)); err != nil {
		t.Fatal(err)
	}
	saveIntervals(store, newInterval(1))
	store.queued = nil
	expectMinutes(t, store, 0, 1)
}

func FuzzDecodeFrames(f *testing.F) {
	frame, _ := encodeFrame(newHubInterval(0), 600, 1200)
	f.Add(frame[frameHeaderSize:])
	f.Fuzz(func(t *testing.T, payload []byte) {
		search := NewSearch(Query{Period: Period{testEpoch, testEpoch.Add(time.Hour)}})
		// Once as a file, and once behind a valid checksum, which a mutation would otherwise never pass.
		for interval := range decodeFrames(append(newFrame(payload), payload...)) {
			search.AddInterval(interval)
		}
		if result := search.Finish(); len(result.Flows) > len(payload) {
			t.Errorf("%d flows from %d bytes", len(result.Flows), len(payload))
		}
	})
}

// BenchmarkHubDay searches a day in which every file is full.
func BenchmarkHubDay(b *testing.B) {
	store, interval := newTestStore(b), newHubInterval(0)
	startTime := time.Now()
	for minute := range 24 * 60 {
		interval.StartUnixMs = getMinuteTime(minute).UnixMilli()
		saveIntervals(store, interval)
	}
	writeTime := time.Since(startTime) / (24 * 60)
	for b.Loop() {
		searchStore(b, store, Query{Period: Period{testEpoch, testEpoch.Add(24 * time.Hour)}}, &Interval{})
	}
	b.ReportMetric(float64(writeTime.Microseconds()), "µs/write")
}
