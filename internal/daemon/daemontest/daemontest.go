// Package daemontest runs a mesh of complete gateways inside a test process, with real sockets and disks.
package daemontest

import (
	"cmp"
	"context"
	"io"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/client"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/daemon"
	"pathmesh.example/pathmesh/internal/daemon/settings"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 25 * time.Millisecond
)

// Gateway is one site of a test mesh. It is stopped when the test ends.
type Gateway struct {
	Site     *config.Site
	Genesis  *config.Config
	Settings *settings.Settings // may be changed while the gateway is stopped
	Client   *client.Client
	// LogOutput replaces the test's output as the destination of the log, from the next Start.
	LogOutput io.Writer
	// IsFounder makes the next Start call FoundGroup. It is set on the replicas of a new mesh.
	IsFounder bool

	tb   testing.TB
	stop func()
}

// StartMesh starts the gateways of NewMesh and waits until each is ready with a confirmed version.
func StartMesh(tb testing.TB, siteCount int, policies ...policy.Spec) []*Gateway {
	tb.Helper()
	gateways := NewMesh(tb, siteCount, policies...)
	for _, gateway := range gateways {
		gateway.Start()
	}
	for _, gateway := range gateways {
		gateway.WaitUntilReady()
	}
	return gateways
}

// NewMesh returns the stopped gateways of configtest.NewInventory(siteCount), in site order.
func NewMesh(tb testing.TB, siteCount int, policies ...policy.Spec) []*Gateway {
	tb.Helper()
	return NewMeshWithInventory(tb, configtest.NewInventory(siteCount), policies...)
}

// NewMeshWithInventory returns the stopped gateways of the installed sites of inventory.
func NewMeshWithInventory(tb testing.TB, inventory config.InventorySpec, policies ...policy.Spec) []*Gateway {
	tb.Helper()
	// A random loopback subnet and port keep concurrent tests apart.
	subnet, port := byte(128+rand.N(127)), uint16(10000+rand.N(20000))
	for siteIndex, site := range inventory.Sites {
		for index := range site.Uplinks {
			address := [4]byte{127, subnet, byte(siteIndex), byte(siteIndex>>8*mesh.MaxUplinks + index + 1)}
			site.Uplinks[index].Endpoint = netip.AddrPortFrom(netip.AddrFrom4(address), port)
		}
	}
	genesis, err := config.NewGenesis(inventory, policies)
	if err != nil {
		tb.Fatal(err)
	}
	var gateways []*Gateway
	for site := range genesis.InstalledSites() {
		gateways = append(gateways, newGateway(tb, genesis, site))
	}
	return gateways
}

func newGateway(tb testing.TB, genesis *config.Config, site *config.Site) *Gateway {
	tb.Helper()
	directory, err := os.MkdirTemp("", "pathmesh") // TempDir's path can exceed a Unix socket's limit.
	if err != nil {
		tb.Fatal(err)
	}
	gatewaySettings := &settings.Settings{
		KeyFile: filepath.Join(directory, "site.key"), GenesisFile: filepath.Join(directory, "genesis"),
		DataDirectory: filepath.Join(directory, "data"), RuntimeDirectory: filepath.Join(directory, "run"),
		VersionFile: filepath.Join(directory, "data.version"), APISocket: settings.GetAPISocket(directory),
	}
	gateway := &Gateway{
		Site: site, Genesis: genesis, Settings: gatewaySettings, Client: client.New(gatewaySettings.APISocket), tb: tb, stop: func() {},
		IsFounder: genesis.IsReplica(site.ID),
	}
	tb.Cleanup(func() {
		gateway.Stop()
		_ = os.RemoveAll(directory)
	})
	if err := config.WriteKeyFile(gatewaySettings.KeyFile, configtest.SiteKey(site.ID)); err != nil {
		tb.Fatal(err)
	}
	if err := config.WriteGenesisFile(gatewaySettings.GenesisFile, genesis); err != nil {
		tb.Fatal(err)
	}
	return gateway
}

// Start returns once the gateway's API accepts connections.
func (g *Gateway) Start() {
	g.tb.Helper()
	ctx, cancel := context.WithCancel(context.Background())
	results := make(chan error, 2) // nil once started, then the result of Run
	options := daemon.Options{Settings: g.Settings, LogOutput: cmp.Or(g.LogOutput, g.tb.Output()), OnStarted: func() error {
		results <- nil
		return nil
	}}
	go func() { results <- daemon.Run(ctx, options) }()
	if err := <-results; err != nil {
		cancel()
		g.tb.Fatalf("start %s: %v", g.Site.Name, err)
	}
	g.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-results; err != nil {
			g.tb.Errorf("%s failed: %v", g.Site.Name, err)
		}
		g.Client.Close()
	})
	if g.IsFounder {
		g.FoundGroup()
	}
}

// FoundGroup states that the mesh is new, once the gateway answers. A gateway that is no replica, or knows a later version, ignores it.
func (g *Gateway) FoundGroup() {
	g.tb.Helper()
	WaitUntil(g.tb, g.Site.Name+" takes the founding command", func() bool {
		_, err := g.Client.Config.FoundReplicaGroup(g.tb.Context(), &pathmeshv1.FoundReplicaGroupRequest{})
		return err == nil || connect.CodeOf(err) == connect.CodeFailedPrecondition
	})
	g.IsFounder = false
}

// Stop stops the gateway if it runs, and keeps its directories.
func (g *Gateway) Stop() { g.stop() }

// GetStatus returns the gateway's status.
func (g *Gateway) GetStatus() *pathmeshv1.GetStatusResponse {
	g.tb.Helper()
	status, err := g.Client.Status.GetStatus(g.tb.Context(), &pathmeshv1.GetStatusRequest{})
	if err != nil {
		g.tb.Fatal(err)
	}
	return status
}

// WaitUntilReady waits until the gateway is ready and its version is confirmed.
func (g *Gateway) WaitUntilReady() {
	g.tb.Helper()
	WaitUntil(g.tb, g.Site.Name+" is ready", func() bool {
		status := g.GetStatus()
		return status.NotReadyReason == "" && status.Version > 0
	})
}

// WaitUntil polls condition, and fails the test with description if it does not become true.
func WaitUntil(tb testing.TB, description string, condition func() bool) {
	tb.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			tb.Fatalf("timeout after %v waiting until %s", waitTimeout, description)
		}
	}
}
