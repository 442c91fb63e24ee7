package udp

import (
	"bytes"
	"net"
	"slices"
	"testing"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestKernelSelectsTheShardOfTheSender(t *testing.T) {
	const shardCount = 3
	sharding := mesh.Sharding{Count: shardCount, FirstSite: 128}
	classify := func(firstByte byte) int { return min(int(firstByte), 2) * shardCount }
	queues := append(slices.Repeat([]Queue{{Blocking: true, Sharding: sharding}}, 2*shardCount), Queue{Blocking: true})
	group := listenGroup(t, loopbackOptions, classify, queues...)
	connection, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(group[0].LocalAddr()))
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	for _, site := range []mesh.SiteID{1, 127, 128, 129, 130, 1<<24 - 2} {
		for firstByte := range byte(3) {
			expectedIndex, payload := classify(firstByte), []byte{firstByte, byte(site >> 16), byte(site >> 8), byte(site)}
			expectedIndex += queues[expectedIndex].Sharding.FindIndex(site)
			if _, err := connection.Write(payload); err != nil {
				t.Fatal(err)
			}
			if message := receiveMessage(t, group[expectedIndex]); !bytes.Equal(message.Payload, payload) {
				t.Errorf("socket %d received %v, expected %v", expectedIndex, message.Payload, payload)
			}
		}
	}
}
