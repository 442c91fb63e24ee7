package e2e

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

var debianPackage = flag.String("package", "", "path of a Debian package for dpkg to install under systemd; default: its files and scripts")

// systemdHost is the client's gateway as a machine that systemd runs, with the package installed.
type systemdHost struct {
	*testMesh
	root   string
	initID string
}

// createControlGroup returns the path of a new control group of version 2. Its processes must end before the test's cleanup removes it.
func (m *testMesh) createControlGroup() string {
	if !m.underlay.tryScript("test -x /lib/systemd/systemd && command -v nsenter deb-systemd-invoke && findmnt -t cgroup2") {
		m.tb.Skip("this test requires Debian's systemd, and control groups of version 2")
	}
	mountPoint := strings.TrimSpace(m.underlay.runScript("findmnt --first-only --noheadings -o target -t cgroup2"))
	path, err := os.MkdirTemp(mountPoint, "pathmesh-test-")
	if err != nil {
		m.tb.Skipf("systemd requires a control group of its own: %v", err)
	}
	m.tb.Cleanup(func() {
		waitUntil(m.tb, "the removal of "+path, func() bool { return m.underlay.tryScript("find %q -depth -type d -delete", path) })
	})
	return path
}

// startSystemdMesh returns once the client's host reaches the server's.
func startSystemdMesh(tb testing.TB) *systemdHost {
	m := newMeshForPackage(tb)
	controlGroup := m.createControlGroup()
	h := &systemdHost{testMesh: m, root: m.createPackageRoot()}
	script, err := filepath.Abs("testdata/boot-systemd.sh")
	if err != nil {
		tb.Fatal(err)
	}
	m.client.gateway.runScript(`cd %q; chmod -R go+rX .; cp %q/site.key %q/genesis.bin etc/pathmesh; cp %q pathmesh
		sed -i '/^\(key_file\|genesis_file\|data_directory\|runtime_directory\):/d' etc/pathmesh/gateway.yaml
		printf 'key_file: site.key\ngenesis_file: genesis.bin\n' >> etc/pathmesh/gateway.yaml`, h.root, m.client.directory, m.directory, m.program)
	boot := m.client.gateway.startScript(`cd %q; echo $$ > %q/cgroup.procs
		exec unshare --mount --pid --cgroup --ipc --uts --fork --kill-child sh %q`, h.root, controlGroup, script)
	tb.Cleanup(func() {
		if tb.Failed() {
			tb.Log(boot.readOutput(), m.underlay.runScript("cd %q; tail -n 100 *.log || true", h.root))
		}
	})
	for _, site := range m.sites[1:] {
		if site != m.client {
			m.startDaemon(site)
		}
	}
	waitUntil(tb, "the start of systemd", func() bool {
		children, _ := os.ReadFile(fmt.Sprintf("/proc/%[1]d/task/%[1]d/children", boot.command.Process.Pid))
		h.initID = strings.TrimSpace(string(children))
		program, _ := os.Readlink("/proc/" + h.initID + "/exe")
		return filepath.Base(program) == "systemd" && h.startScript("systemctl is-active multi-user.target").wait() == nil
	})
	if *debianPackage != "" {
		m.underlay.runScript("cp %q %q/pathmesh.deb", *debianPackage, h.root)
	}
	h.runScript(h.getUpgradeScript() + "; chown -R pathmesh: /etc/pathmesh; systemctl enable --now pathmesh")
	m.waitForPing(m.client.host, serverIPv4)
	return h
}

func (h *systemdHost) startScript(script string) *process {
	return h.underlay.startScript("exec nsenter --all --target %s env -i PATH=/usr/sbin:/usr/bin sh -ec '%s'", h.initID, script)
}

func (h *systemdHost) runScript(script string) string {
	h.tb.Helper()
	return strings.TrimSpace(waitForSuccess(h.tb, h.startScript(script)))
}

func (h *systemdHost) getUpgradeScript() string {
	if *debianPackage != "" {
		return "mkdir -p /var/lib/dpkg; dpkg --force-depends --install /run/host/pathmesh.deb"
	}
	return "install /run/host/pathmesh /usr/bin/pathmesh.new; mv /usr/bin/pathmesh.new /usr/bin/pathmesh; " + configureScript
}

const (
	configureScript = "sh /run/host/packaging/postinst configure 1"
	printMainID     = "systemctl show --value --property MainPID pathmesh"
	runsInstalled   = "test /proc/$(" + printMainID + ")/exe -ef /usr/bin/pathmesh"
)

func TestSystemdHandsOverAtARestartAndAnUpgrade(t *testing.T) {
	t.Parallel()
	h := startSystemdMesh(t)
	call := h.startNumberedCall()
	h.client.gateway.runScript("ip link set pathmesh0 alias original")
	for _, step := range []struct {
		name, script string
		isInPlace    bool
	}{
		{"systemctl restart", "systemctl restart pathmesh", false},
		{"upgrade", h.getUpgradeScript(), true},
		{"upgrade with another unit", "echo Nice=-14 >> /etc/systemd/system/service.d/log.conf; " + h.getUpgradeScript(), false},
	} {
		mainID := h.runScript(printMainID)
		call.checkLossless(t, step.name, func() { h.runScript(step.script + "; " + runsInstalled) })
		if isInPlace := h.runScript(printMainID) == mainID; isInPlace != step.isInPlace {
			t.Errorf("%s: the process has stayed: %v, expected %v", step.name, isInPlace, step.isInPlace)
		}
	}
	h.client.gateway.runScript("ip link show pathmesh0 | grep 'alias original'")
	h.checkNoCleartext("after the restarts")
	// VRRP and routing daemons must notice a crash and a stop.
	h.runScript("systemctl kill --signal KILL pathmesh")
	call.waitForEcho(t)
	h.client.gateway.runScript("! ip link show pathmesh0 | grep 'alias original'")
	h.runScript("systemctl stop pathmesh")
	waitUntil(t, "the deletion of the device", func() bool { return !h.client.gateway.tryScript("ip link show pathmesh0") })
}

func TestUpgradeToABadProgramLeavesTheSiteUp(t *testing.T) {
	t.Parallel()
	h := startSystemdMesh(t)
	call := h.startNumberedCall()
	for name, script := range map[string]string{"fails its check": "exit 1", "crashes at its start": `[ "\$1" != run ] || kill -SEGV \$\$`} {
		script = strings.ReplaceAll(script, `"`, `\"`)
		h.runScript(`printf "#!/bin/sh\n` + script + `\n" | install /dev/stdin /usr/bin/pathmesh.new; mv /usr/bin/pathmesh.new /usr/bin/pathmesh`)
		for range 2 { // The second is an operator's retry.
			if upgrade := h.startScript(configureScript); upgrade.wait() == nil {
				t.Fatalf("the upgrade to a program that %s has succeeded: %s", name, upgrade.readOutput())
			}
			call.waitForEcho(t)
			h.runScript("systemctl is-active pathmesh; pathmesh status")
		}
	}
	h.runScript(h.getUpgradeScript() + "; " + runsInstalled + "; test ! -e /usr/lib/pathmesh-previous")
	call.waitForEcho(t)
}

// BenchmarkSystemdRestart is BenchmarkPlannedRestart under systemd.
func BenchmarkSystemdRestart(b *testing.B) {
	h := startSystemdMesh(b)
	h.measureRestarts(b, map[string]func(){
		"restart": func() { h.runScript("systemctl restart pathmesh") },
		"upgrade": func() { h.runScript(h.getUpgradeScript()) },
	})
}
