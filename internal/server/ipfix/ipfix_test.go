package ipfix

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
)

// testCollector decodes messages by their templates alone.
type testCollector struct {
	t            *testing.T
	templates    map[uint16][]uint16 // the lengths of the fields
	nextSequence uint32
	isRefusing   bool
	lostCount    uint32
}

func (c *testCollector) Write(message []byte) (int, error) {
	if c.isRefusing {
		c.isRefusing, c.templates = false, map[uint16][]uint16{}
		return 0, syscall.ECONNREFUSED
	}
	if length := int(binary.BigEndian.Uint16(message[2:])); length != len(message) || length > maxMessageSize {
		c.t.Fatalf("a message of %d bytes states %d, expected the same and at most %d", len(message), length, maxMessageSize)
	}
	sequence := binary.BigEndian.Uint32(message[8:])
	c.lostCount, c.nextSequence = c.lostCount+sequence-c.nextSequence, sequence
	for sets := bytes.NewBuffer(message[messageHeaderSize:]); sets.Len() > 0; {
		id := binary.BigEndian.Uint16(sets.Next(2))
		for set := bytes.NewBuffer(sets.Next(int(binary.BigEndian.Uint16(sets.Next(2))) - 4)); set.Len() > 0; {
			c.readRecord(id, set)
		}
	}
	return len(message), nil
}

func (c *testCollector) readRecord(setID uint16, set *bytes.Buffer) {
	if setID == templateSetID {
		id := binary.BigEndian.Uint16(set.Next(2))
		c.templates[id] = make([]uint16, binary.BigEndian.Uint16(set.Next(2)))
		for index := range c.templates[id] {
			c.templates[id][index] = binary.BigEndian.Uint16(set.Next(4)[2:])
		}
		return
	}
	if c.templates[setID] == nil {
		c.t.Fatalf("set %d has no template", setID)
	}
	for _, length := range c.templates[setID] {
		if length == variableLength {
			length = uint16(set.Next(1)[0])
		}
		if len(set.Next(int(length))) != int(length) {
			c.t.Fatalf("set %d ends within a field of %d bytes", setID, length)
		}
	}
	c.nextSequence++
}

func TestCollectorDecodesEveryRecordAfterItsRestart(t *testing.T) {
	const recordCount = 1000
	collector := &testCollector{t: t, templates: map[uint16][]uint16{}}
	writer, now := NewWriter(collector, 7), time.Now()
	for index := range recordCount {
		end := netip.MustParseAddrPort([]string{"10.0.0.1:80", "10.0.0.1:80", "[fd00::1]:80"}[index%3])
		collector.isRefusing = collector.isRefusing || index == recordCount/2
		writer.WriteRecord(now, &Record{Tuple: policy.FiveTuple{Source: end, Destination: end}, PolicyName: strings.Repeat("a", index%300)})
	}
	if err := writer.Flush(now); err == nil || collector.nextSequence != recordCount || collector.lostCount == 0 || collector.lostCount > 20 {
		t.Errorf("error %v, %d records of which %d were lost, expected an error, %d and those of one message",
			err, collector.nextSequence, collector.lostCount, recordCount)
	}
}
