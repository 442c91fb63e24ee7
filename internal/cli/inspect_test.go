package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"regexp"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
	"pathmesh.example/pathmesh/internal/units"
)

// expectCommandOutput runs commandLine, checks its exit code and its output against pattern, and returns the submatches.
func expectCommandOutput(t *testing.T, commandLine string, expectedCode int, pattern string) []string {
	t.Helper()
	var output strings.Builder
	code := Execute(t.Context(), strings.Split(commandLine, " "), nil, &output, &output)
	submatches := regexp.MustCompile(pattern).FindStringSubmatch(output.String())
	if code != expectedCode || submatches == nil {
		t.Fatalf("pathmesh %s: exit code %d, expected %d and a match of %q in:\n%s", commandLine, code, expectedCode, pattern, &output)
	}
	return submatches
}

func startInspectedGateway(t *testing.T) {
	t.Helper()
	unattainable := policy.Spec{Name: "unattainable", SLA: &policy.SLASpec{Latency: new(units.Duration(time.Nanosecond))}}
	t.Setenv(socketVariable, daemontest.StartMesh(t, 6, unattainable)[5].Settings.APISocket)
}

func TestInspectionCommands(t *testing.T) {
	startInspectedGateway(t)
	daemontest.WaitUntil(t, "a path to site-1 is measured", func() bool {
		var output strings.Builder
		Execute(t.Context(), []string{"explain", "--policy=unattainable", "--site=site-1"}, nil, &output, &output)
		return strings.Contains(output.String(), "breaks latency")
	})
	for commandLine, pattern := range map[string]string{
		"status --wait 30s":        `(?s)Site: +site-6 .*version 1\n.*\nlte +up +cellular, metered +0 +0bit +100Mbit`,
		"peers":                    `\nsite-1 +region-1 .* [\d.]+ms +\w+ > site-1:\w+\n`,
		"paths SITE-1":             `\n\w+ > site-1:\w+ +alive +[\d.]+ms`,
		"paths site-4":             `^No path to site-4 is measured.*ping site-4`,
		"explain --site site-1":    `(?s)SLA: +no limits\n.* alive .* met `,
		"explain --site site-4":    `No path to site-4`,
		"__complete flows --site ": `^site-1\nsite-2\n`,
		"__complete paths ":        `^site-1\nsite-2\n`,
		"__complete uplink drain ": `^mpls\nisp\nlte\n`,
	} {
		expectCommandOutput(t, commandLine, 0, pattern)
	}
	for _, commandLine := range []string{"status", "peers", "paths", "explain --service service-1"} {
		if output := expectCommandOutput(t, commandLine+" --json", 0, `(?s).*"site": "site-.*`)[0]; !json.Valid([]byte(output)) {
			t.Errorf("pathmesh %s --json printed invalid JSON:\n%s", commandLine, output)
		}
	}
	for commandLine, pattern := range map[string]string{
		"paths nowhere":           `^pathmesh: configuration version 1 has no site named "nowhere"\n$`,
		"explain":                 `expected either a flow ID`,
		"explain 5 --site site-1": `expected either a flow ID`,
		"explain 5":               `owns no flow with ID 5`,
		"explain --site site-6":   `own site`,
		"uplink drain eth0":       `no uplink named "eth0", expected one of: mpls, isp, lte`,
		"uplink drian mpls":       `unknown command "drian"`,
		"run --socket api.sock":   `set api_socket`,
	} {
		expectCommandOutput(t, commandLine, 1, pattern)
	}
	expectCommandOutput(t, "status --wait 1ms --socket "+t.TempDir()+"/a", 1, `cannot reach the gateway at /.*/a .*--socket`)
}

func TestDrainMovesFlowAndEventsAndExplainReportIt(t *testing.T) {
	startInspectedGateway(t)
	opened := expectCommandOutput(t, "flow open --site site-1", 0, `(?s)id: +(\d+).*path: +(\w+) >`)
	flowID, uplink := opened[1], opened[2]

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	eventReader, eventWriter := io.Pipe()
	defer eventReader.Close()
	go func() {
		defer eventWriter.Close()
		Execute(ctx, []string{"events", "--follow", "--json"}, nil, eventWriter, io.Discard)
	}()

	expectCommandOutput(t, "uplink drain --wait "+uplink, 0, `Flows still on it: 0`)
	newUplink := expectCommandOutput(t, "explain "+flowID, 0,
		`(?s)Decision: +drain,.*Moved from: +`+uplink+` > .*Moved to: +(\w+) > .* current\n.* drained\n`)[1]
	var event pathmeshv1.Event
	for lines := bufio.NewScanner(eventReader); event.GetMove().GetReason() != "drain"; {
		if !lines.Scan() {
			t.Fatal("events --follow ended without the move")
		}
		if err := protojson.Unmarshal(lines.Bytes(), &event); err != nil {
			t.Fatal(err)
		}
	}

	expectCommandOutput(t, "uplink undrain "+uplink, 0, `in service`)
	for _, other := range []string{"mpls", "isp", "lte"} {
		if other != newUplink {
			expectCommandOutput(t, "uplink drain "+other, 0, `is drained`)
		}
	}
	expectCommandOutput(t, "uplink drain "+newUplink, 1, `no other uplink`)
	expectCommandOutput(t, "uplink drain --force --wait --timeout 1ms "+newUplink, 1, `flow count is still 1`)
}

func TestTextOutputEscapesControlCharacters(t *testing.T) {
	var output strings.Builder
	err := new(globalOptions).printMessage(&output, nil, "", func(text *textOutput) { text.writeRow("a\x1b[2J\tb", "", "é") })
	if expected := `"a\x1b[2J\tb"  -  é` + "\n"; err != nil || output.String() != expected {
		t.Errorf("output %q (error %v), expected %q", &output, err, expected)
	}
}
