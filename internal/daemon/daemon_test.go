package daemon_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
	"pathmesh.example/pathmesh/internal/daemon/settings"
)

func TestStartFailsWithCauseAndHarmsNothing(t *testing.T) {
	gateways := daemontest.NewMesh(t, 5)
	running, stopped := gateways[0], gateways[1]
	running.Start()
	foreignKeyFile := filepath.Join(t.TempDir(), "foreign.key")
	if err := config.WriteKeyFile(foreignKeyFile, config.GeneratePrivateKey()); err != nil {
		t.Fatal(err)
	}
	usedPort := []settings.Uplink{{Name: "mpls", Listen: running.Site.Uplinks[0].Endpoint}}
	for name, testCase := range map[string]struct {
		change        func(s *settings.Settings)
		expectedError string
	}{
		"missing key":    {func(s *settings.Settings) { s.KeyFile += ".missing" }, "key_file: "},
		"key of no site": {func(s *settings.Settings) { s.KeyFile = foreignKeyFile }, "no site in "},
		"data directory in use": {
			func(s *settings.Settings) { s.DataDirectory = running.Settings.DataDirectory }, "in use by another gateway",
		},
		"runtime directory in use": {
			func(s *settings.Settings) { s.RuntimeDirectory = running.Settings.RuntimeDirectory }, "in use by another gateway",
		},
		"API socket in use":    {func(s *settings.Settings) { s.APISocket = running.Settings.APISocket }, "api_socket: "},
		"API socket is a file": {func(s *settings.Settings) { s.APISocket = foreignKeyFile }, "api_socket: "},
		"UDP port in use":      {func(s *settings.Settings) { s.Uplinks = usedPort }, "uplink mpls: "},
	} {
		changed := *stopped.Settings
		testCase.change(&changed)
		err := daemon.Run(t.Context(), daemon.Options{
			Settings: &changed, LogOutput: io.Discard, OnStarted: func() error { return errors.New("started") },
		})
		if !strings.Contains(err.Error(), testCase.expectedError) {
			t.Errorf("%s: error %v, expected %q", name, err, testCase.expectedError)
		}
	}
	if _, err := config.ReadKeyFile(foreignKeyFile); err != nil {
		t.Error(err)
	}
	if site := running.GetStatus().Site; site != running.Site.Name {
		t.Errorf("site %q answers on the socket of %q", site, running.Site.Name)
	}
	stopped.Start() // fails if a failed start kept a lock or a port
}

func TestStaleAPISocketIsReplacedWithRestrictedMode(t *testing.T) {
	gateway := daemontest.NewMesh(t, 5)[0]
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: gateway.Settings.APISocket})
	if err != nil {
		t.Fatal(err)
	}
	listener.SetUnlinkOnClose(false)
	listener.Close()
	gateway.Start()
	if info, err := os.Stat(gateway.Settings.APISocket); err != nil || info.Mode().Perm() != 0o660 {
		t.Errorf("socket %v (error %v), expected mode 0660", info, err)
	}
	if status := gateway.GetStatus(); status.NotReadyReason == "" || status.Version != 0 {
		t.Errorf("status %v, expected an isolated new gateway to be unready and to report no version", status)
	}
}

func TestDrainSurvivesRestartUnlessItsFileIsDamaged(t *testing.T) {
	gateway := daemontest.NewMesh(t, 5)[0]
	gateway.Start()
	if _, err := gateway.Client.Status.SetUplinkDrained(t.Context(),
		&pathmeshv1.SetUplinkDrainedRequest{Uplink: "MPLS", Drained: true, Force: true}); err != nil {
		t.Fatal(err)
	}
	for _, expectedDrained := range []bool{true, false} {
		gateway.Stop()
		gateway.Start()
		if uplinks := gateway.GetStatus().Uplinks; uplinks[0].Drained != expectedDrained || uplinks[1].Drained {
			t.Errorf("uplinks %v, expected drained=%v for the first only", uplinks, expectedDrained)
		}
		if err := os.Truncate(filepath.Join(gateway.Settings.DataDirectory, "drained-uplinks.json"), 5); err != nil {
			t.Fatal(err)
		}
	}
}

func fetchText(t *testing.T, address netip.AddrPort, path string) string {
	t.Helper()
	// An empty Transport ignores proxy variables.
	response, err := (&http.Client{Transport: &http.Transport{}}).Get(fmt.Sprint("http://", address, path))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatalf("GET %s: status %d, body %q, error %v", path, response.StatusCode, body, err)
	}
	return string(body)
}

func TestMetricsCountFlowsAndCoverAlertRules(t *testing.T) {
	gateway := daemontest.StartMesh(t, 6)[1] // serves a service
	gateway.Stop()
	gateway.Settings.HTTPListen = gateway.Site.Uplinks[0].Endpoint
	gateway.Start()
	gateway.WaitUntilReady()
	opened, err := gateway.Client.Flows.OpenFlow(t.Context(), &pathmeshv1.OpenFlowRequest{Site: "site-1"})
	if err != nil {
		t.Fatal(err)
	}
	daemontest.WaitUntil(t, "the flow and its uplink have been sampled", func() bool {
		status := gateway.GetStatus()
		return len(status.Policies) > 0 && status.Uplinks[0].Quality != nil
	})
	metrics := fetchText(t, gateway.Settings.HTTPListen, "/metrics")
	if problems, err := promlint.New(strings.NewReader(metrics)).Lint(); err != nil || len(problems) > 0 {
		t.Errorf("lint problems %v (error %v)", problems, err)
	}
	rules, err := os.ReadFile("../../packaging/alerts.yaml")
	if err != nil {
		t.Fatal(err)
	}
	gatewayRules, _, _ := strings.Cut(string(rules), "name: pathmesh-fleet") // Package web checks that group.
	expectedTexts := append(regexp.MustCompile(`pathmesh_\w+`).FindAllString(gatewayRules, -1),
		"pathmesh_owned_flows 1\n", fmt.Sprintf("pathmesh_flow_decisions_total{reason=%q} 1\n", opened.Flow.Decision.Reason))
	for _, expected := range expectedTexts {
		if !strings.Contains(metrics, "\n"+expected) && !strings.HasPrefix(expected, "pathmesh_replica_") {
			t.Errorf("the metrics lack %q", expected)
		}
	}
	if strings.Contains(metrics, "site-1") {
		t.Error("a metric has a peer's name as a label, so its cardinality is unbounded")
	}
}

func TestAnySiteReadsTheUplinkHistoryOfAnother(t *testing.T) {
	gateways := daemontest.StartMesh(t, 6)
	asker, target := gateways[5], gateways[0]
	daemontest.WaitUntil(t, "the history has each uplink", func() bool {
		history, err := asker.Client.Fleet.GetSiteHistory(t.Context(), &pathmeshv1.GetSiteHistoryRequest{Site: target.Site.Name})
		if err == nil && (history.Site != target.Site.Name || len(history.Events)+len(history.Flows)+len(history.Moves) > 0) {
			t.Fatalf("history %v, expected that of %s without events and flows, which may name addresses", history, target.Site.Name)
		}
		return len(history.GetUplinks()) >= len(target.Site.Uplinks)
	})
}
