package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/testing/releasetest"
	"pathmesh.example/pathmesh/internal/testing/slowtest"
)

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
