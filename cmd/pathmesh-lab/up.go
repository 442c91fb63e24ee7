package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"pathmesh.example/pathmesh/internal/lab/control"
	"pathmesh.example/pathmesh/internal/lab/liveview"
	"pathmesh.example/pathmesh/internal/lab/runner"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
)

const controlShutdownTimeout = 10 * time.Second

// interactiveDuration replaces the duration of a scenario that runs until it is interrupted.
const interactiveDuration = 10 * 365 * 24 * time.Hour

var defaultViewAddress = netip.MustParseAddrPort("127.0.0.1:7490")

func getDefaultLabDirectory() string {
	return filepath.Join(os.TempDir(), fmt.Sprint("pathmesh-lab-", os.Geteuid()))
}

func newUpCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "up [SCENARIO]",
		Short: "Start a mesh with traffic and keep it running until interrupted",
		Long: `Start a mesh of gateway processes and keep it running until interrupted.

The scenario's traffic continues indefinitely and its events play once. The default is "veltora", which has no events.
Query the gateways with "pathmesh", inject faults with "pathmesh-lab fault", and watch the live view in a browser.`,
		Example: `  pathmesh-lab up
  pathmesh-lab up herd --strategy conventional`,
		Args: cobra.MaximumNArgs(1),
	}
	flags := addClusterFlags(command)
	var viewAddress netip.AddrPort
	command.Flags().TextVar(&viewAddress, "listen", defaultViewAddress, "the live view's `address`; if the default is in use, a free port")
	command.Flags().StringVar(&flags.gateways.Directory, "directory",
		getDefaultLabDirectory(), "the `directory` for the gateways' files and sockets")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		s, err := flags.loadScenario(append(arguments, "veltora")[0])
		if err != nil {
			return err
		}
		return runInteractiveCluster(command.Context(), s, flags.buildOptions(), viewAddress)
	}
	return command
}

// runInteractiveCluster returns nil once ctx is canceled, or the cause if the cluster fails.
func runInteractiveCluster(ctx context.Context, s *scenario.Scenario, options runner.Options, viewAddress netip.AddrPort) (err error) {
	s.Duration = interactiveDuration
	viewListener, err := listenForView(viewAddress)
	if err != nil {
		return err
	}
	defer viewListener.Close()
	options.Interactive = true
	site := &s.Topology.Sites[len(s.Topology.Sites)-1]
	pageAddress, err := findFreeAddress(underlay.GetLocalAddress(scenario.UplinkID{Site: site.ID}))
	if err != nil {
		return err
	}
	options.Gateways.HTTPAddresses = map[string]string{site.Name: pageAddress.String()}
	cluster, err := runner.Start(ctx, s, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	controlListener, err := control.Listen(cluster.Launcher().Directory())
	if err != nil {
		return err
	}
	options.Logf("%s", formatInstructions(s.Topology, site, cluster.Launcher(), viewListener.Addr(), pageAddress))
	if err := serveCluster(cluster, controlListener, viewListener, viewAddress.Addr()); ctx.Err() == nil {
		return err
	}
	return nil // interrupted
}

func listenForView(address netip.AddrPort) (net.Listener, error) {
	listener, err := net.Listen("tcp", address.String())
	if errors.Is(err, syscall.EADDRINUSE) && address == defaultViewAddress {
		return listenForView(netip.AddrPortFrom(address.Addr(), 0))
	}
	return listener, err
}

// serveCluster serves the control socket and the live view until the cluster stops, and returns the cause.
func serveCluster(cluster *runner.Cluster, controlListener, viewListener net.Listener, viewAddress netip.Addr) error {
	var view liveview.View
	controlServer, viewServer := control.NewServer(cluster), view.NewServer(viewAddress)
	group, ctx := errgroup.WithContext(cluster.Context())
	group.Go(func() error { return controlServer.Serve(controlListener) })
	group.Go(func() error { return viewServer.Serve(viewListener) })
	view.CollectSamples(ctx, cluster.ReadStatus)
	// A fault command that restarts a gateway must end before the cluster is closed.
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), controlShutdownTimeout)
	defer cancel()
	err := errors.Join(context.Cause(ctx), controlServer.Shutdown(shutdownContext), viewServer.Close())
	_ = group.Wait() // An error other than http.ErrServerClosed is the cause of ctx.
	return err
}

// findFreeAddress returns a TCP endpoint on address that is not in use.
func findFreeAddress(address netip.Addr) (net.Addr, error) {
	listener, err := net.Listen("tcp", netip.AddrPortFrom(address, 0).String())
	if err != nil {
		return nil, err
	}
	return listener.Addr(), listener.Close()
}
