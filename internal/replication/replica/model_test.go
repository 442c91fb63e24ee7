package replica

import (
	"flag"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var isFullModelCheck = flag.Bool("full-model", false, "also check the large instances of the Spin model (about 10 minutes and 5 GB)")

// checkModel runs an exhaustive search of model/recovery.pml with space-separated preprocessor definitions.
func checkModel(t *testing.T, definitions string) string {
	t.Helper()
	directory := t.TempDir()
	if err := os.CopyFS(directory, os.DirFS("model")); err != nil {
		t.Fatal(err)
	}
	var output []byte
	for _, arguments := range [][]string{
		slices.Concat([]string{"spin"}, strings.Fields(definitions), []string{"-a", "recovery.pml"}),
		{"gcc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-DMEMLIM=16000", "-o", "pan", "pan.c"},
		{"./pan", "-m1000000"},
	} {
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		command.Dir = directory
		var err error
		if output, err = command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", arguments, err, output)
		}
	}
	return string(output)
}

func TestRecoveryRuleModel(t *testing.T) {
	for _, program := range []string{"spin", "gcc"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("%s is not installed", program)
		}
	}
	const noViolation, loss, fork = "errors: 0", "assertion violated no_loss", "assertion violated no_fork"
	for name, testCase := range map[string]struct {
		definitions    string
		expectedOutput string
		isLarge        bool
	}{
		"rule holds in two terms": {"-DMAX_TERM=2 -DMAX_ENTRIES=1", noViolation, false},
		"copied state loses an entry": {
			"-DCOPY_FROM_THREE -DIGNORE_FORK -DMAX_TERM=2 -DMAX_ENTRIES=1 -DMAX_CAMPAIGNS=1 -DMAX_BAD_DISKS=1", loss, false,
		},
		"copied state forks a term":     {"-DCOPY_FROM_THREE -DIGNORE_LOSS -DMAX_TERM=1 -DMAX_ENTRIES=1 -DMAX_BAD_DISKS=1", fork, false},
		"rule holds in three terms":     {"-DMAX_TERM=3 -DMAX_ENTRIES=2", noViolation, true},
		"rule holds for three entries":  {"-DMAX_TERM=2 -DMAX_ENTRIES=3 -DMAX_CAMPAIGNS=1", noViolation, true},
		"stale statuses lose an entry":  {"-DSTALE_STATUS -DIGNORE_FORK -DMAX_ENTRIES=1 -DMAX_CAMPAIGNS=1", loss, true},
		"three bad disks lose an entry": {"-DMAX_BAD_DISKS=3 -DIGNORE_FORK -DMAX_ENTRIES=1 -DMAX_CAMPAIGNS=1", loss, true},
	} {
		t.Run(name, func(t *testing.T) {
			if testCase.isLarge && !*isFullModelCheck {
				t.Skip("needs -full-model")
			}
			t.Parallel()
			output := checkModel(t, testCase.definitions)
			isIncomplete := strings.Contains(output, "depth too small") || strings.Contains(output, "Search not completed")
			if !strings.Contains(output, testCase.expectedOutput) || testCase.expectedOutput == noViolation && isIncomplete {
				t.Fatalf("expected %q, got:\n%s", testCase.expectedOutput, output)
			}
			t.Log(regexp.MustCompile(`\S+ states, stored`).FindString(output))
		})
	}
}
