package udp

import (
	"bytes"
	"testing"
)

func listenShardedGroup(t *testing.T) []*Socket {
	t.Helper()
	options := Options{Address: loopbackOptions.Address, Coalesce: true}
	return listenGroup(t, options, func(firstByte byte) int { return int(min(firstByte, 2)) },
		Queue{Blocking: true}, Queue{Blocking: true, ShardCount: 3, ShardKeyOffset: 2}, Queue{Blocking: true})
}

func TestKernelAndRedirectionSelectTheSameShard(t *testing.T) {
	group, sender := listenShardedGroup(t), listenSocket(t, loopbackOptions)
	for name, testCase := range map[string]struct {
		payload       []byte
		expectedIndex int
	}{
		"class before the shards": {[]byte{0, 9, 1}, 0},
		"first shard":             {[]byte{1, 7, 0}, 1},
		"last shard":              {[]byte{1, 7, 2}, 3},
		"key above the count":     {[]byte{1, 9, 253, 9}, 2},
		"no key":                  {[]byte{1, 7}, 0},
		"class after the shards":  {[]byte{200, 9, 1}, 4},
	} {
		sendMessages(t, sender, Message{Payload: testCase.payload, Remote: group[0].LocalAddr()})
		if message := receiveMessage(t, group[testCase.expectedIndex]); !bytes.Equal(message.Payload, testCase.payload) {
			t.Errorf("%s: socket %d received %v, expected %v", name, testCase.expectedIndex, message.Payload, testCase.payload)
		}
		if index := group[0].group.selector.selectIndex(testCase.payload); index != testCase.expectedIndex {
			t.Errorf("%s: redirected to socket %d, expected %d", name, index, testCase.expectedIndex)
		}
	}
}

func TestCoalescedDatagramReachesItsShard(t *testing.T) {
	group, sender := listenShardedGroup(t), listenSocket(t, loopbackOptions)
	sendMessages(t, sender, Message{Payload: []byte{0, 0, 0, 1, 0, 2}, SegmentSize: 3, Remote: group[0].LocalAddr()})
	receiveMessage(t, group[0])
	if message, expected := receiveMessage(t, group[3]), []byte{1, 0, 2}; !bytes.Equal(message.Payload, expected) {
		t.Errorf("the last shard received %v, expected %v", message.Payload, expected)
	}
}
