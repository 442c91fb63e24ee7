package apiserver_test

import (
	"slices"
	"testing"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/client"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
	"pathmesh.example/pathmesh/internal/sys/clock"
)

func TestReportedDataLossBecomesAMeasurementOfThePath(t *testing.T) {
	t.Parallel()
	gateway := daemontest.StartMesh(t, 5)[2]
	path := openFlow(t, gateway, &pathmeshv1.OpenFlowRequest{Site: "site-1"}).Decision.Path
	stream := openRecordedStream(t, gateway)
	counters := &pathmeshv1.PathCounters{Path: path}
	daemontest.WaitUntil(t, "the path shows the reported loss of 20%", func() bool {
		counters.Received, counters.Expected = counters.Received+80, counters.Expected+100
		stream.sendCommands(client.NewReportCountersCommands(1, int64(clock.Read()), []*pathmeshv1.PathCounters{counters})...)
		response, err := gateway.Client.Status.ListPaths(t.Context(), &pathmeshv1.ListPathsRequest{Site: "site-1"})
		if err != nil {
			t.Fatal(err)
		}
		return slices.ContainsFunc(response.Paths, func(status *pathmeshv1.PathStatus) bool {
			return status.Path.Format() == path.Format() && status.GetMeasurements().GetLossPercent() > 10
		})
	})

	other := openRecordedStream(t, gateway)
	other.sendCommands(client.NewReportCountersCommands(7, int64(clock.Read()), nil)...)
	other.sendCommands(client.NewOpenCommand(8, &pathmeshv1.OpenFlowRequest{Site: "site-1"}))
	other.receiveEvent(kindDecided)
	if len(other.errors) != 1 || other.errors[0].RequestId != 7 || other.errors[0].Code != "failed_precondition" {
		t.Errorf("a second data plane got the errors %v, expected failed_precondition for request 7", other.errors)
	}
}
