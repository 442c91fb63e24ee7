package cli

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/internal/daemon"
	"pathmesh.example/pathmesh/internal/daemon/settings"
)

func newRunCommand(*globalOptions) *cobra.Command {
	var settingsPath string
	command := &cobra.Command{
		Use:     "run",
		Short:   "Run the gateway until SIGINT or SIGTERM; SIGHUP reloads its settings, and SIGUSR2 restarts it in place",
		GroupID: groupSetup,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			for flag, field := range map[string]string{"socket": "api_socket", "json": "log_format"} {
				if command.Flags().Changed(flag) {
					return fmt.Errorf("--%s does not apply to run; set %s in %s", flag, field, settingsPath)
				}
			}
			return runGateway(command, settingsPath)
		},
	}
	command.Flags().StringVarP(&settingsPath, "config", "c", settings.DefaultFile, "`path` of the settings file")
	return command
}

func runGateway(command *cobra.Command, settingsPath string) error {
	reloadSignals, restartSignals := make(chan os.Signal, 1), make(chan os.Signal, 1)
	signal.Notify(restartSignals, syscall.SIGUSR2)
	signal.Notify(reloadSignals, syscall.SIGHUP)
	gatewaySettings, err := settings.Load(settingsPath)
	if err != nil {
		return err
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	// By default, a write to standard error ends the process once the pipe's reader has exited.
	signal.Ignore(syscall.SIGPIPE)
	err = daemon.Run(command.Context(), daemon.Options{
		Settings: gatewaySettings, SettingsPath: settingsPath, LogOutput: command.ErrOrStderr(), OwnsProcess: true, OnStarted: notifySystemd,
		ReloadSignals: reloadSignals, Restart: daemon.Restart{Signals: restartSignals, Program: program},
	})
	if restart, isRestart := errors.AsType[*daemon.RestartError](err); isRestart {
		select {
		case <-command.Context().Done(): // A signal to stop has followed.
			return nil
		default:
			return restart.Execute()
		}
	}
	return err
}

// notifySystemd reports readiness by the sd_notify protocol, if systemd asked for it.
func notifySystemd() error {
	socketPath := os.Getenv("NOTIFY_SOCKET")
	if socketPath == "" {
		return nil
	}
	connection, err := net.DialUnix("unixgram", nil, &net.UnixAddr{Name: socketPath})
	if err == nil {
		defer connection.Close()
		_, err = connection.Write([]byte("READY=1"))
	}
	if err != nil {
		return fmt.Errorf("report readiness to $NOTIFY_SOCKET: %w", err)
	}
	return nil
}
