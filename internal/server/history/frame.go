package history

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"pathmesh.example/pathmesh/internal/mesh"
)

// A file is a sequence of frames, big-endian:
//
//	magic (4 bytes), payload size (4), CRC-32C of the payload (4), payload: an Interval in CBOR
//
// A reader skips to the next magic after anything else, so a torn write costs only its own frame.
const (
	frameMagic      = "PMH1"
	frameHeaderSize = 12
	// listHeaderSize bounds the keys and the array headers of an Interval's lists.
	listHeaderSize = 36
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// encodeFrame returns the frame of the most important records of interval. It has at most maxSize bytes,
// unless the uplinks, their traffic and the events alone need more, and at most routineSize besides those of critical incidents.
func encodeFrame(interval *Interval, routineSize, maxSize int) ([]byte, error) {
	payload, err := cbor.Marshal(selectRecords(interval, routineSize-frameHeaderSize, maxSize-frameHeaderSize))
	if err != nil {
		return nil, fmt.Errorf("encode interval: %w", err)
	}
	return newFrame(payload), nil
}

func newFrame(payload []byte) []byte {
	frame := binary.BigEndian.AppendUint32([]byte(frameMagic), uint32(len(payload)))
	frame = binary.BigEndian.AppendUint32(frame, crc32.Checksum(payload, checksumTable))
	return append(frame, payload...)
}

// decodeFrames iterates over the intact frames in data.
func decodeFrames(data []byte) iter.Seq[*Interval] {
	return func(yield func(*Interval) bool) {
		for {
			_, afterMagic, isFound := bytes.Cut(data, []byte(frameMagic))
			if !isFound {
				return
			}
			data = afterMagic
			interval, size := decodeFrameBody(data)
			if interval != nil && !yield(interval) {
				return
			}
			data = data[size:]
		}
	}
}

// decodeFrameBody decodes what follows a magic, and returns its size. It returns nil and 0 if that is damaged.
func decodeFrameBody(data []byte) (*Interval, int) {
	const headerSize = frameHeaderSize - len(frameMagic)
	if len(data) < headerSize || binary.BigEndian.Uint32(data) > uint32(min(len(data)-headerSize, maxFrameSize)) {
		return nil, 0
	}
	payload, interval := data[headerSize:][:binary.BigEndian.Uint32(data)], new(Interval)
	if crc32.Checksum(payload, checksumTable) != binary.BigEndian.Uint32(data[4:]) || cbor.Unmarshal(payload, interval) != nil {
		return nil, 0
	}
	return interval, headerSize + len(payload)
}

// selectRecords returns the records of full that fit. Within each of the two tiers the kinds take turns, so none displaces another.
func selectRecords(full *Interval, routineSize, maxSize int) *Interval {
	kept := &Interval{StartUnixMs: full.StartUnixMs, Length: full.Length, Uplinks: full.Uplinks, Events: full.Events, Pauses: full.Pauses}
	kept.HostTraffic, kept.PolicyTraffic = full.HostTraffic, full.PolicyTraffic
	// Paths in use come first, and then the worst. The order is otherwise random, so that a hub records each path now and then.
	paths := slices.Clone(full.Paths)
	rand.Shuffle(len(paths), func(a, b int) { paths[a], paths[b] = paths[b], paths[a] })
	slices.SortFunc(paths, func(a, b PathRecord) int {
		return cmp.Or(countIf(b.isInUse)-countIf(a.isInUse), a.Summary.compareSeverity(&b.Summary))
	})

	isRefusedByDenial := func(r *MoveRecord) bool { return r.Reason == mesh.ReasonDenied && r.From.Site == 0 }
	newQueues := func(isCritical bool) []recordQueue {
		return []recordQueue{
			newRecordQueue(full.Flows, &kept.Flows,
				func(r *FlowRecord) bool { return r.Incident != nil && r.isCritical == isCritical }),
			newRecordQueue(full.Moves, &kept.Moves, func(r *MoveRecord) bool { return r.isCritical == isCritical && !isRefusedByDenial(r) }),
			newRecordQueue(full.Breaches, &kept.Breaches, func(r *BreachRecord) bool { return r.isCritical == isCritical }),
			newRecordQueue(paths, &kept.Paths, func(r *PathRecord) bool { return r.hasCriticalBreach == isCritical }),
		}
	}
	baseSize := measureRecord(kept) + listHeaderSize
	remainingSize := drainQueues(newQueues(true), maxSize-baseSize)
	// Long stays come first, so that short transactions do not displace the calls.
	byLength := slices.SortedStableFunc(slices.Values(full.Flows), func(a, b FlowRecord) int {
		return cmp.Compare(b.Last-b.First, a.Last-a.First)
	})
	healthyFlows := newRecordQueue(byLength, &kept.Flows, func(r *FlowRecord) bool { return r.Incident == nil })
	summaries := newRecordQueue(full.Summaries, &kept.Summaries, func(*FlowSummary) bool { return true })
	remainingSize = drainQueues(append(newQueues(false), healthyFlows, summaries), min(remainingSize, routineSize-baseSize))
	// Any host can cause these, so they get only the rest.
	drainQueues([]recordQueue{newRecordQueue(full.Moves, &kept.Moves, isRefusedByDenial)}, remainingSize)

	kept.Incomplete = full.Incomplete
	for kind, isIncomplete := range map[RecordKinds]bool{
		KindPaths: len(kept.Paths) < len(full.Paths), KindBreaches: len(kept.Breaches) < len(full.Breaches),
		KindFlows: len(kept.Flows) < len(full.Flows) || len(kept.Summaries) < len(full.Summaries),
		KindMoves: len(kept.Moves) < len(full.Moves),
	} {
		if isIncomplete {
			kept.Incomplete |= kind
		}
	}
	return kept
}

// recordQueue keeps its next record if that has at most maxSize bytes, and returns its size. Otherwise it returns 0.
type recordQueue func(maxSize int) int

func newRecordQueue[Record any](records []Record, kept *[]Record, isMember func(*Record) bool) recordQueue {
	return func(maxSize int) int {
		for len(records) > 0 && !isMember(&records[0]) {
			records = records[1:]
		}
		if len(records) == 0 {
			return 0
		}
		size := measureRecord(&records[0])
		if size > maxSize {
			return 0
		}
		*kept, records = append(*kept, records[0]), records[1:]
		return size
	}
}

// drainQueues takes one record from each queue in turn while any fits, and returns the size that is left.
func drainQueues(queues []recordQueue, remainingSize int) int {
	for len(queues) > 0 {
		queues = slices.DeleteFunc(queues, func(keepNext recordQueue) bool {
			size := keepNext(remainingSize)
			remainingSize -= size
			return size == 0
		})
	}
	return remainingSize
}

func measureRecord[Record any](record *Record) int {
	encoded, _ := cbor.Marshal(record) // encodeFrame reports the error, which depends only on the type
	return len(encoded)
}
