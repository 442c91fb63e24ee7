package main

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/daemon/settings"
	"pathmesh.example/pathmesh/internal/lab/affinity"
	"pathmesh.example/pathmesh/internal/lab/launcher"
)

const hubSite = 1

// reserveCPUs returns the last count CPUs, and restricts the benchmark's process to the others.
func reserveCPUs(b *testing.B, count int) affinity.CPUs {
	cpus, err := affinity.ListAllowedCPUs()
	requireNoError(b, err)
	if count < 1 || count >= len(cpus) {
		b.Skipf("-hub.cores is %d, expected 1 to %d, so that the peers have a CPU", count, len(cpus)-1)
	}
	others := cpus[:len(cpus)-count]
	requireNoError(b, others.RestrictProcess())
	b.Cleanup(func() { requireNoError(b, cpus.RestrictProcess()) })
	return cpus[len(others):]
}

// hubProcess is a gateway process with CPUs of its own.
type hubProcess struct {
	settingsPath string
	socketPath   string
	port         uint16
	cpus         affinity.CPUs
	process      *os.Process
	exited       chan struct{}
}

func newHubProcess(b *testing.B, genesis *config.Config, cpus affinity.CPUs) *hubProcess {
	directory := b.TempDir()
	h := &hubProcess{settingsPath: filepath.Join(directory, "gateway.yaml"), port: genesis.Site(hubSite).Uplinks[0].Endpoint.Port(), cpus: cpus}
	h.socketPath = settings.GetAPISocket(filepath.Join(directory, "run"))
	requireNoError(b, cmp.Or(
		config.WriteGenesisFile(filepath.Join(directory, "genesis.bin"), genesis),
		config.WriteKeyFile(filepath.Join(directory, "site.key"), configtest.SiteKey(hubSite)),
		os.WriteFile(h.settingsPath, []byte("{data_directory: data, runtime_directory: run, http_listen: off}"), 0o600),
	))
	b.Cleanup(h.stop)
	return h
}

func (h *hubProcess) start(b *testing.B) {
	command := exec.Command(*hubProgram, "run", "--config", h.settingsPath)
	command.Args[0], command.SysProcAttr = "pathmesh", &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if testing.Verbose() {
		command.Stderr = os.Stderr
	}
	result, exited := make(chan error), make(chan struct{})
	go func() {
		defer close(exited)
		runtime.LockOSThread() // never unlocked: the process inherits this thread's CPUs, and ends with it
		result <- cmp.Or(h.cpus.RestrictThread(), command.Start())
		_ = command.Wait() // readUsage reports an early exit
	}()
	requireNoError(b, <-result)
	h.process, h.exited = command.Process, exited
}

func (h *hubProcess) stop() {
	if h.process != nil {
		_ = h.process.Kill() // fails if the process has already ended
		<-h.exited
	}
}

func (h *hubProcess) sendSignal(b *testing.B, signal syscall.Signal) {
	requireNoError(b, h.process.Signal(signal))
}

func (h *hubProcess) readCPUTime(b *testing.B) time.Duration {
	cpuTime, err := launcher.ReadProcessCPUTime(h.process.Pid)
	requireNoError(b, err)
	return cpuTime
}

func (h *hubProcess) readMemory(b *testing.B) uint64 {
	process, err := procfs.NewProc(h.process.Pid)
	requireNoError(b, err)
	rollup, err := process.ProcSMapsRollup()
	requireNoError(b, err)
	return rollup.Pss
}

// hubUsage is the hub's counters at one time.
type hubUsage struct {
	time        time.Time
	processID   int
	cpuTime     time.Duration
	dropCount   uint64    // of the datagrams that found a socket's buffer full
	idleSeconds []float64 // of each of its CPUs; unlike the busy time, the kernel does not sample it
}

func (h *hubProcess) readUsage(b *testing.B) hubUsage {
	usage := hubUsage{time: time.Now(), processID: h.process.Pid, cpuTime: h.readCPUTime(b)}
	filesystem, err := procfs.NewDefaultFS()
	requireNoError(b, err)
	statistics, statisticsErr := filesystem.Stat()
	sockets, socketsErr := filesystem.NetUDP()
	requireNoError(b, cmp.Or(statisticsErr, socketsErr))
	for _, cpu := range h.cpus {
		usage.idleSeconds = append(usage.idleSeconds, statistics.CPU[int64(cpu)].Idle+statistics.CPU[int64(cpu)].Iowait)
	}
	for _, socket := range sockets {
		if socket.LocalPort == uint64(h.port) {
			usage.dropCount += *socket.Drops
		}
	}
	return usage
}

// subtract returns the mean utilization of the hub's CPUs by the hub, that of the busiest CPU by any process, and the drops since earlier.
func (u hubUsage) subtract(earlier hubUsage) (meanUtilization, maxUtilization float64, dropCount uint64) {
	if u.processID != earlier.processID {
		earlier.cpuTime, earlier.dropCount = 0, 0
	}
	seconds := u.time.Sub(earlier.time).Seconds()
	for index, idleSeconds := range u.idleSeconds {
		maxUtilization = max(maxUtilization, 1-(idleSeconds-earlier.idleSeconds[index])/seconds)
	}
	return (u.cpuTime - earlier.cpuTime).Seconds() / seconds / float64(len(u.idleSeconds)), maxUtilization, u.dropCount - earlier.dropCount
}
