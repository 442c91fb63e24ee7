package transport

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestHolePunchingPassesEveryKindOfNAT(t *testing.T) {
	for _, hasSession := range []bool{false, true} {
		for _, isSimultaneous := range []bool{false, true} {
			for _, isDistant := range []bool{false, true} {
				t.Run(fmt.Sprintf("session %t, simultaneous %t, distant %t", hasSession, isSimultaneous, isDistant), func(t *testing.T) {
					network := newTestNetwork(t)
					for _, site := range []mesh.SiteID{officeA, officeB} {
						link := network.getNode(site).links[0]
						link.isNATDistant, link.tracksInbound = isDistant, !isDistant
					}
					network.connectHomeRelays()
					if hasSession {
						network.measureEcho(officeA, mesh.Path{Site: officeB, Relay: relayA, RelayIn: 1, RelayOut: 1})
					}
					if isSimultaneous {
						network.getNode(officeB).requestEcho(mesh.Path{Site: officeA})
					}
					network.runPeriodically(time.Second, 200*time.Millisecond, func() { network.getNode(officeA).requestEcho(mesh.Path{Site: officeB}) })
					if unanswered := network.getNode(officeA).unanswered; len(unanswered) > 0 {
						t.Errorf("no echo reply on %+v within 1 s", unanswered)
					}
				})
			}
		}
	}
}
