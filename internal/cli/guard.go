package cli

import (
	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/internal/daemon"
	"pathmesh.example/pathmesh/internal/daemon/kernelroute"
	"pathmesh.example/pathmesh/internal/daemon/settings"
)

func newGuardCommand(*globalOptions) *cobra.Command {
	var settingsPath string
	install := &cobra.Command{
		Use:   "install",
		Short: "Discard packets for the mesh's prefixes until the gateway runs",
		Long: `Discard packets for the mesh's prefixes until the gateway runs.

Without the guard they would follow the default route, unencrypted. A gateway
with the forwarder installs it too, and leaves it when it stops. The package
runs this command at boot, before the network is configured.`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return daemon.InstallGuard(settingsPath) },
	}
	install.Flags().StringVarP(&settingsPath, "config", "c", settings.DefaultFile, "`path` of the settings file")
	remove := &cobra.Command{
		Use:   "remove",
		Short: "Delete the gateway's routing rules and routes; a running gateway restores them",
		Args:  cobra.NoArgs,
		RunE:  func(*cobra.Command, []string) error { return kernelroute.RemoveGuard() },
	}
	return newParentCommand("guard", "Keep the mesh's traffic off the uplinks while no gateway runs", groupSetup, install, remove)
}
