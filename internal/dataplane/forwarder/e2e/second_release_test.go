package e2e

import (
	"syscall"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
	"pathmesh.example/pathmesh/internal/testing/releasetest"
	"pathmesh.example/pathmesh/internal/testing/slowtest"
)

// The restart of both gateways stands for a minute of silence: either leaves the second release without the flow.
func TestSecondReleaseAtTheClientKeepsAConnectionThatItsServerResumed(t *testing.T) {
	t.Parallel()
	slowtest.SkipIfShort(t)
	previous := releasetest.BuildPrevious(t)
	m := newMesh(t, meshOptions{featureLevel: config.PreviousFeatureLevel})
	m.client.program = previous
	m.startDaemons()
	client, server := m.connectFromLowPort(serverIPv4, highClientPort)
	for _, site := range []*testSite{m.client, m.server} {
		_ = site.daemon.stopWithSignal(syscall.SIGTERM)
	}
	m.startDaemon(m.client)
	m.startDaemon(m.server)
	m.waitForPing(m.client.host, serverIPv4)
	if err := transferByte(server, client, time.Minute); err != nil {
		t.Fatal(err)
	}
	m.denySource("10.0.3.0/24", m.server, m.client)
	var violation error
	for deadline := time.Now().Add(30 * time.Second); violation == nil && time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		violation = transferByte(server, client, 2*time.Second)
	}
	knownbug.ExpectFailure(t, 273, violation)
}
