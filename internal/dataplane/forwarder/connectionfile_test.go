package forwarder

import (
	"os"
	"path/filepath"
	"testing"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

func newNumberedKey(number int) flow.TupleKey {
	return flow.TupleKey{SourcePort: uint16(number), DestinationPort: uint16(number >> 16), Protocol: 6}
}

func TestConnectionFileHoldsEachChange(t *testing.T) {
	const recordSize = 41
	log := connectionLog{path: filepath.Join(t.TempDir(), "connections.bin"), set: newConnectionSet()}
	checkFile := func(expectedRecordCount int, expectedInitiators ...mesh.SiteID) {
		t.Helper()
		if err := log.saveChanges(); err != nil {
			t.Fatal(err)
		}
		data, _ := os.ReadFile(log.path)
		loaded, err := readConnections(log.path)
		if err != nil || len(data) != expectedRecordCount*recordSize {
			t.Errorf("the file has %d bytes and the error %v, expected %d records", len(data), err, expectedRecordCount)
		}
		for number, expected := range expectedInitiators {
			if initiator := loaded.findInitiator(newNumberedKey(number)); initiator != expected {
				t.Errorf("connection %d has the initiator %d, expected %d", number, initiator, expected)
			}
		}
	}
	log.set.storeRecord(cutOffRecord{newNumberedKey(0), 3})
	log.set.storeRecord(cutOffRecord{newNumberedKey(1), 3})
	checkFile(2, 3, 3)
	log.set.deleteKey(newNumberedKey(0))
	log.set.storeRecord(cutOffRecord{newNumberedKey(1), 4})
	checkFile(5, 0, 4)
	for range minCompactedCount {
		log.set.storeRecord(cutOffRecord{newNumberedKey(2), 3})
		log.set.deleteKey(newNumberedKey(2))
	}
	checkFile(1, 0, 4, 0)
	if err := os.Remove(log.path); err != nil {
		t.Fatal(err)
	}
	log.set.storeRecord(cutOffRecord{newNumberedKey(0), 3})
	checkFile(2, 3, 4)
}

func TestFullConnectionSetReplacesTheLeastRecentlyActive(t *testing.T) {
	set := newConnectionSet()
	for number := range maxConnectionCount {
		set.storeRecord(cutOffRecord{newNumberedKey(number), 3})
	}
	set.storeRecord(cutOffRecord{newNumberedKey(0), 3})
	set.storeRecord(cutOffRecord{newNumberedKey(maxConnectionCount), 3})
	for number, expected := range []mesh.SiteID{3, 0, 3} {
		if initiator := set.findInitiator(newNumberedKey(number)); initiator != expected {
			t.Errorf("connection %d has the initiator %d, expected %d", number, initiator, expected)
		}
	}
}
