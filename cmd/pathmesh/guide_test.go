package main

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// guideSetupStepCount is the number of steps after which the guide's six gateways are running.
const guideSetupStepCount = 4

// TestMain lets the test binary act as the pathmesh command when it is called by that name.
func TestMain(m *testing.M) {
	if filepath.Base(os.Args[0]) == "pathmesh" {
		main()
	}
	m.Run()
}

func readTextFile(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func readGuideSteps(t *testing.T) []string {
	t.Helper()
	return readPageSteps(t, "deployment.md")
}

func readPageSteps(t *testing.T, page string) (steps []string) {
	t.Helper()
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(readTextFile(t,
		"../../docs/guide/"+page), -1) {
		steps = append(steps, match[1])
	}
	return steps
}

// runInNamespaces runs steps in one shell that has an empty network, directory and /run, and fails the
// test if any command fails. The shell has its own PID namespace, so no process outlives it.
func runInNamespaces(t *testing.T, steps []string) string {
	t.Helper()
	unshareFlags := []string{"--net", "--mount-proc", "--pid", "--kill-child"}
	if output, err := exec.Command("unshare",
		slices.Concat(unshareFlags, []string{"sh", "-ec", "hash ip ping sysctl; : </dev/net/tun"})...).CombinedOutput(); err != nil {
		t.Skipf("the test requires root, /dev/net/tun, unshare, ip, ping and sysctl: %v: %s", err, output)
	}
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	binaryDirectory := t.TempDir()
	if err := os.Symlink(executable, filepath.Join(binaryDirectory, "pathmesh")); err != nil {
		t.Fatal(err)
	}
	const prologue = `mount -t tmpfs tmpfs /run
trap 'echo "failed: $BASH_COMMAND"; tail -n 30 */gateway.log' ERR
`
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	shell := exec.CommandContext(ctx, "unshare", slices.Concat(unshareFlags, []string{"bash", "-Eec", prologue + strings.Join(steps, "")})...)
	shell.Dir = t.TempDir()
	shell.Env = []string{"PATH=" + binaryDirectory + ":" + os.Getenv("PATH"), "GORACE=atexit_sleep_ms=0"}
	output, err := shell.CombinedOutput()
	t.Logf("%s", output)
	if err != nil {
		t.Fatal(err)
	}
	return string(output)
}

func TestDeploymentGuideWorksAsWritten(t *testing.T) {
	output := runInNamespaces(t, readGuideSteps(t))
	for outcome, pattern := range map[string]string{
		"the mesh carries traffic":         `10\.3\.0\.1 ping statistics ---\n3 packets transmitted, 3 received`,
		"the policy edit is acknowledged":  `(?i)acknowledged.*version 2\b`,
		"the seventh site has both edits":  `Site: +depot-7 .*\nState: +ready\nHealth: .*\nConfiguration: +version 3\n`,
		"the seventh site carries traffic": `10\.6\.0\.1 ping statistics ---\n3 packets transmitted, 3 received`,
		"the stream survives the failure":  `500 packets transmitted, 500 received`,
		"status shows the failed uplink":   `\n(mpls|isp) +down `,
		"events show the move":             `flows_moved +monitoring flow icmp .* path_failed`,
	} {
		if !regexp.MustCompile(pattern).MatchString(output) {
			t.Errorf("expected that %s, but the output does not match %q", outcome, pattern)
		}
	}
}

func TestForwarderFollowsItsSettings(t *testing.T) {
	if _, err := exec.LookPath("nft"); err != nil {
		t.Skip("the test requires nft")
	}
	runInNamespaces(t, append(readGuideSteps(t)[:guideSetupStepCount], readTextFile(t, "testdata/settings.sh")))
}

func TestUplinksFollowKernelInterfaces(t *testing.T) {
	runInNamespaces(t, append(readGuideSteps(t)[:guideSetupStepCount], readTextFile(t, "testdata/interfaces.sh")))
}
