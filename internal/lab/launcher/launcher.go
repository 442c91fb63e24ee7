// Package launcher runs unmodified "pathmesh run" processes for the lab: it
// writes their files, starts, signals and measures them, and rolls their disks back.
//
// It needs no privilege, except to enter a network namespace. The kernel kills every gateway
// when the lab's process ends, however it ends, and a watchdog then removes a temporary directory.
package launcher

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
)

const (
	binaryName      = "pathmesh"
	genesisFileName = "genesis"
)

// Options configures the gateway processes.
type Options struct {
	// Binary is the gateway's executable. The default is the pathmesh beside this program or on PATH.
	Binary string
	// PreviousBinary, if not empty, is the executable of each gateway until its first restart.
	PreviousBinary string
	// Directory holds the gateways' files and is kept. The default is a temporary directory that Close removes.
	Directory string
	// KeepsFiles keeps the files and the logs that the gateways have from an earlier process of the same run.
	KeepsFiles bool
	// LogDirectory receives SITE.log for each gateway. The default is each gateway's own directory.
	LogDirectory string
	// Strategy, the intervals and LogLevel are gateway settings. Zero values select the gateway's defaults.
	Strategy          string
	TickInterval      time.Duration
	IdleProbeInterval time.Duration
	LogLevel          string
	DisabledFeatures  history.Features
	// HTTPAddresses enables the web page and metrics of some gateways, by site name.
	HTTPAddresses map[string]string
	// Forwarder enables the gateways' data plane. Each gateway then needs its own Gateway.Namespace.
	Forwarder bool
}

// Launcher owns the gateway processes of one host.
type Launcher struct {
	options Options
	lock    *os.File
	// removeDirectory is nil unless the directory is temporary.
	removeDirectory func() error
	gateways        []*Gateway
	// forkRequests run on the parent thread of all gateways. PR_SET_PDEATHSIG fires when that thread ends.
	forkRequests      chan func()
	snapshotSemaphore chan struct{}
}

// New finds the binary and acquires an empty directory.
func New(options Options) (*Launcher, error) {
	l := &Launcher{
		options:      options,
		forkRequests: make(chan func()), snapshotSemaphore: make(chan struct{}, maxConcurrentSnapshots),
	}
	var err error
	if l.options.Binary, err = findBinary(options.Binary); err != nil {
		return nil, err
	}
	if options.PreviousBinary != "" {
		if l.options.PreviousBinary, err = exec.LookPath(options.PreviousBinary); err != nil {
			return nil, fmt.Errorf("find the previous release's gateway binary: %w", err)
		}
	}
	if options.LogDirectory != "" {
		if err := os.MkdirAll(options.LogDirectory, 0o755); err != nil {
			return nil, fmt.Errorf("create the log directory: %w", err)
		}
	}
	if l.options.Directory, l.lock, err = acquireDirectory(options.Directory, options.KeepsFiles); err != nil {
		return nil, err
	}
	if options.Directory == "" {
		if l.removeDirectory, err = startWatchdog(l.Directory()); err != nil {
			return nil, errors.Join(err, os.RemoveAll(l.Directory()), l.lock.Close())
		}
	}
	go func() {
		runtime.LockOSThread()
		for fork := range l.forkRequests {
			fork()
		}
	}()
	return l, nil
}

// Binary returns the absolute path of the gateway's executable.
func (l *Launcher) Binary() string { return l.options.Binary }

// Directory returns the absolute path of the directory that holds the gateways' files.
func (l *Launcher) Directory() string { return l.options.Directory }

// OperatorKeyFile returns the path of the key that may sign edits.
func (l *Launcher) OperatorKeyFile() string { return filepath.Join(l.Directory(), operatorKeyName) }

// WriteSharedFiles writes the genesis file and the operator's key.
func (l *Launcher) WriteSharedFiles(s *scenario.Scenario, genesis *config.Config) error {
	return errors.Join(
		l.ignoreKeptFile(config.WriteGenesisFile(filepath.Join(l.Directory(), genesisFileName), genesis)),
		l.ignoreKeptFile(config.WriteKeyFile(l.OperatorKeyFile(), s.OperatorKey())),
	)
}

// ignoreKeptFile takes the result of the durable creation of a file.
func (l *Launcher) ignoreKeptFile(err error) error {
	if l.options.KeepsFiles && errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// Close kills and reaps all gateways and releases the directory. No other call may be in progress.
func (l *Launcher) Close() error {
	var err error
	for _, gateway := range l.gateways {
		err = errors.Join(err, gateway.Kill())
	}
	for _, gateway := range l.gateways {
		err = errors.Join(err, gateway.reapKilledProcess())
	}
	close(l.forkRequests)
	if l.removeDirectory != nil {
		err = errors.Join(err, l.removeDirectory())
	}
	return errors.Join(err, l.lock.Close())
}

func findBinary(path string) (string, error) {
	if path == "" {
		path = binaryName
		if executable, err := os.Executable(); err == nil {
			if sibling, err := exec.LookPath(filepath.Join(filepath.Dir(executable), binaryName)); err == nil {
				path = sibling
			}
		}
	}
	path, err := exec.LookPath(path)
	if err != nil {
		return "", fmt.Errorf("find the gateway binary (put %s beside this program or on PATH, or set --gateway-binary): %w", binaryName, err)
	}
	return filepath.Abs(path)
}
