package flowstream

import (
	"bufio"
	"bytes"
	"errors"
	"math"
	"strings"
	"testing"
	"testing/iotest"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
)

const testMaxSize = 10_000

func newTestReader(data []byte) *Reader {
	return NewReader(bufio.NewReader(iotest.OneByteReader(bytes.NewReader(data))), testMaxSize)
}

func TestMessagesAndTheFinalErrorArriveInOrder(t *testing.T) {
	var stream bytes.Buffer
	writer := NewWriter(&stream)
	sites := []string{"", "site-1", strings.Repeat("a", 5000), "site-2"}
	for _, site := range sites {
		if err := writer.WriteMessage(&pathmeshv1.OpenFlowRequest{Site: site}); err != nil {
			t.Fatal(err)
		}
	}
	if err := writer.WriteError(connect.CodeUnavailable, "stopping"); err != nil {
		t.Fatal(err)
	}
	reader := newTestReader(stream.Bytes())
	for _, expectedSite := range sites {
		var message pathmeshv1.OpenFlowRequest
		data, err := reader.ReadMessage()
		err = errors.Join(err, proto.Unmarshal(data, &message))
		if err != nil || message.Site != expectedSite {
			t.Fatalf("site %.20q and error %v, expected %.20q", message.Site, err, expectedSite)
		}
	}
	if _, err := reader.ReadMessage(); err == nil || err.Error() != "unavailable: stopping" {
		t.Errorf("error %v, expected the one that was written", err)
	}
}

func TestLargeMessageBufferIsNotRetained(t *testing.T) {
	message := &pathmeshv1.OpenFlowRequest{Site: strings.Repeat("a", 2*maxRetainedBufferSize)}
	var stream bytes.Buffer
	writer, reader := NewWriter(&stream), NewReader(bufio.NewReader(&stream), math.MaxInt32)
	for range 2 {
		writeErr := writer.WriteMessage(message)
		data, readErr := reader.ReadMessage()
		var received pathmeshv1.OpenFlowRequest
		if err := errors.Join(writeErr, readErr, proto.Unmarshal(data, &received)); err != nil || received.Site != message.Site {
			t.Fatalf("site of %d bytes and error %v, expected %d bytes", len(received.Site), err, len(message.Site))
		}
		if max(cap(writer.buffer), cap(reader.buffer)) > maxRetainedBufferSize {
			t.Fatalf("the writer retains %d bytes and the reader %d, expected at most %d",
				cap(writer.buffer), cap(reader.buffer), maxRetainedBufferSize)
		}
	}
}

func TestInvalidFrameIsRefused(t *testing.T) {
	for name, testCase := range map[string]struct{ frame, expectedError string }{
		"truncated header":   {"\x00\x00", "EOF"},
		"truncated payload":  {"\x00\x00\x00\x00\x02a", "EOF"},
		"oversized payload":  {"\x00\xff\xff\xff\xff", "resource_exhausted"},
		"unknown kind":       {"\x02\x00\x00\x00\x00", "kind 2"},
		"error without code": {"\x01\x00\x00\x00\x00", "0 bytes"},
	} {
		if _, err := newTestReader([]byte(testCase.frame)).ReadMessage(); err == nil || !strings.Contains(err.Error(), testCase.expectedError) {
			t.Errorf("%s: error %v, expected %q", name, err, testCase.expectedError)
		}
	}
}
