package transport

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// takeMemorySnapshot returns a function that rolls back the state that node has for site. No handshake may be in progress.
func (node *testNode) takeMemorySnapshot(site mesh.SiteID) (resume func()) {
	p := node.peers.Get(site)
	s := p.current
	savedPeer, savedSession, savedID := *p, *s, node.lastHandshakeID
	savedPeer.setup = nil
	return func() {
		*p, *s, node.lastHandshakeID = savedPeer, savedSession, savedID
		node.peers.Set(site, p)
	}
}

func TestResumedSnapshotGetsNewSession(t *testing.T) {
	for _, sites := range [][2]mesh.SiteID{{1, 2}, {2, 1}} {
		for _, snapshotAge := range []time.Duration{time.Minute, 25 * time.Minute, 2 * time.Hour} {
			t.Run(fmt.Sprintf("site %d after %v", sites[0], snapshotAge), func(t *testing.T) {
				path := mesh.Path{Site: sites[1]}
				n := newConnectedTestNetwork(t, sites[0], path)
				node := n.getNode(sites[0])
				oldSession, resume := node.peers.Get(path.Site).current, node.takeMemorySnapshot(path.Site)
				n.runPeriodically(snapshotAge, 5*time.Second, func() { node.requestEcho(path) })
				resume()
				n.runPeriodically(time.Second, 100*time.Millisecond, func() { node.requestEcho(path) })
				if current := node.peers.Get(path.Site).current; current == nil || current == oldSession {
					t.Fatal("no new session after 1 s")
				}
				n.measureEcho(node.site, path)
			})
		}
	}
}

// checkResumedKeystreams compares the first packets of two resumptions, which leave before any peer can answer.
func checkResumedKeystreams(t *testing.T, hasAESInstructions bool) error {
	t.Helper()
	const size = 32
	path := mesh.Path{Site: 2}
	n := newTestNetwork(t)
	node := n.getNode(1)
	node.hasAESInstructions = hasAESInstructions
	n.measureEcho(node.site, path)
	n.runFor(time.Second)
	resume, packets := node.takeMemorySnapshot(path.Site), n.recordPackets()
	var keystreams [2][]byte
	for index := range keystreams {
		resume()
		message := n.newMessage(size)
		if !node.Send(n.now, path, mesh.Urgent, message) {
			t.Fatal("Send returned false, expected a packet")
		}
		ciphertext := (*packets)[index].payload[wire.SessionHeaderSize:]
		for offset, value := range message {
			keystreams[index] = append(keystreams[index], value^ciphertext[offset])
		}
	}
	if bytes.Equal(keystreams[0], keystreams[1]) {
		return fmt.Errorf("two different messages were encrypted with the keystream %x", keystreams[0])
	}
	return nil
}

func TestResumedSnapshotRepeatsNoKeystream(t *testing.T) {
	for _, hasAESInstructions := range []bool{true, false} {
		if err := checkResumedKeystreams(t, hasAESInstructions); err != nil {
			t.Errorf("hasAESInstructions %t: %v", hasAESInstructions, err)
		}
	}
}
