package e2e

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

var packagingDirectory = flag.String("packaging", "../../../../packaging", "directory of the maintainer scripts to test")

// mockSystemctl replaces systemctl and deb-systemd-invoke. It records its calls, and fails to start the gateway.
const mockSystemctl = `#!/bin/sh
echo "$*" >> /etc/systemctl.log
case "$*" in *start*pathmesh* | *is-active*pathmesh*) exit 1 ;; esac
`

// runInPackageRoot runs script on the client's gateway. In its mount namespace, root has /etc, /run and /var/lib, and adds its files to /usr.
func (m *testMesh) runInPackageRoot(root, script string) {
	m.tb.Helper()
	m.client.gateway.runScript(`exec unshare --mount sh -ec '
		cd %[1]q; mkdir -p state work run/systemd/system; mount -t overlay -o lowerdir=/usr,upperdir=usr,workdir=work overlay /usr
		mount --bind etc /etc; mount --bind state /var/lib; mount --bind run /run; mount -t tmpfs tmpfs /var/log
		PATH=%[1]q/bin:$PATH; %[2]s'`, root, script)
}

func (m *testMesh) runMaintainerScript(root, script, arguments string) {
	m.tb.Helper()
	m.runInPackageRoot(root, fmt.Sprintf("sh packaging/%s %s", script, arguments))
}

// startGuardUnit does what systemd does with the commands of the unit file at path.
func (m *testMesh) startGuardUnit(root, path string) {
	m.tb.Helper()
	m.runInPackageRoot(root, fmt.Sprintf(`run() { $(sed -n "s/^$1=+*//p" %s); }
		if run ExecStart; then run ExecStartPost; else export SERVICE_RESULT=exit-code; run ExecStopPost; fi`, path))
}

// createPackageRoot returns the files of a host on which an administrator has created the group, but not the account.
func (m *testMesh) createPackageRoot() string {
	root, settings := m.tb.TempDir(), m.client.settings
	for _, key := range []string{"key_file", "genesis_file", "data_directory", "runtime_directory"} {
		settings[key] = filepath.Join(m.client.directory, settings[key])
	}
	for name, content := range map[string]string{
		"etc/passwd": "root:x:0:0::/root:/bin/sh\n", "etc/group": "root:x:0:\npathmesh:x:900:\n",
		"bin/systemctl": mockSystemctl, "bin/deb-systemd-invoke": mockSystemctl,
		"usr/sbin/policy-rc.d": "#!/bin/sh\n", // The modelled host lets packages start services, unlike a container image.
	} {
		path := filepath.Join(root, name)
		if err := cmp.Or(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(content), 0o700)); err != nil {
			m.tb.Fatal(err)
		}
	}
	m.client.gateway.runScript(`cp -r %q %q/packaging; cd %[2]q; mkdir etc/pathmesh; cp %[3]q etc/pathmesh
		install -D %[4]q usr/bin/pathmesh
		sed -n 's/.*{src: \(packaging[^,]*\), dst: .\([^,}]*\).*/install -D \1 \2/p' packaging/nfpm.yaml | sh -e`,
		*packagingDirectory, root, m.writeSettings(m.client), m.program)
	return root
}

func newMeshForPackage(t testing.TB) *testMesh {
	for _, program := range []string{"unshare", "useradd"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("the package's scripts require %s: %v", program, err)
		}
	}
	m := newMesh(t, meshOptions{})
	if !m.underlay.tryScript(
		"cd %q; mkdir usr work; unshare --mount mount -t overlay -o lowerdir=/usr,upperdir=usr,workdir=work overlay /usr", t.TempDir()) {
		t.Skip("this test requires the file system overlay")
	}
	m.countCleartext()
	return m
}

func TestFailedGuardUnitStopsForwarding(t *testing.T) {
	t.Parallel()
	const unit = "/usr/lib/systemd/system/pathmesh-guard.service"
	m := newMeshForPackage(t)
	root := m.createPackageRoot()
	m.client.gateway.runScript("cd %q; mv site.key lost.key", m.client.directory)
	m.startGuardUnit(root, unit)
	m.client.host.startStreams(serverIPv4, serverIPv6)
	m.checkNoCleartext("without the guard")
	m.client.gateway.runScript("cd %q; mv lost.key site.key", m.client.directory)
	m.startGuardUnit(root, unit)
	m.startDaemons()
	m.waitForPing(m.client.host, serverIPv6)
	m.checkNoCleartext("after the unit has succeeded")
}

func TestPackageGuardsUntilItIsPurged(t *testing.T) {
	t.Parallel()
	m := newMeshForPackage(t)
	root := m.createPackageRoot()
	m.runMaintainerScript(root, "postinst", "configure")
	stopStreams := m.client.host.startStreams(serverIPv4, serverIPv6)
	m.checkNoCleartext("after the installation")
	m.runMaintainerScript(root, "prerm", "upgrade 2")
	m.runMaintainerScript(root, "postrm", "upgrade 2")
	m.runMaintainerScript(root, "postinst", "configure 1")
	m.checkNoCleartext("after an upgrade whose restart failed")

	m.runMaintainerScript(root, "prerm", "remove")
	m.client.gateway.runScript("cd %q/usr; rm -r bin share lib/pathmesh lib/systemd", root)
	m.runMaintainerScript(root, "postrm", "remove")
	m.checkNoCleartext("after the removal")
	stopStreams()
	m.client.resetRouting()
	m.startGuardUnit(root, "/etc/systemd/system/multi-user.target.wants/pathmesh-guard.service")
	m.client.host.startStreams(serverIPv4, serverIPv6)
	m.checkNoCleartext("after the next boot")

	m.runMaintainerScript(root, "postrm", "purge")
	m.client.checkGuardIsRemoved()
	m.checkHostTraffic("after the purge")
	if files := m.client.gateway.runScript("cd %q; find etc/systemd state usr ! -type d ! -name policy-rc.d", root); files != "" {
		t.Errorf("the purge left these files:\n%s", files)
	}
	calls := m.client.gateway.runScript("cat %q/etc/systemctl.log", root)
	if !strings.Contains(calls, "restart pathmesh.service") || !strings.Contains(calls, "stop pathmesh.service") ||
		strings.Contains(calls, "disable") {
		t.Errorf("expected a restart and a stop, and the unit to stay enabled, but systemctl was called with:\n%s", calls)
	}
	if count := strings.Count(calls, "try-restart systemd-networkd.service"); count != 1 {
		t.Errorf("systemd-networkd was restarted %d times, expected once, to read its new setting:\n%s", count, calls)
	}
}

// systemd-networkd deletes other programs' rules whenever an interface appears, until it has read the package's drop-in.
func TestNoCleartextAfterNetworkdDeletesTheRules(t *testing.T) {
	t.Parallel()
	const networkd = "/lib/systemd/systemd-networkd"
	if _, err := exec.LookPath(networkd); err != nil {
		t.Skipf("this test requires systemd: %v", err)
	}
	m := newMesh(t, meshOptions{})
	m.countCleartext()
	m.client.gateway.runScript("%q guard install --config %q", m.program, m.writeSettings(m.client))
	m.client.host.startStreams(serverIPv4, serverIPv6)
	// The mounts hide the machine's bus and settings. A read-only /sys tells the program not to wait for udev.
	m.client.gateway.startScript(`exec unshare --mount --pid --fork --kill-child sh -ec '
		mount -t sysfs -o ro sysfs /sys; mount -t tmpfs tmpfs /run; mount -t tmpfs tmpfs /etc/systemd; mkdir /etc/systemd/network /run/systemd
		printf "[Match]\nName=modem\n" > /etc/systemd/network/modem.network
		%s; exit'`, networkd)
	waitUntil(t, "the deletion of the rules", func() bool {
		rules := m.client.gateway.runScript(`ip link add name modem up type veth peer name tower; ip link set dev tower up
			sleep 0.5; ip link delete dev modem; ip rule`)
		return !strings.Contains(rules, "lookup 7470")
	})
	m.checkNoCleartext("without the rules")
}
