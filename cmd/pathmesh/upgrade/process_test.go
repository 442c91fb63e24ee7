package upgrade

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"connectrpc.com/connect"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/client"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
	"pathmesh.example/pathmesh/internal/testing/edittest"
)

const (
	moduleDirectory = "../../.."
	siteCount       = 7
	exitRefused     = 2
)

var buildDirectory string

func TestMain(m *testing.M) {
	var err error
	if buildDirectory, err = os.MkdirTemp("", "pathmesh"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(buildDirectory)
	m.Run()
}

// sourceChange replaces one text in one file of the module.
type sourceChange struct{ path, text, replacement string }

var (
	buildCurrentRelease = sync.OnceValues(func() (string, error) { return buildRelease("current") })
	// The next release has one more feature level, a policy field of that level, and one more wire version.
	buildNextRelease = sync.OnceValues(func() (string, error) {
		return buildRelease("next",
			sourceChange{"internal/config/level.go", "const MaxFeatureLevel FeatureLevel = ", "const MaxFeatureLevel FeatureLevel = 1 + "},
			sourceChange{"internal/wire/version.go", "\tMaxVersion = ", "\tMaxVersion = 1 + "},
			sourceChange{"internal/config/policy/spec.go", "type Spec struct {",
				fmt.Sprintf("type Spec struct {\nColor string `json:\"color,omitempty\" level:\"%d\"`", nextLevel)})
	})
)

const nextLevel = config.MaxFeatureLevel + 1

// buildRelease returns the path of the pathmesh program with changes.
func buildRelease(name string, changes ...sourceChange) (string, error) {
	program, replacements := filepath.Join(buildDirectory, name), map[string]string{}
	for index, change := range changes {
		source, err := os.ReadFile(filepath.Join(moduleDirectory, change.path))
		if err != nil || strings.Count(string(source), change.text) != 1 {
			return "", errors.Join(err, fmt.Errorf("expected %q once in %s", change.text, change.path))
		}
		replacements[change.path] = fmt.Sprint(program, index, ".go")
		changed := strings.Replace(string(source), change.text, change.replacement, 1)
		if err := os.WriteFile(replacements[change.path], []byte(changed), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(struct{ Replace map[string]string }{replacements})
	if err := errors.Join(err, os.WriteFile(program+".json", overlay, 0o600)); err != nil {
		return "", err
	}
	build := exec.Command("go", "build", "-buildvcs=false", "-overlay", program+".json", "-o", program, "./cmd/pathmesh")
	build.Dir = moduleDirectory
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build release %s: %w\n%s", name, err, output)
	}
	return program, nil
}

// site is one gateway process with one uplink on loopback.
type site struct {
	t         *testing.T
	name      string
	directory string
	endpoint  netip.AddrPort
	client    *client.Client

	mutex   sync.Mutex // guards program
	program string
	process *exec.Cmd
}

// startSites returns siteCount ready gateways of the current release. The first five are the replicas.
func startSites(t *testing.T) []*site {
	return startRelease(t, release{program: requireValue(buildCurrentRelease())(t), level: config.MaxFeatureLevel})
}

type release struct {
	program string
	level   config.FeatureLevel // the highest that it supports
}

func startRelease(t *testing.T, initial release) []*site {
	directory := createShortDirectory(t)
	subnet, port := byte(128+rand.N(127)), uint16(10000+rand.N(20000)) // keeps concurrent tests apart
	inventory := configtest.NewInventory(siteCount)
	for index := range inventory.Sites {
		spec := &inventory.Sites[index]
		spec.Uplinks = spec.Uplinks[:1]
		spec.Uplinks[0].Endpoint = netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, subnet, byte(index), 1}), port)
	}
	genesis := requireValue(config.NewGenesisAtLevel(initial.level, inventory, []policy.Spec{{Name: "payment"}}))(t)
	checkNoError(t, config.WriteKeyFile(filepath.Join(directory, "operator.key"), configtest.OperatorKey()))
	var sites []*site
	for entry := range genesis.Sites() {
		s := &site{t: t, name: entry.Name, directory: filepath.Join(directory, entry.Name), endpoint: entry.Uplinks[0].Endpoint}
		checkNoError(t, errors.Join(os.Mkdir(s.directory, 0o700),
			config.WriteKeyFile(s.getPath("site.key"), configtest.SiteKey(entry.ID)), config.WriteGenesisFile(s.getPath("genesis.bin"), genesis),
			os.WriteFile(s.getPath("gateway.yaml"), []byte("{data_directory: data, runtime_directory: run, http_listen: 'off'}"), 0o600)))
		s.client = client.New(s.getPath("run/api.sock"))
		t.Cleanup(func() {
			s.stopProcess()
			if t.Failed() {
				t.Logf("log of %s:\n%s", s.name, s.readLog())
			}
		})
		s.startProcess(initial.program)
		sites = append(sites, s)
	}
	// The previous release forms its first group unasked.
	daemontest.WaitUntil(t, "the first replica takes the founding command", func() bool {
		_, err := sites[0].client.Config.FoundReplicaGroup(t.Context(), &pathmeshv1.FoundReplicaGroupRequest{})
		return err == nil || connect.CodeOf(err) == connect.CodeUnimplemented
	})
	waitUntilConverged(sites)
	return sites
}

func (s *site) getPath(name string) string { return filepath.Join(s.directory, name) }

func (s *site) readLog() string { return string(requireValue(os.ReadFile(s.getPath("log")))(s.t)) }

func (s *site) startProcess(program string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	log := requireValue(os.OpenFile(s.getPath("log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600))(s.t)
	defer log.Close()
	s.program, s.process = program, exec.Command(program, "run", "--config", s.getPath("gateway.yaml"))
	s.process.Stderr, s.process.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	checkNoError(s.t, s.process.Start())
}

func (s *site) stopProcess() {
	if s.process != nil {
		_ = s.process.Process.Signal(syscall.SIGTERM) // fails if the process has already ended
		_ = s.process.Wait()
		s.process = nil
	}
}

// runCommand runs the site's own release of the CLI against its gateway.
func (s *site) runCommand(arguments ...string) (output string, exitCode int) {
	s.mutex.Lock()
	command := exec.CommandContext(s.t.Context(), s.program, arguments...)
	s.mutex.Unlock()
	command.Dir = s.directory
	command.Env = []string{"PATHMESH_SOCKET=run/api.sock", "PATHMESH_OPERATOR_KEY=../operator.key", "XDG_STATE_HOME=" + s.directory}
	text, _ := command.CombinedOutput() // the exit code shows every failure
	return string(text), command.ProcessState.ExitCode()
}

// waitForCommand repeats a command until it has expectedCode and prints all of expectedTexts.
func (s *site) waitForCommand(arguments string, expectedCode int, expectedTexts ...string) {
	s.t.Helper()
	var output string
	defer func() { s.t.Logf("%s: pathmesh %s\n%s", s.name, arguments, output) }()
	daemontest.WaitUntil(s.t, fmt.Sprintf("%q exits with %d and prints %q", arguments, expectedCode, expectedTexts), func() bool {
		var exitCode int
		output, exitCode = s.runCommand(strings.Fields(arguments)...)
		if exitCode == 0 && expectedCode == exitRefused {
			s.t.Fatalf("%q was acknowledged, expected a refusal", arguments)
		}
		arguments = edittest.SelectNextAttempt(arguments, output)
		return exitCode == expectedCode && !slices.ContainsFunc(expectedTexts, func(text string) bool { return !strings.Contains(output, text) })
	})
}

// waitUntilConverged waits until all sites are confirmed on one version with one digest.
func waitUntilConverged(sites []*site) {
	t := sites[0].t
	t.Helper()
	daemontest.WaitUntil(t, "all sites are confirmed on one version", func() bool {
		digests := map[string]bool{}
		for _, s := range sites {
			state, err := s.client.Config.GetLocalState(t.Context(), &pathmeshv1.GetLocalStateRequest{})
			if err != nil || state.State != "confirmed" {
				return false
			}
			digests[state.Digest] = true
		}
		return len(digests) == 1
	})
}

// occupyEndpoint makes endpoint a socket that answers nothing, and that no gateway can bind.
func occupyEndpoint(t *testing.T, endpoint netip.AddrPort) netip.AddrPort {
	socket := requireValue(net.ListenUDP("udp4", net.UDPAddrFromAddrPort(endpoint)))(t)
	t.Cleanup(func() { _ = socket.Close() })
	return requireValue(netip.ParseAddrPort(socket.LocalAddr().String()))(t)
}
