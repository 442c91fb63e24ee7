package apiserver_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/client"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
)

// startProcessMesh runs five gateways as processes of the production binary, and returns site-3 once it reaches site-1.
func startProcessMesh(b *testing.B) *daemontest.Gateway {
	b.Helper()
	binary := filepath.Join(b.TempDir(), "pathmesh")
	if output, err := exec.CommandContext(b.Context(), "go", "build", "-o", binary, "../../../cmd/pathmesh").CombinedOutput(); err != nil {
		b.Fatalf("build pathmesh: %v\n%s", err, output)
	}
	gateways := daemontest.NewMesh(b, 5, paymentPolicy)
	for _, gateway := range gateways {
		settings, path := gateway.Settings, filepath.Join(b.TempDir(), "gateway.yaml")
		text := fmt.Appendf(nil,
			"{key_file: %q, genesis_file: %q, data_directory: %q, runtime_directory: %q, api_socket: %q, http_listen: 'off'}",
			settings.KeyFile, settings.GenesisFile, settings.DataDirectory, settings.RuntimeDirectory, settings.APISocket)
		process := exec.CommandContext(b.Context(), binary, "run", "--config", path)
		if err := os.WriteFile(path, text, 0o600); err != nil {
			b.Fatal(err)
		}
		if err := process.Start(); err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() {
			_ = process.Wait() // The end of b.Context kills the process.
			if usage, ok := process.ProcessState.SysUsage().(*syscall.Rusage); ok && gateway == gateways[2] {
				b.Logf("peak resident memory: %d MB", usage.Maxrss*1024/1e6)
			}
		})
	}
	gateways[0].FoundGroup()
	daemontest.WaitUntil(b, "site-3 reaches site-1", func() bool {
		response, _ := gateways[2].Client.Flows.OpenFlow(b.Context(), newTupleRequest(-1))
		return response.GetFlow().GetDecision().GetReason() == "within_sla"
	})
	return gateways[2]
}

func newPolicyRequest(int) *pathmeshv1.OpenFlowRequest {
	return &pathmeshv1.OpenFlowRequest{Policy: "payment", Site: "site-1", RateBps: 8}
}

func newTupleRequest(index int) *pathmeshv1.OpenFlowRequest {
	return &pathmeshv1.OpenFlowRequest{
		Tuple: newTCPTuple(fmt.Sprintf("10.0.3.%d:%d", uint8(index>>16), uint16(index)), "10.0.1.9:8583"), RateBps: 8,
	}
}

// BenchmarkStreamedOpen closes no flow, so run it with -benchtime=1000000x.
func BenchmarkStreamedOpen(b *testing.B) {
	b.Run("by policy", func(b *testing.B) { runStreamedOpens(b, newPolicyRequest) })
	b.Run("by tuple", func(b *testing.B) { runStreamedOpens(b, newTupleRequest) })
}

func runStreamedOpens(b *testing.B, newRequest func(index int) *pathmeshv1.OpenFlowRequest) {
	stream := openRecordedStream(b, startProcessMesh(b))
	go func() {
		commands := make([]*pathmeshv1.FlowCommand, 1024)
		for sentCount, err := 0, error(nil); err == nil; sentCount += len(commands) {
			for index := range commands {
				commands[index] = client.NewOpenCommand(uint64(sentCount+index), newRequest(sentCount+index))
			}
			err = stream.Send(commands...)
		}
	}()
	for b.Loop() {
		if event := stream.receiveEvent(kindDecided); event.Flow.Decision.Path == nil || event.Flow.Policy != "payment" {
			b.Fatalf("event %v, expected a payment flow with a path", event)
		}
	}
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "opens/s")
}

func BenchmarkUnaryOpen(b *testing.B) {
	gateway := startProcessMesh(b)
	var latencies []time.Duration
	for b.Loop() {
		request, startTime := newTupleRequest(len(latencies)), time.Now()
		openFlow(b, gateway, request)
		latencies = append(latencies, time.Since(startTime))
	}
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-µs")
}
