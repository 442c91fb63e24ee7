package launcher

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/daemon/settings"
	"pathmesh.example/pathmesh/internal/lab/affinity"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/lab/underlay/underlaytest"
)

const idleScript = "exec sleep 60"

func assertNoError(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

func writeScript(t *testing.T, script string) string {
	t.Helper()
	binary := filepath.Join(t.TempDir(), "gateway")
	assertNoError(t, os.WriteFile(binary, []byte("#!/bin/sh\n"+script+"\n"), 0o700))
	return binary
}

// startGateway starts a shell script in place of the gateway binary.
func startGateway(t *testing.T, script string) *Gateway {
	t.Helper()
	return startGatewayWith(t, Options{Binary: writeScript(t, script), TickInterval: 20 * time.Millisecond})
}

func startGatewayWith(t *testing.T, options Options) *Gateway {
	t.Helper()
	l, err := New(options)
	assertNoError(t, err)
	t.Cleanup(func() { assertNoError(t, l.Close()) })
	s := underlaytest.NewScenario(t, 1)
	genesis, err := s.BuildGenesis(underlay.AddressPlan{Topology: s.Topology, Ports: [2]uint16{1, 2}}.GetInventoryEndpoint)
	assertNoError(t, err)
	gateway, err := l.AddGateway(genesis.Site(underlaytest.West), s.SiteKey(underlaytest.West), 9000, 0)
	assertNoError(t, err)
	assertNoError(t, gateway.Start(scenario.DiskIntact, false))
	return gateway
}

// readProcessState returns the state letter of proc_pid_stat(5), with "Z" for a process that no longer exists.
func readProcessState(processID int) string {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", processID))
	if err != nil {
		return "Z"
	}
	return strings.Fields(string(stat))[2]
}

func TestGatewayAcceptsItsSettingsFile(t *testing.T) {
	gateway := startGateway(t, idleScript)
	loaded, err := settings.Load(filepath.Join(gateway.directory, settingsFileName))
	assertNoError(t, err)
	expectedUplink := settings.Uplink{Name: "isp", Listen: netip.MustParseAddrPort("127.16.0.5:9000")}
	if loaded.APISocket != gateway.launcher.GetAPISocket("west") || loaded.TickInterval != 20*time.Millisecond ||
		loaded.Uplinks[1] != expectedUplink {
		t.Errorf("settings %+v, expected the launcher's socket, a 20ms tick and uplink %+v", loaded, expectedUplink)
	}
}

func TestFirstRestartUpgradesTheGateway(t *testing.T) {
	gateway := startGatewayWith(t, Options{Binary: writeScript(t, "echo new;"+idleScript), PreviousBinary: writeScript(t, "echo old;"+idleScript)})
	for _, expected := range []string{"old\n", "old\nnew\n", "old\nnew\nnew\n"} {
		waitUntil(t, "the log is "+expected, func() bool { log, _ := os.ReadFile(gateway.logPath); return string(log) == expected })
		assertNoError(t, gateway.Kill(), gateway.Start(scenario.DiskIntact, false))
	}
}

func TestSignalsAndUsage(t *testing.T) {
	gateway := startGateway(t, idleScript)
	processID := gateway.processID
	assertNoError(t, gateway.Pause())
	waitUntil(t, "the process is stopped", func() bool { return readProcessState(processID) == "T" })
	assertNoError(t, gateway.Resume())
	waitUntil(t, "the process sleeps", func() bool { return readProcessState(processID) == "S" })
	if cpuTime, isRunning := gateway.ReadCPUTime(); !isRunning || cpuTime <= 0 || gateway.ReadMemory() <= 0 {
		t.Errorf("CPU time %v and memory %d, expected positive values", cpuTime, gateway.ReadMemory())
	}
	state, isRunning := gateway.ReadSchedulerState()
	if _, hasWaitTime := state.WaitTimes[processID]; !isRunning || !hasWaitTime || state.CPUTime <= 0 || state.IsOnDisk {
		t.Errorf("scheduler state %+v, expected a wait time for the main thread %d, CPU time and no disk wait", state, processID)
	}
	assertNoError(t, gateway.Kill(), gateway.CheckRunning())
	waitUntil(t, "the process has ended", func() bool { return readProcessState(processID) == "Z" })
	if _, isRunning := gateway.ReadCPUTime(); isRunning {
		t.Error("a killed gateway reports CPU time")
	}
}

func TestCrashIsReportedWithTheLog(t *testing.T) {
	gateway := startGateway(t, "echo out of memory; exit 3")
	var err error
	waitUntil(t, "the exit is reported", func() bool { err = gateway.CheckRunning(); return err != nil })
	if text := err.Error(); !strings.HasPrefix(text, "gateway west exited with code 3") || !strings.HasSuffix(text, "out of memory") {
		t.Errorf("error %q, expected the exit code and the log", text)
	}
}

func TestRestartRestoresDirectories(t *testing.T) {
	for _, testCase := range []struct {
		disk                         scenario.Disk
		reboot                       bool
		expectedData, expectedMarker string
	}{
		{scenario.DiskIntact, false, "new", "marker"},
		{scenario.DiskIntact, true, "new", ""},
		{scenario.DiskOld, true, "old", ""},
		{scenario.DiskEmpty, true, "", ""},
	} {
		gateway := startGateway(t, idleScript)
		dataPath, markerPath := filepath.Join(gateway.directory, dataDirectoryName, "log"),
			filepath.Join(gateway.directory, runtimeDirectoryName, "marker")
		assertNoError(t,
			os.Mkdir(filepath.Dir(dataPath), 0o700), os.WriteFile(dataPath, []byte("old"), 0o600),
			os.Mkdir(filepath.Dir(markerPath), 0o700), os.WriteFile(markerPath, []byte("marker"), 0o600),
			gateway.SaveDisk(), os.WriteFile(dataPath, []byte("new"), 0o600),
			gateway.Kill(), gateway.Start(testCase.disk, testCase.reboot))
		data, _ := os.ReadFile(dataPath)
		marker, _ := os.ReadFile(markerPath)
		if string(data) != testCase.expectedData || string(marker) != testCase.expectedMarker {
			t.Errorf("%+v: data %q and marker %q", testCase, data, marker)
		}
	}
}

func TestSavingTheDiskDelaysNoSignalOrCheck(t *testing.T) {
	gateway := startGateway(t, idleScript)
	for range maxConcurrentSnapshots {
		gateway.launcher.snapshotSemaphore <- struct{}{}
	}
	result := make(chan error)
	go func() { result <- gateway.SaveDisk() }()
	waitUntil(t, "SaveDisk has begun", func() bool {
		isFree := gateway.diskMutex.TryLock()
		if isFree {
			gateway.diskMutex.Unlock()
		}
		return !isFree
	})
	assertNoError(t, gateway.CheckRunning(), gateway.Pause())
	<-gateway.launcher.snapshotSemaphore
	assertNoError(t, <-result)
}

func TestKilledLabLeavesNoProcess(t *testing.T) {
	const roleVariable = "PATHMESH_TEST_LAB"
	if os.Getenv(roleVariable) != "" {
		running, paused := startGateway(t, idleScript), startGateway(t, idleScript)
		assertNoError(t, paused.Pause())
		fmt.Println(running.processID, paused.processID)
		time.Sleep(time.Minute)
		return
	}
	// The path of t.TempDir is too long for the API socket.
	directory, err := os.MkdirTemp("", "lab")
	assertNoError(t, err)
	t.Cleanup(func() { assertNoError(t, os.RemoveAll(directory)) })
	lab := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	lab.Env = append(os.Environ(), roleVariable+"=1", "TMPDIR="+directory)
	output, err := lab.StdoutPipe()
	assertNoError(t, err, lab.Start())
	var runningID, pausedID int
	_, err = fmt.Fscan(output, &runningID, &pausedID)
	assertNoError(t, err)
	waitUntil(t, "the gateways run and are paused", func() bool { return readProcessState(runningID)+readProcessState(pausedID) == "ST" })
	assertNoError(t, lab.Process.Kill())
	_ = lab.Wait() // reports the signal
	waitUntil(t, "the gateways have ended", func() bool { return readProcessState(runningID)+readProcessState(pausedID) == "ZZ" })
}

func TestDirectoryIsExclusiveAndKeepsOtherFiles(t *testing.T) {
	directory := t.TempDir()
	notesPath, genesisPath := filepath.Join(directory, "notes"), filepath.Join(directory, genesisFileName)
	_, lock, err := acquireDirectory(directory, false)
	assertNoError(t, err, os.WriteFile(notesPath, nil, 0o600), os.WriteFile(genesisPath, nil, 0o600))
	if _, _, err := acquireDirectory(directory, false); err == nil || !strings.Contains(err.Error(), "another lab is running") {
		t.Errorf("error %v, expected a refusal of the locked directory", err)
	}
	assertNoError(t, lock.Close())

	_, lock, err = acquireDirectory(directory, false)
	assertNoError(t, err)
	if _, err := os.Stat(genesisPath); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the previous lab's genesis file: error %v, expected fs.ErrNotExist", err)
	}
	assertNoError(t, lock.Close(), os.Remove(lock.Name()))
	if _, _, err := acquireDirectory(directory, false); err == nil || !strings.Contains(err.Error(), "neither empty") {
		t.Errorf("error %v, expected a refusal of the directory that holds %s", err, notesPath)
	}
}

func TestLowPriorityGatewayRunsUnderBatchPolicyOnItsCPUs(t *testing.T) {
	gateway := startGateway(t, idleScript)
	cpus, err := affinity.ListAllowedCPUs()
	assertNoError(t, err)
	gateway.Nice, gateway.CPUs = 19, cpus[len(cpus)-1:]
	assertNoError(t, gateway.Kill(), gateway.Start(scenario.DiskIntact, false))
	if attributes, err := unix.SchedGetAttr(gateway.processID, 0); err != nil || attributes.Policy != unix.SCHED_BATCH ||
		attributes.Nice != 19 {
		t.Errorf("scheduling attributes %+v (error %v), expected SCHED_BATCH and nice 19", attributes, err)
	}
	var set unix.CPUSet
	assertNoError(t, unix.SchedGetaffinity(gateway.processID, &set))
	if set.Count() != 1 || !set.IsSet(gateway.CPUs[0]) {
		t.Errorf("CPU mask %x, expected only CPU %d", set, gateway.CPUs[0])
	}
}
