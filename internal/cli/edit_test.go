package cli

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
	"pathmesh.example/pathmesh/internal/testing/edittest"
)

// startEditableMesh returns five replicas and a branch, and gives the commands an operator's key.
func startEditableMesh(t *testing.T) []*daemontest.Gateway {
	t.Helper()
	setOperatorKey(t)
	return daemontest.StartMesh(t, 6)
}

func setOperatorKey(t *testing.T) {
	t.Helper()
	keyPath := filepath.Join(t.TempDir(), "operator.key")
	if err := config.WriteKeyFile(keyPath, configtest.OperatorKey()); err != nil {
		t.Fatal(err)
	}
	t.Setenv(operatorKeyVariable, keyPath)
	t.Setenv("XDG_STATE_HOME", t.TempDir())
}

func writeInputFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "input")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func executeAtGateway(t *testing.T, gateway *daemontest.Gateway, commandLine string) (code int, output string) {
	var text strings.Builder
	code = Execute(t.Context(), append(strings.Fields(commandLine), "--socket", gateway.Settings.APISocket), nil, &text, &text)
	return code, text.String()
}

var quorumRefusalPattern = regexp.MustCompile("no quorum|history is unavailable")

// executeWithQuorum repeats commandLine until the replicas have judged it. A busy host can cost them their leader at any time.
func executeWithQuorum(t *testing.T, gateway *daemontest.Gateway, commandLine string) (code int, output string) {
	t.Helper()
	daemontest.WaitUntil(t, "a quorum answers "+commandLine, func() bool {
		code, output = executeAtGateway(t, gateway, commandLine)
		commandLine = edittest.SelectNextAttempt(commandLine, output)
		return code != exitUnknown && !quorumRefusalPattern.MatchString(output)
	})
	return code, output
}

func expectOutputWithQuorum(t *testing.T, gateway *daemontest.Gateway, commandLine string, expectedCode int, pattern string) []string {
	t.Helper()
	code, output := executeWithQuorum(t, gateway, commandLine)
	submatches := regexp.MustCompile(pattern).FindStringSubmatch(output)
	if code != expectedCode || submatches == nil {
		t.Fatalf("pathmesh %s: exit code %d, expected %d and a match of %q in:\n%s", commandLine, code, expectedCode, pattern, output)
	}
	return submatches
}

func exportNewestConfig(t *testing.T, gateway *daemontest.Gateway) *config.Config {
	t.Helper()
	path := filepath.Join(t.TempDir(), "genesis")
	expectOutputWithQuorum(t, gateway, "export-genesis -o "+path, 0, "wrote")
	newest, err := config.ReadGenesisFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return newest
}

func TestEmptyRecordClearsItsFields(t *testing.T) {
	branch := startEditableMesh(t)[5]
	expectOutputWithQuorum(t, branch, "policy add a match.dst_ports=445 sla.latency=80ms", 0, "acknowledged")
	expectOutputWithQuorum(t, branch, "policy set a match={} sla={}", 0, "acknowledged")
	if spec := exportNewestConfig(t, branch).Policies.ByName("a").Spec(); formatFields(spec.Match) != "any" || spec.SLA != nil {
		t.Errorf("match is %q and sla %q, expected any and none", formatFields(spec.Match), formatFields(spec.SLA))
	}
}

func TestCommandThatRepeatsAnUnconfirmedEditIsRefused(t *testing.T) {
	branch := startEditableMesh(t)[5]
	expectOutputWithQuorum(t, branch, "policy apply -f "+writeInputFile(t, "policies: [{name: a}, {name: b}]"), 0, "version 2")
	for _, commandLine := range []string{
		"policy apply -f " + writeInputFile(t, "{base_version: 2, policies: [{name: a, priority: 1}]}"),
		"policy set b priority=1",
		"policy move b --before a",
		"site import --update " + writeInputFile(t, "site,region,public_key,carrier,capacity\nsite-6,,,isp,7Mbit\n"),
	} {
		version := expectOutputWithQuorum(t, branch, commandLine+" --confirm-within 1h", 0, `is version (\d+)`)[1]
		expectOutputWithQuorum(t, branch, commandLine, exitRefused, "pathmesh edit confirm "+version)
	}
}

func TestValidateRefusesALineCommentInACost(t *testing.T) {
	path := writeInputFile(t, "policies:\n- name: a\n  cost: |\n    latency_ms // round trip\n    + 1000\n")
	expectCommandOutput(t, "policy validate -f "+path, 1, `input:3: .*cost: "//" would hide`)
	path = writeInputFile(t, "policies:\n- name: a\n  cost: latency_ms /* round trip */ + 1000\n")
	expectCommandOutput(t, "policy validate -f "+path, 0, "valid")
}

func TestFieldWithTwoValuesIsRefused(t *testing.T) {
	branch := startEditableMesh(t)[5]
	for _, commandLine := range []string{
		"policy add a action=deny match.dst_ports=22 match.dst_ports=23",
		"policy set a match.dst_ports=22 priority=1 Match.Dst_Ports=23",
		"site add a prefixes=10.1.0.0/24 prefixes=10.2.0.0/24",
	} {
		expectOutputWithQuorum(t, branch, commandLine, 1, "has two values")
	}
	expectCommandOutput(t, "repair --output unused site/a uplinks.isp.endpoint=192.0.2.1:1 uplinks.ISP.endpoint=192.0.2.2:1", 1, "has two values")
	expectCommandOutput(t, "repair --output unused site/a region=a site/A region=b", 1, "has two values")
	if _, err := parseChanges([]string{"match"}, []string{"match={}", "labels.a=1", "labels.A=2", "priority=1", "priority=1"}); err != nil {
		t.Error(err)
	}
}

func TestNullListTakesItsDefault(t *testing.T) {
	path := writeInputFile(t, "policies: [{name: a, transports: null, default_path: ~, sites: null}]")
	expectCommandOutput(t, "policy validate -f "+path, 0, "valid")
}

func TestRollbackOrMoveToTheEndThatRepeatsAnUnconfirmedEditIsRefused(t *testing.T) {
	branch := startEditableMesh(t)[5]
	expectOutputWithQuorum(t, branch, "policy apply -f "+writeInputFile(t, "policies: [{name: a}, {name: b}]"), 0, "version 2")
	expectOutputWithQuorum(t, branch, "policy set a priority=1", 0, "version 3")
	for _, commandLine := range []string{"policy rollback 2", "policy move a --before default"} {
		version := expectOutputWithQuorum(t, branch, commandLine+" --confirm-within 1h", 0, `is version (\d+)`)[1]
		expectOutputWithQuorum(t, branch, commandLine, exitRefused, "pathmesh edit confirm "+version)
	}
	expectOutputWithQuorum(t, branch, "policy rollback 3", 0, "acknowledged") // undoes both
}

func TestFileThatRepeatsAnUnconfirmedDeletionOrRestorationIsRefused(t *testing.T) {
	branch := startEditableMesh(t)[5]
	expectOutputWithQuorum(t, branch, "policy apply -f "+writeInputFile(t, "policies: [{name: a}, {name: b}]"), 0, "version 2")
	path := writeInputFile(t, "{base_version: 2, policies: [{name: a, priority: 1}]}")
	expectOutputWithQuorum(t, branch, "policy apply -f "+path, 0, "version 3")
	const exported = "{base_version: 2, policies: [{name: a}]}"
	if err := os.WriteFile(path, []byte(exported), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, commandLine := range []string{"policy apply -f " + path, "policy apply --prune -f " + writeInputFile(t, exported)} {
		version := expectOutputWithQuorum(t, branch, commandLine+" --confirm-within 1h", 0, `is version (\d+)`)[1]
		expectOutputWithQuorum(t, branch, commandLine, exitRefused, "pathmesh edit confirm "+version)
	}
}

func TestRevertRestoresTheAddressSpace(t *testing.T) {
	gateway := startEditableMesh(t)[0]
	expectOutputWithQuorum(t, gateway, "address-space add --unguarded 10.98.0.0/24", 0, "version 2")
	expectOutputWithQuorum(t, gateway, "edit revert 2", 0, "version 3")
	if space := exportNewestConfig(t, gateway).AddressSpace(); len(space.UnguardedPrefixes) > 0 {
		t.Errorf("the address space is %v after the revert, expected no exception", space)
	}
}
