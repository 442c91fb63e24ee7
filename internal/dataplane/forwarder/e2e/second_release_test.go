package e2e

import (
	"os"
	"path/filepath"
	"regexp"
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

func TestDocumentedDowngradeLeaksNothing(t *testing.T) {
	t.Parallel()
	slowtest.SkipIfShort(t)
	guide, err := os.ReadFile("../../../../docs/guide/upgrades.md")
	if err != nil {
		t.Fatal(err)
	}
	command := regexp.MustCompile("(?s)## Going back.*?```sh\n(.*?)\n```").FindSubmatch(guide)[1]
	previous := releasetest.BuildPrevious(t)
	m := newMesh(t, meshOptions{featureLevel: config.PreviousFeatureLevel})
	m.startDaemons()
	m.countCleartext()
	m.client.host.startStreams(serverIPv4, serverIPv6)
	_ = m.client.daemon.stopWithSignal(syscall.SIGTERM)
	m.client.gateway.runScript("PATH=%q:$PATH; %s; ! nft list table inet pathmesh", filepath.Dir(m.program), command)
	m.checkNoCleartext("between the releases")
	m.client.program = previous
	m.startDaemon(m.client)
	m.waitForPing(m.client.host, serverIPv4)
	m.waitForPing(m.client.host, serverIPv6)
	m.checkNoCleartext("on the previous release")
}
