package cli

import (
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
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

func runGateway(command *cobra.Command, settingsPath string) (err error) {
	reloadSignals, restartSignals := make(chan os.Signal, 1), make(chan os.Signal, 1)
	signal.Notify(restartSignals, syscall.SIGUSR2)
	signal.Notify(reloadSignals, syscall.SIGHUP)
	// By default, a write to standard error ends the process once the pipe's reader has exited.
	signal.Ignore(syscall.SIGPIPE)
	inheritance := daemon.TakeInheritance()
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v\n\n%s", cause, debug.Stack())
		}
		err = inheritance.RevertProgram(err, settingsPath)
	}()
	gatewaySettings, err := settings.Load(settingsPath)
	if err != nil {
		return err
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	return daemon.Run(command.Context(), daemon.Options{
		Settings: gatewaySettings, SettingsPath: settingsPath, LogOutput: command.ErrOrStderr(), OwnsProcess: true, OnStarted: daemon.NotifyStarted,
		ReloadSignals: reloadSignals, Restart: daemon.Restart{Signals: restartSignals, Program: program, Inheritance: inheritance},
	})
}
