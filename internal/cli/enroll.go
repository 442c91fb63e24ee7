package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net"
	"os"
	"os/exec"
	"os/user"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon"
	"pathmesh.example/pathmesh/internal/daemon/settings"
	"pathmesh.example/pathmesh/internal/encoding/limitedfile"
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
	interfaces   settings.Interfaces
	timeout      time.Duration
	skipStart    bool
}

func newEnrollCommand(options *globalOptions) *cobra.Command {
	var flags enrollFlags
	command := &cobra.Command{
		Use: "enroll TOKEN", Short: "Make this machine the site of a token, and start its gateway",
		Long: `Make this machine the site of a token, and start its gateway. TOKEN is a file, - for standard input,
or the token itself, which other users of the machine can then read in the process list.

It creates the site's key, has the replicas commit it, fetches the configuration and installs the guard.
While no hub answers or the replicas have no quorum, it waits and says why. If it is interrupted, run it again.
A missing settings file is created from --lan and --uplink, with the forwarder enabled. With the package
under systemd, it then enables and starts the service. Otherwise it continues as 'pathmesh run'.

` + exitCodeHelp,
		Example: "  pathmesh enroll depot-7.token --lan eth0 --uplink mpls=eth1 --uplink isp=eth2",
		GroupID: groupSetup, Args: requireArguments(1, unlimitedArguments),
		RunE: func(command *cobra.Command, arguments []string) error { return flags.run(command, options, arguments) },
	}
	command.Flags().StringVarP(&flags.settingsPath, "config", "c", settings.DefaultFile, "`path` of the settings file")
	command.Flags().StringSliceVar(&flags.interfaces.LANs, "lan", nil, "`interface` that leads to the site, for a new settings file; repeatable")
	command.Flags().StringToStringVar(&flags.interfaces.Uplinks, "uplink", nil,
		"`NAME=INTERFACE` for a new settings file; an uplink without one binds its endpoint in the inventory")
	command.Flags().DurationVar(&flags.timeout, "timeout", 0, "`duration` after which to stop waiting (default: none)")
	command.Flags().BoolVar(&flags.skipStart, "no-start", false, "write the files and install the guard, and do not start the gateway")
	return command
}

// run writes the settings file last: it activates the package's guard unit, which needs the other two files.
func (f *enrollFlags) run(command *cobra.Command, options *globalOptions, arguments []string) error {
	text, err := readTokenText(command, arguments)
	if err != nil {
		return err
	}
	token, err := enrollclient.ParseToken(text)
	if err != nil {
		return err
	}
	local, isNewFile, err := f.prepareSettings(token)
	if err != nil {
		return err
	}
	version, err := f.enrollMachine(command, local, token)
	if err != nil {
		return err
	}
	if isNewFile {
		if err := f.interfaces.Write(f.settingsPath); err != nil {
			return err
		}
	}
	summary := summarizeGenesis(version)
	err = printValue(command, options, summary, func(output *textOutput) {
		output.writeLinef("enrolled as %s: version %d of mesh %.16s", token.Grant.Site, summary.Version, summary.MeshID)
	})
	if err != nil {
		return err
	}
	return f.startGateway(command, local)
}

// readTokenText accepts a token that was pasted with spaces, and so arrives as several arguments.
func readTokenText(command *cobra.Command, arguments []string) ([]byte, error) {
	switch text := strings.Join(arguments, " "); {
	case strings.Contains(strings.ToLower(text), enrollclient.TokenPrefix):
		return []byte(text), nil
	case len(arguments) > 1:
		return nil, fmt.Errorf("%d arguments, expected one file or token; usage: %s", len(arguments), command.UseLine())
	case text == "-":
		return io.ReadAll(io.LimitReader(command.InOrStdin(), enrollclient.MaxTextSize+1))
	default:
		data, err := limitedfile.Read(text, enrollclient.MaxTextSize)
		if pathError, ok := errors.AsType[*fs.PathError](err); ok { // the argument may be a token that lacks its start
			err = fmt.Errorf("%.64q is neither a token, which starts with %s, nor a readable file: %w", text, enrollclient.TokenPrefix, pathError.Err)
		}
		return data, err
	}
}

// prepareSettings returns the settings of the existing file, or those of the flags. It writes nothing.
func (f *enrollFlags) prepareSettings(token *enrollclient.Token) (local *settings.Settings, isNewFile bool, err error) {
	if _, err := os.Stat(f.settingsPath); !errors.Is(err, fs.ErrNotExist) {
		if local, err = settings.Load(f.settingsPath); err != nil {
			return nil, false, err
		}
		if err := f.interfaces.CheckSettings(local); err != nil {
			return nil, false, fmt.Errorf("%s: %w; edit or delete the file", f.settingsPath, err)
		}
		if local.Forwarder.Enabled && local.LANs == nil {
			return nil, false, fmt.Errorf("%s lacks the setting lan, without which the gateway forwards nothing", f.settingsPath)
		}
		return local, false, nil
	}
	if err := checkInterfacesExist(f.interfaces); err != nil {
		return nil, false, err
	}
	if local, err = f.interfaces.NewSettings(f.settingsPath); err != nil {
		return nil, false, err
	}
	return local, true, checkUplinkNames(local, token)
}

func checkInterfacesExist(declared settings.Interfaces) error {
	links, err := net.Interfaces()
	if err != nil {
		return err
	}
	var names []string
	for _, link := range links {
		names = append(names, link.Name)
	}
	if len(declared.LANs) == 0 {
		return fmt.Errorf("--lan is required: the interface that leads to the site, one of %s", formatNameList(names))
	}
	for _, name := range slices.Concat(declared.LANs, slices.Sorted(maps.Values(declared.Uplinks))) {
		if !slices.Contains(names, name) {
			return fmt.Errorf("this machine has no interface %q, expected one of %s", name, formatNameList(names))
		}
	}
	return nil
}

// checkUplinkNames returns an error unless local names only uplinks of the token's site, and each that has no endpoint to bind.
func checkUplinkNames(local *settings.Settings, token *enrollclient.Token) error {
	var names []string
	for _, uplink := range token.Uplinks {
		names = append(names, uplink.Name)
	}
	for _, uplink := range local.Uplinks {
		if !slices.ContainsFunc(names, func(name string) bool { return strings.EqualFold(name, uplink.Name) }) {
			return fmt.Errorf("site %s has no uplink %q, expected one of %s", token.Grant.Site, uplink.Name, formatNameList(names))
		}
	}
	for _, uplink := range token.Uplinks {
		if !uplink.Endpoint.IsValid() && local.FindUplink(uplink.Name).Interface == "" {
			return fmt.Errorf("uplink %s has no endpoint in the inventory, so it needs --uplink %[1]s=INTERFACE", uplink.Name)
		}
	}
	return nil
}

func (f *enrollFlags) enrollMachine(command *cobra.Command, local *settings.Settings, token *enrollclient.Token) (*config.Config, error) {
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
		return nil, &exitError{code: exitRefused, err: errors.New(escapeControlCharacters(err.Error()))}
	case err != nil && ctx.Err() != nil:
		err = fmt.Errorf("unknown: %w; the enrollment may have committed, so keep %s and run this again", err, local.KeyFile)
		return nil, &exitError{code: exitUnknown, err: err}
	}
	return version, err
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
	if err := daemon.InstallGuard(f.settingsPath); err != nil {
		return fmt.Errorf("install the guard: %w", err)
	}
	if f.skipStart {
		return nil
	}
	if _, err := os.Stat("/run/systemd/system"); !isPackaged || err != nil {
		return runGateway(command, f.settingsPath)
	}
	start := exec.CommandContext(command.Context(), "systemctl", "enable", "--now", serviceName)
	start.Stderr = command.ErrOrStderr()
	if err := start.Run(); err != nil {
		return fmt.Errorf("%v: %w", start, err)
	}
	return nil
}
