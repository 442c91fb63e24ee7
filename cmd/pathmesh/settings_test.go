package main

import (
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/cli"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
	"pathmesh.example/pathmesh/internal/testing/edittest"
)

// gatewayProcess is a gateway in a process of its own.
type gatewayProcess struct {
	*daemontest.Gateway
	t    *testing.T
	stop func() error
}

// startProcessMesh starts five replicas and a branch, whose settings file also has branchFields. No gateway opens the default HTTP port.
func startProcessMesh(t *testing.T, branchFields string) (processes []gatewayProcess) {
	keyPath := filepath.Join(t.TempDir(), "operator.key")
	if err := config.WriteKeyFile(keyPath, configtest.OperatorKey()); err != nil {
		t.Fatal(err)
	}
	t.Setenv("PATHMESH_OPERATOR_KEY", keyPath)
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	inventory := configtest.NewInventory(6)
	inventory.Settings = &config.SettingsSpec{Mesh: &config.Settings{HTTPListen: "off"}}
	for index, gateway := range daemontest.NewMeshWithInventory(t, inventory) {
		settings := "{" + pathSettings + "}"
		if index == config.ReplicaCount {
			settings = "{" + pathSettings + ", " + branchFields + "}"
		}
		processes = append(processes, gatewayProcess{gateway, t, startProcess(t, gateway, settings, "echo $$ > gateway.pid; exec 2> gateway.log", nil)})
		gateway.FoundGroup()
	}
	for _, process := range processes {
		process.WaitUntilReady()
	}
	return processes
}

func (p gatewayProcess) getPath(name string) string {
	return filepath.Join(filepath.Dir(p.Settings.KeyFile), name)
}

// runCommand repeats commandLine until the replicas have judged it, and expects its exit code and a match of pattern.
func (p gatewayProcess) runCommand(commandLine string, expectedCode int, pattern string) string {
	p.t.Helper()
	var output strings.Builder
	var code int
	daemontest.WaitUntil(p.t, "a quorum answers "+commandLine, func() bool {
		output.Reset()
		code = cli.Execute(p.t.Context(), append(strings.Fields(commandLine), "--socket", p.Settings.APISocket), nil, &output, &output)
		commandLine = edittest.SelectNextAttempt(commandLine, output.String())
		return !regexp.MustCompile("no quorum|history is unavailable|edit retry").MatchString(output.String())
	})
	if code != expectedCode || !regexp.MustCompile(pattern).MatchString(output.String()) {
		p.t.Fatalf("pathmesh %s: exit code %d, expected %d and a match of %q in:\n%s", commandLine, code, expectedCode, pattern, &output)
	}
	return output.String()
}

func (p gatewayProcess) waitForSetting(name, value, source string) {
	p.t.Helper()
	daemontest.WaitUntil(p.t, fmt.Sprintf("%s has %s=%s from %s", p.Site.Name, name, value, source), func() bool {
		return slices.ContainsFunc(p.GetStatus().Settings, func(setting *pathmeshv1.Setting) bool {
			return setting.Name == name && setting.Value == value && setting.Source == source
		})
	})
}

func (p gatewayProcess) waitForLog(pattern string) {
	p.t.Helper()
	daemontest.WaitUntil(p.t, "the log of "+p.Site.Name+" matches "+pattern, func() bool {
		return regexp.MustCompile(pattern).MatchString(readTextFile(p.t, p.getPath("gateway.log")))
	})
}

func (p gatewayProcess) reloadSettings(addedFields string) {
	p.t.Helper()
	processID, err := strconv.Atoi(strings.TrimSpace(readTextFile(p.t, p.getPath("gateway.pid"))))
	if err == nil {
		err = os.WriteFile(p.getPath("gateway.yaml"), []byte("{"+pathSettings+", "+addedFields+"}"), 0o600)
	}
	if err == nil {
		err = syscall.Kill(processID, syscall.SIGHUP)
	}
	if err != nil {
		p.t.Fatal(err)
	}
}

func isServingHTTP(address net.Addr) bool {
	response, err := http.Get(fmt.Sprintf("http://%v/healthz", address))
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

func listenOnUplink(t *testing.T, process gatewayProcess) net.Listener {
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(process.Site.Uplinks[0].Endpoint.Addr(), 0)))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func TestSettingsChangeWithoutARestart(t *testing.T) {
	processes := startProcessMesh(t, "tick_interval: 40ms")
	hub, branch := processes[0], processes[config.ReplicaCount]

	branch.runCommand("settings set tick_interval=1h", 2, "tick_interval: 1h0m0s is out of range")
	branch.runCommand("settings set log_format=json --dry-run", 0, `log_format.*json`)
	branch.runCommand("settings set log_format=JSON tick_interval=20ms grants=off", 0, "version 2")
	for _, process := range processes {
		process.waitForSetting("log_format", "json", "mesh")
		process.waitForLog(`"msg":"setting applied","setting":"grants","value":"false","source":"mesh"`)
	}
	hub.waitForSetting("tick_interval", "20ms", "mesh")
	branch.runCommand("status", 0, `tick_interval +40ms +file, which overrides mesh\n`)
	daemontest.WaitUntil(t, "the fleet names the site that overrides the edit", func() bool {
		return regexp.MustCompile(`tick_interval +1 +site-6\n`).MatchString(hub.runCommand("fleet", 0, ""))
	})

	// A port in use leaves the gateway running, and it takes the port once that is free.
	server, occupant := listenOnUplink(t, hub), listenOnUplink(t, hub)
	inventoryPath := hub.getPath("inventory.yaml")
	inventory := strings.Replace(hub.runCommand("inventory get", 0, "settings:\n"), "settings:\n", fmt.Sprintf(`settings:
  regions: {%s: {grants: true}}
  sites: {%s: {http_listen: "%v", services: [{name: service-1, health_check: "tcp://%v", interval: 100ms}]}}
`, hub.Site.Region, hub.Site.Name, occupant.Addr(), server.Addr()), 1)
	if err := os.WriteFile(inventoryPath, []byte(inventory), 0o600); err != nil {
		t.Fatal(err)
	}
	hub.runCommand("inventory apply --prune -f "+inventoryPath, 0, "version 3")
	hub.waitForSetting("grants", "true", "region:"+hub.Site.Region)
	hub.waitForLog(`"setting not applied","setting":"http_listen".*in use`)
	hub.runCommand("status", 0, `http_listen .*not applied: .*in use`)
	_, _ = occupant.Close(), server.Close()
	daemontest.WaitUntil(t, "the hub serves HTTP and fails its health check", func() bool {
		return isServingHTTP(occupant.Addr()) && hub.GetStatus().Services[0].State == "unhealthy"
	})

	hub.runCommand("edit revert 3", 0, "version 4")
	daemontest.WaitUntil(t, "the revert ends both", func() bool {
		return !isServingHTTP(occupant.Addr()) && hub.GetStatus().Services[0].State == "available"
	})

	uplink := branch.Site.Uplinks[0]
	listen := netip.AddrPortFrom(uplink.Endpoint.Addr(), uplink.Endpoint.Port()+1)
	branch.reloadSettings(fmt.Sprintf(`uplinks: [{name: %s, listen: "%v"}], redundancy: maybe`, uplink.Name, listen))
	branch.waitForLog(`"settings not reloaded".*gateway.yaml:1: redundancy`)
	branch.runCommand("settings check -c "+branch.getPath("gateway.yaml"), 1, "gateway.yaml:1: redundancy")
	if status := branch.GetStatus(); status.Uplinks[0].Listen != uplink.Endpoint.String() {
		t.Errorf("after an invalid file the uplink listens at %s, expected %v", status.Uplinks[0].Listen, uplink.Endpoint)
	}
	branch.reloadSettings(fmt.Sprintf(`uplinks: [{name: %s, listen: "%v"}]`, uplink.Name, listen))
	branch.waitForSetting("tick_interval", "20ms", "mesh")
	daemontest.WaitUntil(t, "the uplink has its new port", func() bool { return branch.GetStatus().Uplinks[0].Listen == listen.String() })

	for _, process := range processes {
		if err := process.stop(); err != nil {
			t.Errorf("%s did not run throughout: %v", process.Site.Name, err)
		}
	}
}
