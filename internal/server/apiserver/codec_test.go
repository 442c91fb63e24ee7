package apiserver_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/api/pathmesh/v1/pathmeshv1connect"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
)

// postRequest returns the response body, and the bytes that the whole process allocated meanwhile.
func postRequest(t *testing.T, gateway *daemontest.Gateway, procedure, subtype string, body []byte) (string, uint64) {
	t.Helper()
	contentType := "application/" + subtype
	if procedure == pathmeshv1connect.FlowServiceStreamFlowsProcedure {
		contentType, body = "application/connect+"+subtype, append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...)
	}
	transport := &http.Transport{Protocols: new(http.Protocols), DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", gateway.Settings.APISocket)
	}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	startTime := time.Now()
	response, err := (&http.Client{Transport: transport}).Post("http://localhost"+procedure, contentType, bytes.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	runtime.ReadMemStats(&after)
	t.Logf("%d kB allocated in %v for a request of %d kB", (after.TotalAlloc-before.TotalAlloc)/1000, time.Since(startTime), len(body)/1000)
	return string(text), after.TotalAlloc - before.TotalAlloc
}

func newPlanRequest(operationCount int, operation *pathmeshv1.Operation) *pathmeshv1.PlanEditRequest {
	list := &pathmeshv1.OperationList{Operations: slices.Repeat([]*pathmeshv1.Operation{operation}, operationCount)}
	return &pathmeshv1.PlanEditRequest{Change: &pathmeshv1.PlanEditRequest_OperationList{OperationList: list}}
}

func newSubmitRequest(payload string) *pathmeshv1.SubmitEditRequest {
	return &pathmeshv1.SubmitEditRequest{Payload: []byte(payload), Signature: make([]byte, ed25519.SignatureSize)}
}

func TestLongListsAreRefusedInBoundedMemory(t *testing.T) {
	const (
		maxAllocatedSize = 64 << 20
		planEdit         = pathmeshv1connect.ConfigServicePlanEditProcedure
		submitEdit       = pathmeshv1connect.ConfigServiceSubmitEditProcedure
		getPolicies      = pathmeshv1connect.ConfigServiceGetPoliciesProcedure
		streamFlows      = pathmeshv1connect.FlowServiceStreamFlowsProcedure
		tooManyElements  = "maximum of 131072 list elements"
	)
	gateway := daemontest.StartMesh(t, 5)[2]
	for name, testCase := range map[string]struct {
		procedure     string
		request       proto.Message
		expectedError string
	}{
		"operations":             {planEdit, newPlanRequest(1_000_000, &pathmeshv1.Operation{}), tooManyElements},
		"operations under limit": {planEdit, newPlanRequest(131_000, &pathmeshv1.Operation{}), "operation count is 131000"},
		"changes": {
			planEdit, newPlanRequest(500, &pathmeshv1.Operation{Changes: slices.Repeat([]*pathmeshv1.FieldChange{{}}, 500)}), tooManyElements,
		},
		"order": {planEdit, newPlanRequest(1, &pathmeshv1.Operation{Order: make([]string, 250_000)}), tooManyElements},
		"names": {getPolicies, &pathmeshv1.GetPoliciesRequest{Names: make([]string, 250_000)}, tooManyElements},
		"commands": {
			streamFlows, &pathmeshv1.StreamFlowsRequest{Commands: slices.Repeat([]*pathmeshv1.FlowCommand{{}}, 250_000)}, tooManyElements,
		},
		"signed operations": {
			submitEdit, newSubmitRequest(`{"operations":[` + strings.Repeat("{},", 300_000) + `{}]}`), "operation count is 300001",
		},
		"signed changes": {
			submitEdit, newSubmitRequest(`{"operations":[{"changes":[` + strings.Repeat("0,", 500_000) + `0]}]}`), "list element count 500002",
		},
	} {
		for subtype, marshal := range map[string]func(proto.Message) ([]byte, error){"proto": proto.Marshal, "json": protojson.Marshal} {
			t.Run(name+"/"+subtype, func(t *testing.T) {
				body, err := marshal(testCase.request)
				if err != nil {
					t.Fatal(err)
				}
				text, allocatedSize := postRequest(t, gateway, testCase.procedure, subtype, body)
				if !strings.Contains(text, testCase.expectedError) || allocatedSize > maxAllocatedSize {
					t.Errorf("response %.200q after allocating %d bytes, expected %q and at most %d",
						text, allocatedSize, testCase.expectedError, maxAllocatedSize)
				}
			})
		}
	}
}
