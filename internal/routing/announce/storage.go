package announce

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// The file lets a gateway route at once after a restart, also during a split. It is one update message with every whole set.
// It is a cache: loading verifies each signature, and the neighbors supply whatever is missing or out of date.
const (
	fileName         = "routes.bin"
	minWriteInterval = 5 * time.Second
	// maxWriteRate, in bytes per second, limits the wear of flash memory to 350 MB a day while routes keep changing.
	maxWriteRate = 4000
)

// Storage is the data directory. Its methods block.
type Storage interface {
	// ReadFile returns nil if the file does not exist.
	ReadFile(name string) ([]byte, error)
	ReplaceFile(name string, data []byte) error
}

type storageState struct {
	isModified    bool
	nextWriteTime mesh.Time // mesh.Never during a write
}

func (s *Speaker) loadAnnouncements() {
	data, err := s.options.Storage.ReadFile(fileName)
	var stored message
	if err == nil && data != nil {
		stored, err = parseMessage(data)
	}
	if err != nil {
		s.options.Logger.Warn("learned routes are missing until a peer sends them", "file", fileName, "error", err)
	}
	for _, entry := range stored.records {
		s.applyRecord(entry, 0)
	}
	s.storage.isModified = false
}

// storeAnnouncements starts a write if one is due. It waits for the first of a burst of changes to settle.
func (s *Speaker) storeAnnouncements(now mesh.Time) {
	if !s.storage.isModified {
		s.storage.nextWriteTime = max(s.storage.nextWriteTime, now.Add(time.Second))
	}
	if now < s.storage.nextWriteTime {
		return
	}
	stored := message{messageType: messageUpdate}
	for entry := range s.database.iterateChangesSince(0) {
		stored.records = append(stored.records, entry.encodeFrom(0))
	}
	data, storage := stored.encode(), s.options.Storage
	s.storage = storageState{nextWriteTime: mesh.Never}
	s.options.Executor.Submit(func() error { return storage.ReplaceFile(fileName, data) }, func(now mesh.Time, err error) {
		s.storage.nextWriteTime = now.Add(max(minWriteInterval, time.Duration(len(data))*time.Second/maxWriteRate))
		if err != nil {
			s.storage = storageState{isModified: true, nextWriteTime: s.storage.nextWriteTime.Add(time.Minute)}
			s.options.Logger.Warn("a restart would begin with older learned routes", "file", fileName, "error", err)
		}
	})
}
