package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/user"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/internal/daemon"
	"pathmesh.example/pathmesh/internal/daemon/settings"
	"pathmesh.example/pathmesh/internal/enrollment/enrollclient"
)

const (
	// serviceName is the name of the package's systemd unit and of its account.
	serviceName = "pathmesh"
	// waitReportInterval is the time after which the same reason for waiting is printed again.
	waitReportInterval = time.Minute
)

type enrollFlags struct {
	settingsPath string
	interfaces   map[string]string // by uplink
	timeout      time.Duration
	skipStart    bool
}

func newEnrollCommand(options *globalOptions) *cobra.Command {
	var flags enrollFlags
	command := &cobra.Command{
		Use: "enroll TOKEN_FILE", Short: "Make this machine the site of a token, and start its gateway",
		Long: `Make this machine the site of a token, and start its gateway. TOKEN_FILE is - for standard input.

It creates the site's key, has the replicas commit it, and fetches the configuration. While no hub answers or the
replicas have no quorum, it waits and says why. If it is interrupted, run it again. A missing settings file is
created, with the forwarder enabled. With the package under systemd, it then enables and starts the service.
Otherwise it continues as 'pathmesh run'.

` + exitCodeHelp,
		Example: "  pathmesh enroll depot-7.token --uplink mpls=eth1 --uplink isp=eth2",
		GroupID: groupSetup, Args: requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			token, err := readToken(command, arguments[0])
			if err != nil {
				return err
			}
			local, err := settings.LoadOrCreate(flags.settingsPath, flags.interfaces, token.ListUplinkNames())
			if err != nil {
				return err
			}
			if err := flags.enrollMachine(command, options, local, token); err != nil {
				return err
			}
			return flags.startGateway(command, local)
		},
	}
	command.Flags().StringVarP(&flags.settingsPath, "config", "c", settings.DefaultFile, "`path` of the settings file")
	command.Flags().StringToStringVar(&flags.interfaces, "uplink", nil,
		"`NAME=INTERFACE` for a new settings file; an uplink without one binds its endpoint in the inventory")
	command.Flags().DurationVar(&flags.timeout, "timeout", 0, "`duration` after which to stop waiting (default: none)")
	command.Flags().BoolVar(&flags.skipStart, "no-start", false, "write the files, and do not start the gateway")
	return command
}

func readToken(command *cobra.Command, path string) (*enrollclient.Token, error) {
	if strings.HasPrefix(path, enrollclient.TokenPrefix) {
		return nil, errors.New("expected a file or -, and not the token itself, which other users could read in the process list")
	}
	source := command.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, fmt.Errorf("read token: %w", err)
		}
		defer file.Close()
		source = file
	}
	text, err := io.ReadAll(io.LimitReader(source, enrollclient.MaxTokenSize+1))
	if err != nil {
		return nil, fmt.Errorf("read token: %w", err)
	}
	return enrollclient.ParseToken(string(text))
}

func (f *enrollFlags) enrollMachine(command *cobra.Command, options *globalOptions, local *settings.Settings, token *enrollclient.Token) error {
	ctx := command.Context()
	if f.timeout != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, f.timeout, fmt.Errorf("timeout after %v", f.timeout))
		defer cancel()
	}
	reportTimes := map[string]time.Time{}
	version, err := daemon.Enroll(ctx, local, token, func(reason string) {
		if time.Since(reportTimes[reason]) >= waitReportInterval {
			reportTimes[reason] = time.Now()
			command.PrintErrln("waiting:", escapeControlCharacters(reason))
		}
	})
	switch {
	case errors.Is(err, enrollclient.ErrRefused):
		return &exitError{code: exitRefused, err: errors.New(escapeControlCharacters(err.Error()))}
	case err != nil && ctx.Err() != nil:
		err = fmt.Errorf("unknown: %w; the enrollment may have committed, so keep %s and run this again", err, local.KeyFile)
		return &exitError{code: exitUnknown, err: err}
	case err != nil:
		return err
	}
	summary := genesisSummary{version.MeshID.String(), version.Version, version.SiteCount(), len(version.Policies.All())}
	return printValue(command, options, summary, func(output *textOutput) {
		output.writeLinef("enrolled as %s: version %d of mesh %.16s", token.Grant.Site, summary.Version, summary.MeshID)
	})
}

func (f *enrollFlags) startGateway(command *cobra.Command, local *settings.Settings) error {
	account, lookupErr := user.Lookup(serviceName)
	isPackaged := lookupErr == nil && f.settingsPath == settings.DefaultFile
	if isPackaged {
		userID, err := strconv.Atoi(account.Uid)
		// The service must be able to read the other two whatever the umask.
		err = errors.Join(err, os.Chown(local.KeyFile, userID, -1), os.Chmod(local.GenesisFile, 0o644), os.Chmod(f.settingsPath, 0o644))
		if err != nil {
			return fmt.Errorf("give the files to user %s: %w", serviceName, err)
		}
	}
	if f.skipStart {
		return nil
	}
	if _, err := os.Stat("/run/systemd/system"); !isPackaged || err != nil {
		return runGateway(command, local)
	}
	start := exec.CommandContext(command.Context(), "systemctl", "enable", "--now", serviceName)
	start.Stderr = command.ErrOrStderr()
	if err := start.Run(); err != nil {
		return fmt.Errorf("%v: %w", start, err)
	}
	return nil
}
