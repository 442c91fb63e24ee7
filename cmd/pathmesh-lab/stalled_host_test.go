package main

import (
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/report"
)

func signalHost(t *testing.T, labProcessID int, signal syscall.Signal) {
	processes, err := procfs.AllProcs()
	if err != nil {
		t.Fatal(err)
	}
	processIDs := []int{labProcessID}
	for _, process := range processes {
		if statistics, err := process.Stat(); err == nil && statistics.PPID == labProcessID {
			processIDs = append(processIDs, process.PID)
		}
	}
	for _, processID := range processIDs {
		if err := syscall.Kill(processID, signal); err != nil {
			t.Error(err)
		}
	}
}

func TestStalledHostIsRecordedAndCausesNoViolation(t *testing.T) {
	const stallDuration = 5 * time.Second // the time within which an edit must end
	outputDirectory, output := t.TempDir(), &labCommand{}
	lab := exec.CommandContext(t.Context(), buildProgram(t, "../pathmesh-lab"), "run", "testdata/stall.yaml",
		"--gateway-binary", buildGateway(t), "--output", outputDirectory)
	lab.Stderr = output
	if err := lab.Start(); err != nil {
		t.Fatal(err)
	}
	waitForText(t, "fault 1 begins", output.readOutput)
	signalHost(t, lab.Process.Pid, syscall.SIGSTOP)
	time.Sleep(stallDuration + time.Second)
	signalHost(t, lab.Process.Pid, syscall.SIGCONT)
	if lab.Wait() == nil {
		t.Error("the run succeeded, expected an invalid one")
	}
	record := readProcessHistory(t, outputDirectory)
	for _, site := range record.Scenario.Topology.Sites {
		if !slices.ContainsFunc(record.Disturbances, func(disturbance history.Disturbance) bool {
			return disturbance.Site == site.ID && disturbance.Kind == history.DisturbancePause && disturbance.Delay >= stallDuration
		}) {
			t.Errorf("%s has no pause of at least %v", site.Name, stallDuration)
		}
	}
	result, err := report.Load(outputDirectory)
	if err != nil {
		t.Fatal(err)
	}
	if result.Promises.CountViolations() > 0 {
		t.Errorf("promises %+v, expected no violation", result.Promises)
	}
}
