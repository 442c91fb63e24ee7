package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/hosts/hoststest"
	"pathmesh.example/pathmesh/internal/lab/report"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/testing/slowtest"
)

const processScenario = "testdata/processes.yaml"

// labCommand is a command that runs in the background.
type labCommand struct {
	interrupt context.CancelFunc
	wait      func() error

	mutex  sync.Mutex
	output strings.Builder
}

func startLabCommand(t *testing.T, arguments ...string) *labCommand {
	ctx, interrupt := context.WithCancel(t.Context())
	result := make(chan error, 1)
	command := &labCommand{interrupt: interrupt, wait: sync.OnceValue(func() error { return <-result })}
	go func() { result <- executeCommand(ctx, arguments, command, command) }()
	t.Cleanup(func() {
		if err := command.wait(); t.Failed() {
			t.Logf("%v: error %v, output:\n%s", arguments, err, command.readOutput())
		}
	})
	return command
}

func (c *labCommand) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.output.Write(data)
}

func (c *labCommand) readOutput() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.output.String()
}

func waitForText(t *testing.T, expected string, readText func() string) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !strings.Contains(readText(), expected); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting for %q in:\n%s", expected, readText())
		}
	}
}

func TestGatewayProcesses(t *testing.T) {
	runProcessTests(t, map[string]func(*testing.T, string){
		"run": testRunOnOneHost, "hosts": testRunOnThreeHosts, "lost": testLostHostIsAFault, "up": testUpAndFault,
		"packets": testRunWithPackets, "routes": testRunWithRoutes, "restart": testRestartedHostIsAFault,
	})
}

var gatewayBinary = flag.String("gateway-binary", "",
	"run the process tests against this `file`, such as an earlier release, instead of a new build")

func buildGateway(t *testing.T) string {
	if *gatewayBinary != "" {
		return *gatewayBinary
	}
	return buildProgram(t, "../pathmesh")
}

func buildProgram(t *testing.T, directory string) string {
	slowtest.SkipIfShort(t)
	binary := filepath.Join(t.TempDir(), filepath.Base(directory))
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", binary, directory).CombinedOutput(); err != nil {
		t.Fatalf("build %s: %v\n%s", directory, err, output)
	}
	return binary
}

// runProcessTests builds the gateway binary and runs tests in parallel.
func runProcessTests(t *testing.T, tests map[string]func(t *testing.T, binary string)) {
	binary := buildGateway(t)
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, binary)
		})
	}
}

func testRunOnOneHost(t *testing.T, binary string) {
	outputDirectory := t.TempDir()
	command := startLabCommand(t, "run", processScenario, "--gateway-binary", binary, "--output", outputDirectory)
	checkProcessRun(t, outputDirectory, command.wait())
	waitForText(t, "Report: "+filepath.Join(outputDirectory, "report.html"), command.readOutput)
}

// startHosts also returns a function that starts a host again.
func startHosts(t *testing.T, binary, outputDirectory string) (commands []*labCommand, startHost func(index int) *labCommand) {
	var list []byte
	for _, address := range hoststest.NewLoopbackList(t, 3) {
		list = fmt.Appendln(list, address)
	}
	directory := t.TempDir()
	listPath := filepath.Join(directory, "hosts")
	if err := os.WriteFile(listPath, list, 0o600); err != nil {
		t.Fatal(err)
	}
	startHost = func(index int) *labCommand {
		return startLabCommand(t, "run", processScenario, "--gateway-binary", binary, "--directory", filepath.Join(directory, fmt.Sprint(index)),
			"--output", outputDirectory, "--hosts", listPath, "--host-index", fmt.Sprint(index))
	}
	return []*labCommand{startHost(0), startHost(1), startHost(2)}, startHost
}

func testRunOnThreeHosts(t *testing.T, binary string) {
	outputDirectory := t.TempDir()
	commands, _ := startHosts(t, binary, outputDirectory)
	for _, command := range commands[1:] {
		if err := command.wait(); err != nil {
			t.Error(err)
		}
	}
	if run := checkProcessRun(t, outputDirectory, commands[0].wait()); run.HostCount != 3 || run.ClockUncertainty <= 0 {
		t.Errorf("%d hosts with clock uncertainty %v, expected 3 and a positive value", run.HostCount, run.ClockUncertainty)
	}
}

func testLostHostIsAFault(t *testing.T, binary string) { checkHostFault(t, binary, history.HostLost) }
func testRestartedHostIsAFault(t *testing.T, binary string) {
	checkHostFault(t, binary, history.HostRebooted)
}

// checkHostFault ends host 2, which has replicas, during the run.
func checkHostFault(t *testing.T, binary string, expectedKind history.HostFaultKind) {
	outputDirectory := t.TempDir()
	commands, startHost := startHosts(t, binary, outputDirectory)
	waitForText(t, "fault 2 begins", commands[2].readOutput)
	commands[2].interrupt()
	_ = commands[2].wait() // The interrupt is an error.
	if expectedKind == history.HostRebooted {
		if err := startHost(2).wait(); err != nil {
			t.Error(err)
		}
	}
	if err := commands[0].wait(); err == nil {
		t.Error("host 0 succeeded, expected an invalid run")
	}
	if err := commands[1].wait(); err != nil {
		t.Error(err)
	}
	record := readProcessHistory(t, outputDirectory)
	index := slices.IndexFunc(record.Run.HostFaults, func(fault history.HostFault) bool { return fault.Host == 2 && fault.Kind == expectedKind })
	if index < 0 || len(record.Run.Failures) > 0 {
		t.Fatalf("host faults %v and failures %q, expected host 2 to be %s and no failure", record.Run.HostFaults, record.Run.Failures, expectedKind)
	}
	fault := record.Run.HostFaults[index]
	for _, id := range fault.Sites {
		site := record.Site(id)
		hasVersionAfterwards := slices.ContainsFunc(site.Versions, func(version history.AppliedVersion) bool { return version.Time > fault.NoticeTime })
		if !slices.Contains(site.ProcessChanges, history.ProcessChange{Time: fault.Start, State: history.ProcessStopped}) ||
			len(site.Deliveries) == 0 || hasVersionAfterwards != (expectedKind == history.HostRebooted) {
			t.Errorf("site %d has process changes %v, %d deliveries and versions %v, expected its records around: %v",
				id, site.ProcessChanges, len(site.Deliveries), site.Versions, fault)
		}
	}
	if result, err := report.Progress(nil).Regenerate(outputDirectory); err != nil {
		t.Error(err)
	} else if result.Promises.EditDurability.Violations+result.Promises.VersionOrder.Violations > 0 {
		t.Errorf("promises %+v, expected no lost edit and no version out of order", result.Promises)
	}
}

func readProcessHistory(t *testing.T, outputDirectory string) *history.History {
	t.Helper()
	record, err := history.Read(filepath.Join(outputDirectory, "history"))
	if err != nil {
		t.Fatal(err)
	}
	return record
}

// isInvalidOnlyForLag counts drops as lag only in a run that was also late: the emulator drops a packet that it reads too late.
func isInvalidOnlyForLag(run history.Run) bool {
	isLate := false
	for _, reason := range run.InvalidReasons {
		if strings.Contains(reason, " late, ") {
			isLate = true
		} else if !strings.HasPrefix(reason, "the emulator dropped ") {
			return false
		}
	}
	return isLate
}

// checkProcessRun checks a run of processScenario that ended with runErr.
func checkProcessRun(t *testing.T, outputDirectory string, runErr error) history.Run {
	t.Helper()
	record := readProcessHistory(t, outputDirectory)
	// An overloaded test machine may make the lab late. The run must then say so, and has no verdict.
	if runErr != nil && !isInvalidOnlyForLag(record.Run) {
		t.Errorf("run: %v", runErr)
	}
	east1, east2, west1 := record.Site(6), record.Site(7), record.Site(8)
	for description, isRecorded := range map[string]bool{
		"a failover": slices.ContainsFunc(east1.FlowEvents, func(event history.FlowEvent) bool {
			return event.Reason == mesh.ReasonPathFailed
		}),
		"an acknowledged edit": slices.ContainsFunc(east1.Edits, func(edit history.Edit) bool {
			return edit.Outcome == history.EditAcknowledged
		}),
		"flow load on a trunk": slices.ContainsFunc(record.Links, func(sample history.LinkSample) bool { return sample.Load > 5e6 }),
		"a flow after restart": slices.ContainsFunc(west1.FlowEvents, func(event history.FlowEvent) bool {
			return event.Kind == history.FlowPlaced && event.Time > 5*time.Second
		}),
		"a hub's load": slices.ContainsFunc(record.Site(1).Usage, func(sample history.UsageSample) bool {
			return *gatewayBinary != "" || sample.Received != nil && slices.Max(sample.Received.Counts[:]) > 0 && sample.Received.UrgentCount > 0
		}),
		"every gateway's scheduler account": !slices.ContainsFunc(record.Sites, func(site history.Site) bool {
			return len(site.Scheduler) == 0 || site.Scheduler[len(site.Scheduler)-1].CPUTime == 0
		}),
		"pause and resume": len(east2.ProcessChanges) == 2,
		"memory usage":     slices.ContainsFunc(east2.Usage, func(sample history.UsageSample) bool { return sample.MemoryBytes > 1<<20 }),
	} {
		if !isRecorded {
			t.Errorf("the history does not contain %s", description)
		}
	}
	return record.Run
}

func testUpAndFault(t *testing.T, binary string) {
	directory := t.TempDir()
	up := startLabCommand(t, "up", "veltora", "--scale", "0.001",
		"--gateway-binary", binary, "--directory", directory, "--listen", "127.0.0.1:0")
	waitForText(t, "Press Ctrl-C", up.readOutput)
	readStatus := func() string {
		output, err := exec.Command(binary, "status", "--socket", filepath.Join(directory, "sites/hub-plains/run/api.sock")).CombinedOutput()
		return fmt.Sprint(string(output), "error ", err)
	}
	expectFaultOutput := func(arguments, expected string) {
		t.Helper()
		command := startLabCommand(t, append([]string{"fault", "--directory", directory}, strings.Fields(arguments)...)...)
		if output := fmt.Sprint(command.wait(), command.readOutput()); !strings.Contains(output, expected) {
			t.Errorf("fault %s: output %q, expected %q", arguments, output, expected)
		}
	}
	expectFaultOutput("fail --trunk region=atlantis,carrier=mpls", `"atlantis"`)
	expectFaultOutput("rebind --uplinks carrier=mpls", "matches nothing")
	expectFaultOutput("kill --sites name=hub-plains --disk empty", "added fault 1")
	waitForText(t, "exit status", readStatus)
	expectFaultOutput("partition --side regions=britain,europe --for 1h", "added fault 2")
	expectFaultOutput("edit --via dc-europe --policy name=payment,sla.latency=70ms --at 3s", "refused")
	expectFaultOutput("heal 2", "healed fault 2")
	expectFaultOutput("heal 2", "fault 2 does not exist or has ended")
	expectFaultOutput("list", "fault 1: ")
	expectFaultOutput("heal", "healed fault 1")
	waitForText(t, "error <nil>", readStatus)

	up.interrupt()
	if err := up.wait(); err != nil {
		t.Error(err)
	}
	waitForText(t, "exit status", readStatus)
	expectFaultOutput("list", "no lab is running")
}
