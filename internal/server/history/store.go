package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/sys/wakeup"
)

// DirectoryName is the subdirectory of a gateway's data directory that holds the history.
const DirectoryName = "history"

const (
	// There is one file for each hour of 7 days and one for the current hour. Together they stay under 100 MB.
	maxFileCount   = 7*24 + 1
	maxFileSize    = 576 << 10
	fileNameLayout = "2006-01-02T15.log" // in UTC
	// routineFrameSize is the space that every interval can count on. The rest of a file is for incidents of critical flows,
	// of which one interval may take up to maxFrameSize.
	routineFrameSize = 7 << 10
	maxFrameSize     = 64 << 10

	// minFreeSize of the disk is left to the configuration, without which the gateway cannot work.
	minFreeSize = 64 << 20
	// maxQueuedCount intervals wait in memory for a disk that is stalled, full or failing. Queries include them.
	maxQueuedCount = 5
	// readPause follows each decoded interval, so that a long query leaves a single processor to routing.
	readPause = 200 * time.Microsecond
)

// Store keeps intervals on disk. It is safe for concurrent use.
type Store struct {
	directory    string
	logger       *slog.Logger
	readFreeSize func(directory string) (int64, error)
	wakeups      chan struct{}
	readPermit   chan struct{} // held by the one query that may run
	droppedCount atomic.Uint64
	isFailing    bool // used only by Flush

	mutex  sync.Mutex
	queued []*Interval
}

// NewStore returns a Store in directory, which it creates with the first write.
func NewStore(directory string, logger *slog.Logger) *Store {
	return &Store{
		directory: directory, logger: logger, readFreeSize: readFreeSize,
		wakeups: make(chan struct{}, 1), readPermit: make(chan struct{}, 1),
	}
}

func readFreeSize(directory string) (int64, error) {
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(directory, &fileSystem); err != nil {
		return 0, fmt.Errorf("read the free space of %s: %w", directory, err)
	}
	if fileSystem.Blocks == 0 { // a file system without a limit
		return minFreeSize + maxFileSize, nil
	}
	return int64(fileSystem.Bavail) * int64(fileSystem.Frsize), nil //nolint:unconvert // Frsize has 32 bits on some platforms.
}

// Enqueue passes interval to Run. It never blocks: a full queue drops its oldest interval.
func (s *Store) Enqueue(interval *Interval) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.queued) == maxQueuedCount {
		s.queued = slices.Delete(s.queued, 0, 1)
		s.droppedCount.Add(1)
	}
	s.queued = append(s.queued, interval)
	wakeup.Send(s.wakeups)
}

// DroppedCount returns the number of intervals that never reached the disk.
func (s *Store) DroppedCount() uint64 { return s.droppedCount.Load() }

func (s *Store) listQueued() []*Interval {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.queued)
}

// Run writes the queued intervals until ctx is done.
func (s *Store) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.wakeups:
			s.Flush()
		}
	}
}

// Flush writes the queued intervals. After an error the rest stay queued. It must not be called during Run.
func (s *Store) Flush() {
	for _, interval := range s.listQueued() {
		err := s.writeInterval(interval)
		if err != nil && !s.isFailing {
			s.logger.Warn("history is not being saved", "error", err)
		} else if err == nil && s.isFailing {
			s.logger.Info("history is being saved again")
		}
		s.isFailing = err != nil
		if s.isFailing {
			return
		}
		s.mutex.Lock()
		s.queued = slices.DeleteFunc(s.queued, func(queued *Interval) bool { return queued == interval })
		s.mutex.Unlock()
	}
}

func (s *Store) getFilePath(hour time.Time) string {
	return filepath.Join(s.directory, hour.UTC().Format(fileNameLayout))
}

// writeInterval does not sync: that would delay the configuration's own syncs, to save measurements.
func (s *Store) writeInterval(interval *Interval) error {
	if err := os.Mkdir(s.directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	startTime := interval.GetTime(0)
	hour := startTime.Truncate(time.Hour)
	if err := s.removeOldFiles(hour); err != nil {
		return err
	}
	file, err := os.OpenFile(s.getFilePath(hour), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	laterIntervalCount := int((time.Hour - 1 - startTime.Sub(hour)) / IntervalDuration)
	return errors.Join(s.appendFrame(file, interval, laterIntervalCount), file.Close())
}

func (s *Store) appendFrame(file *os.File, interval *Interval, laterIntervalCount int) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	remainingSize := int(maxFileSize - min(info.Size(), maxFileSize))
	// Restarts and steps of the clock add intervals to an hour. If they have used the reserve, the rest is shared equally.
	maxSize := max(remainingSize-laterIntervalCount*routineFrameSize, remainingSize/(laterIntervalCount+1))
	frame, err := encodeFrame(interval, routineFrameSize, min(maxSize, maxFrameSize))
	if err != nil {
		return err
	}
	if len(frame) > remainingSize {
		s.droppedCount.Add(1)
		return nil
	}
	_, err = file.Write(frame)
	return err
}

// listHours returns the hours that have a file, oldest first.
func (s *Store) listHours() (hours []time.Time, err error) {
	entries, err := os.ReadDir(s.directory)
	for _, entry := range entries {
		if hour, err := time.Parse(fileNameLayout, entry.Name()); err == nil {
			hours = append(hours, hour)
		}
	}
	return hours, err
}

// ReadLastIntervals visits the intervals before end in the last three files that can have any, however long ago those were written.
// The last may hold only later intervals, and the one before it only a minute.
func (s *Store) ReadLastIntervals(ctx context.Context, end time.Time, visit func(*Interval)) error {
	hours, err := s.listHours()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	hours = slices.DeleteFunc(hours, end.Before)
	for _, hour := range hours[max(len(hours)-3, 0):] {
		err := s.ReadIntervals(ctx, hour, hour.Add(time.Hour), &Interval{}, func(interval *Interval) {
			if start := interval.GetTime(0); !start.Before(hour) && start.Before(end) {
				visit(interval)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// removeOldFiles makes room for a frame in the file of hour. It goes by count and by distance from hour, not by age,
// so that a clock that is wrong for a while costs one file an hour instead of all.
func (s *Store) removeOldFiles(hour time.Time) error {
	others, err := s.listHours()
	if err != nil {
		return err
	}
	others = slices.DeleteFunc(others, hour.Equal)
	slices.SortFunc(others, func(a, b time.Time) int {
		return cmp.Or(cmp.Compare(b.Sub(hour).Abs(), a.Sub(hour).Abs()), a.Compare(b))
	})
	for ; len(others) >= maxFileCount; others = others[1:] {
		if err := os.Remove(s.getFilePath(others[0])); err != nil {
			return err
		}
	}
	return s.ensureFreeSpace(others)
}

// ensureFreeSpace removes files from the front of hours if the history's own growth has reached minFreeSize.
// If more than one file's worth is missing, another program is filling the disk, and removing files would only lose them.
func (s *Store) ensureFreeSpace(hours []time.Time) error {
	for {
		freeSize, err := s.readFreeSize(s.directory)
		if err != nil || freeSize >= minFreeSize {
			return err
		}
		if len(hours) == 0 || freeSize < minFreeSize-maxFileSize {
			return fmt.Errorf("the disk of %s has %d MiB free, expected at least %d", s.directory, freeSize>>20, minFreeSize>>20)
		}
		if err := os.Remove(s.getFilePath(hours[0])); err != nil {
			return err
		}
		hours = hours[1:]
	}
}

// ReadIntervals visits each interval that overlaps the period from start to end, in the order of recording within each hour.
// current is the recorder's interval, copied before the call. What cannot be read is omitted, like a damaged frame.
func (s *Store) ReadIntervals(ctx context.Context, start, end time.Time, current *Interval, visit func(*Interval)) error {
	// An interval moves from the recorder to the queue to the disk, so reading in that order misses none.
	inMemory := append(s.listQueued(), current)
	select {
	case s.readPermit <- struct{}{}:
		defer func() { <-s.readPermit }()
	case <-ctx.Done():
		return ctx.Err()
	}
	visitedStarts := make(map[int64]bool)
	visitOnce := func(interval *Interval) {
		if !visitedStarts[interval.StartUnixMs] && interval.GetTime(0).Before(end) && interval.GetTime(interval.Length).After(start) {
			visitedStarts[interval.StartUnixMs] = true
			visit(interval)
		}
	}
	// An interval is in the file of its start, and lasts until the first round of the next minute.
	for hour := start.Add(-2 * IntervalDuration).Truncate(time.Hour); hour.Before(end); hour = hour.Add(time.Hour) {
		data, err := s.readFile(hour)
		if err != nil {
			s.logger.Warn("cannot read a file of the quality history", "error", err)
		}
		for interval := range decodeFrames(data) {
			visitOnce(interval)
			time.Sleep(readPause)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	for _, interval := range inMemory {
		visitOnce(interval)
	}
	return nil
}

// readFile returns nothing for an hour without a file.
func (s *Store) readFile(hour time.Time) ([]byte, error) {
	file, err := os.Open(s.getFilePath(hour))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(io.LimitReader(file, maxFileSize))
	return data, errors.Join(err, file.Close())
}
