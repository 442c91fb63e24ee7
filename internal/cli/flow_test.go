package cli

import (
	"bufio"
	"context"
	"io"
	"regexp"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
)

func TestFlowCommands(t *testing.T) {
	t.Parallel()
	gateway := daemontest.StartMesh(t, 5, policy.Spec{Name: "voice", Match: &policy.MatchSpec{DSCP: []policy.DSCP{46}}})[2]
	executeLine := func(ctx context.Context, commandLine string, output io.Writer) int {
		return Execute(ctx, append(strings.Fields(commandLine), "--socket", gateway.Settings.APISocket), nil, output, output)
	}
	checkCommand := func(commandLine string, expectedCode int, expectedPattern string) []string {
		t.Helper()
		var output strings.Builder
		code := executeLine(t.Context(), commandLine, &output)
		match := regexp.MustCompile("(?s)" + expectedPattern).FindStringSubmatch(output.String())
		if code != expectedCode || match == nil {
			t.Fatalf("%s: exit code %d and output\n%s\nexpected exit code %d and %q", commandLine, code, &output, expectedCode, expectedPattern)
		}
		return match
	}

	id := checkCommand("flow open --protocol UDP --source 10.0.3.5:5004 --destination 10.0.1.9:5004 --dscp EF --rate 96kbit",
		0, `id: +(\d+)\npolicy: +voice\npath: .*site-1:.*rate: +96kbit`)[1]
	checkCommand("flow open --service service-1", 0, `policy: +default`)
	checkCommand("flow rate "+id+" 1.5Mbit", 0, `rate: +1.5Mbit`)
	checkCommand("flows --policy voice", 0, `TUPLE\n`+id+` +local +voice .* udp 10.0.3.5:5004 > 10.0.1.9:5004\n$`)
	checkCommand("flows --limit 1", 0, `--limit 0`)
	checkCommand("flows --json", 0, `"service": "service-1"`)
	checkCommand("flow open --site site-9", 1, `no site named "site-9"`)
	checkCommand("flow rate "+id+" 64", 1, `invalid rate "64"`)
	checkCommand("flow close abc", 1, `invalid flow ID "abc"`)
	checkCommand("flow close "+id, 0, `Closed flow `+id)
	checkCommand("flow close "+id, 1, `owns no flow with ID `+id)

	ctx, cancel := context.WithCancel(t.Context())
	reader, writer := io.Pipe()
	firstLine := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(reader).ReadString('\n')
		firstLine <- line
		cancel()
		_, _ = io.Copy(io.Discard, reader)
	}()
	code := executeLine(ctx, "flow watch --existing", writer)
	_ = writer.Close()
	if line := <-firstLine; code != 0 || !regexp.MustCompile(`existing id=\d+ policy=default`).MatchString(line) {
		t.Errorf("flow watch: exit code %d and first line %q, expected 0 and the existing flow", code, line)
	}
}
