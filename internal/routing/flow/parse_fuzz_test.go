package flow

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"reflect"
	"testing"
)

func FuzzDecodeJournal(f *testing.F) {
	f.Add([]byte{journalFormat, 1, 0, 0, 0, 7, 2, 1, 1, 3, 0, 1})
	f.Fuzz(func(t *testing.T, body []byte) {
		bootNonces, entries := decodeJournal(binary.BigEndian.AppendUint32(bytes.Clone(body), crc32.ChecksumIEEE(body)))
		if entries == nil {
			return
		}
		decoded := journal{bootNonces: bootNonces, entries: entries}
		if _, again := decodeJournal(decoded.encode()); !reflect.DeepEqual(again, entries) {
			t.Errorf("the entries of journal %x change when they are encoded again", body)
		}
	})
}
