package announce

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// The stored copies let a gateway route at once after a restart, also during a split. Each is one update message with every
// whole set. They are caches: loading verifies each signature, and the neighbors supply whatever is missing or out of date.
const fileName = "routes.bin"

// Storage is the data directory, and the markers in the runtime directory, which a reboot deletes. Its methods block.
type Storage interface {
	// ReadFile and ReadMarker return nil if there is none.
	ReadFile(name string) ([]byte, error)
	ReplaceFile(name string, data []byte) error
	ReadMarker(name string) ([]byte, error)
	WriteMarker(name string, data []byte) error
}

// storedCopy is one place at which the database is stored.
type storedCopy struct {
	read  func(name string) ([]byte, error)
	write func(name string, data []byte) error
	// The interval between writes is at least minInterval, and long enough for maxWriteRate, in bytes per second.
	minInterval  time.Duration
	maxWriteRate int

	isModified    bool
	nextWriteTime mesh.Time // mesh.Never during a write
}

// newStoredCopies returns the more recent copy first.
func newStoredCopies(storage Storage) [2]storedCopy {
	return [...]storedCopy{
		// Established flows outlast a restart of the process, and would be closed if their routes were missing.
		{read: storage.ReadMarker, write: storage.WriteMarker, minInterval: 100 * time.Millisecond, maxWriteRate: 2_000_000},
		// This rate limits the wear of flash memory to 350 MB a day while routes keep changing.
		{read: storage.ReadFile, write: storage.ReplaceFile, minInterval: 5 * time.Second, maxWriteRate: 4000},
	}
}

func (s *Speaker) loadAnnouncements() {
	for index := range s.copies {
		data, err := s.copies[index].read(fileName)
		var stored message
		if err == nil && data != nil {
			stored, err = parseMessage(data)
		}
		if err != nil {
			s.options.Logger.Warn("learned routes may be missing until a peer sends them", "file", fileName, "error", err)
		}
		for _, entry := range stored.records {
			s.applyRecord(entry, 0)
		}
	}
}

func (s *Speaker) markCopiesModified() {
	for index := range s.copies {
		s.copies[index].isModified = true
	}
}

// storeAnnouncements starts the writes that are due. A fifth of the interval precedes the first, so that a burst of changes shares it.
func (s *Speaker) storeAnnouncements(now mesh.Time) {
	for index := range s.copies {
		target := &s.copies[index]
		if !target.isModified {
			target.nextWriteTime = max(target.nextWriteTime, now.Add(target.minInterval/5))
		} else if now >= target.nextWriteTime {
			s.startWrite(target)
		}
	}
}

func (s *Speaker) startWrite(target *storedCopy) {
	stored := message{messageType: messageUpdate}
	for entry := range s.database.iterateChangesSince(0) {
		stored.records = append(stored.records, entry.encodeFrom(0))
	}
	data, write := stored.encode(), target.write
	target.isModified, target.nextWriteTime = false, mesh.Never
	s.options.Executor.Submit(func() error { return write(fileName, data) }, func(now mesh.Time, err error) {
		target.nextWriteTime = now.Add(max(target.minInterval, time.Duration(len(data))*time.Second/time.Duration(target.maxWriteRate)))
		if err != nil {
			target.isModified, target.nextWriteTime = true, target.nextWriteTime.Add(time.Minute)
			s.options.Logger.Warn("a restart may begin with older learned routes", "file", fileName, "error", err)
		}
	})
}
