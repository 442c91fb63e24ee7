package daemon_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/api/pathmesh/v1/pathmeshv1connect"
	"pathmesh.example/pathmesh/internal/config/editplan"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// expectBoundedAllocation fails the test if the process allocates more than limit bytes during operation.
func expectBoundedAllocation(t *testing.T, limit uint64, operation func()) {
	t.Helper()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	startTime := time.Now()
	operation()
	runtime.ReadMemStats(&after)
	allocatedSize := after.TotalAlloc - before.TotalAlloc
	t.Logf("%d kB allocated in %v", allocatedSize>>10, time.Since(startTime))
	if allocatedSize > limit {
		t.Errorf("%d bytes allocated, expected at most %d", allocatedSize, limit)
	}
}

func expectRouting(t *testing.T, gateway *daemontest.Gateway) {
	t.Helper()
	response, err := gateway.Client.Flows.OpenFlow(t.Context(), &pathmeshv1.OpenFlowRequest{Site: "site-1"})
	if response.GetFlow().GetDecision().GetPath() == nil {
		t.Fatalf("open a flow: response %v and error %v, expected a path", response, err)
	}
}

func TestBadInputIsRefusedWhileRouting(t *testing.T) {
	gateways := daemontest.NewMesh(t, 6)
	gateway := gateways[5]
	gateway.Settings.HTTPListen = gateway.Site.Uplinks[0].Endpoint
	for _, started := range gateways {
		started.Start()
	}
	gateway.WaitUntilReady()
	t.Run("packets", func(t *testing.T) { testInvalidPackets(t, gateway) })
	t.Run("requests", func(t *testing.T) { testOversizedRequests(t, gateway) })
	t.Run("policy files", func(t *testing.T) { testOversizedPolicyFiles(t, gateway) })
}

// newInvalidPacket returns a random or a well-formed header with a random body, truncated or too long in some cases.
func newInvalidPacket(source *rand.ChaCha8) []byte {
	random := rand.New(source)
	body := make([]byte, random.IntN(wire.MaxPacketSize+200))
	_, _ = source.Read(body) // It never fails.
	if random.IntN(4) == 0 {
		return body
	}
	types := []wire.PacketType{wire.PacketInitiation, wire.PacketResponse, wire.PacketEnvelope, wire.PacketControl}
	header := wire.NewPacketHeader(types[random.IntN(len(types))], mesh.SiteID(random.IntN(8)), mesh.Path{}, mesh.Urgency(random.IntN(2)))
	packet := wire.AppendSetupPacket(nil, header, wire.VersionRange{Lowest: wire.MinVersion, Highest: wire.MaxVersion}, body)
	if random.IntN(4) == 0 {
		return packet[:random.IntN(min(len(packet), 32))]
	}
	return packet
}

func testInvalidPackets(t *testing.T, gateway *daemontest.Gateway) {
	endpoint := gateway.Site.Uplinks[0].Endpoint
	connection, err := net.DialUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(endpoint.Addr(), 0)), net.UDPAddrFromAddrPort(endpoint))
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	source := rand.NewChaCha8([32]byte{})
	for range 400 {
		for range 50 {
			if _, err := connection.Write(newInvalidPacket(source)); err != nil {
				t.Fatal(err)
			}
		}
		expectRouting(t, gateway)
	}
	metrics := fetchText(t, gateway.Settings.HTTPListen, "/metrics")
	for _, cause := range []string{"malformed", "unknown_path", "unauthenticated"} {
		if !regexp.MustCompile(fmt.Sprintf(`transport_rejected_packets_total{cause=%q} [1-9]`, cause)).MatchString(metrics) {
			t.Errorf("the metrics count no packet with the cause %s", cause)
		}
	}
}

func testOversizedRequests(t *testing.T, gateway *daemontest.Gateway) {
	const bodySize = 128 << 20
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", gateway.Settings.APISocket)
	}}}
	for _, procedure := range []string{
		pathmeshv1connect.FlowServiceOpenFlowProcedure, pathmeshv1connect.StatusServiceExplainFlowProcedure,
		pathmeshv1connect.ConfigServiceSubmitEditProcedure,
	} {
		expectBoundedAllocation(t, bodySize/2, func() {
			response, err := client.Post("http://localhost"+procedure, "application/json", io.LimitReader(rand.NewChaCha8([32]byte{}), bodySize))
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			if response.StatusCode != http.StatusTooManyRequests {
				t.Errorf("%s: status %d, expected 429 (resource_exhausted)", procedure, response.StatusCode)
			}
		})
		expectRouting(t, gateway)
	}
}

func testOversizedPolicyFiles(t *testing.T, gateway *daemontest.Gateway) {
	const fillSize, entryCount = editplan.MaxFileSize - 100, editplan.MaxEntryCount - 100
	for name, testCase := range map[string]struct{ content, expectedError string }{
		"too large":         {strings.Repeat("#", editplan.MaxFileSize+1), "exceeds the maximum"},
		"deeply nested":     {"policies: " + strings.Repeat("[", entryCount), "exceeded max depth"},
		"too many elements": {"policies: [" + strings.Repeat("a,", fillSize/2) + "]", "commas exceeds the maximum"},
		"too many lines":    {"policies:\n" + strings.Repeat("-\n", fillSize/2), "commas exceeds the maximum"},
		"most keys":         {"policies: {" + strings.Repeat("a,", entryCount) + "}", "expected a list"},
		"too many policies": {"policies: [" + strings.Repeat("{},", entryCount/2) + "]", "policy count"},
		"long expression":   {"policies: [{name: a, cost: " + strings.Repeat("(", fillSize) + "}]", "expression length"},
		"alias expansion": {"policies: [&p {name: a, transports: [" + strings.Repeat("private,", 10_000) + "]}" +
			strings.Repeat(",*p", 10_000) + "]", "aliases exceed"},
	} {
		t.Run(name, func(t *testing.T) {
			file := &pathmeshv1.PolicyFile{Name: "policies.yaml", Content: []byte(testCase.content)}
			expectBoundedAllocation(t, 192<<20, func() { // Up to 93 MB, or 135 MB with the race detector.
				_, err := gateway.Client.Config.PlanEdit(t.Context(),
					&pathmeshv1.PlanEditRequest{Change: &pathmeshv1.PlanEditRequest_PolicyFile{PolicyFile: file}})
				if text := fmt.Sprint(err); !strings.Contains(text, file.Name) || !strings.Contains(text, testCase.expectedError) || len(text) > 1000 {
					t.Errorf("error %.300q of %d bytes, expected a short one with the file name and %q", text, len(text), testCase.expectedError)
				}
			})
			expectRouting(t, gateway)
		})
	}
}
