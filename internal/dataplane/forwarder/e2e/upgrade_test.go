package e2e

import (
	"strings"
	"syscall"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/testing/releasetest"
	"pathmesh.example/pathmesh/internal/testing/slowtest"
)

func TestUpgradeMigratesTheLANsOnce(t *testing.T) {
	t.Parallel()
	slowtest.SkipIfShort(t)
	previous := releasetest.BuildPrevious(t)
	m := newMesh(t, meshOptions{featureLevel: config.PreviousFeatureLevel})
	m.client.program = previous
	m.startDaemons()
	m.addModem()
	waitUntil(t, "the modem's routes in the guard file", func() bool {
		return m.client.gateway.tryScript("grep -q fd00:3::/65 %q/data-guard/guard.json", m.client.directory)
	})
	_ = m.client.daemon.stopWithSignal(syscall.SIGTERM)
	m.client.gateway.runScript("%q guard install --config %q", m.program, m.writeSettings(m.client)) // as the package does
	m.countCleartext()
	m.client.host.startStreams(serverIPv4, serverIPv6)
	m.client.program = ""
	for _, script := range []string{"true", "ip address add 10.0.6.200/32 dev modem"} {
		m.client.gateway.runScript("%s", script)
		m.restartDaemon(m.client)
		m.waitForPings(m.client.host, serverIPv4, serverIPv6)
		m.waitUntilReady(m.client)
		if expected := `lan=[lan] untrusted="[mpls isp modem]"`; !strings.Contains(m.client.daemon.readOutput(), expected) {
			t.Errorf("after %q the log lacks %s", script, expected)
		}
		m.checkNoCleartext("after " + script)
	}
}
