package e2e

import (
	"strings"
	"syscall"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/testing/releasetest"
	"pathmesh.example/pathmesh/internal/testing/slowtest"
)

func TestDocumentedDowngradeLeaksNothing(t *testing.T) {
	t.Parallel()
	slowtest.SkipIfShort(t)
	previous := releasetest.BuildPrevious(t)
	m := newMesh(t, meshOptions{featureLevel: config.PreviousFeatureLevel})
	m.startDaemons()
	m.countCleartext()
	m.client.host.startStreams(serverIPv4, serverIPv6)
	_ = m.client.daemon.stopWithSignal(syscall.SIGTERM)
	m.checkNoCleartext("between the releases")
	m.client.program = previous
	m.startDaemon(m.client)
	m.waitForPing(m.client.host, serverIPv4)
	m.waitForPing(m.client.host, serverIPv6)
	m.checkNoCleartext("on the previous release")
	if strings.Contains(m.client.daemon.readOutput(), "cause=guard_file") {
		t.Error("the previous release cannot read the guard file")
	}
}
