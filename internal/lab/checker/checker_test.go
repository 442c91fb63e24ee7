package checker

import (
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
)

// promiseCase is a history and the one violation that it must give.
type promiseCase struct {
	events         []string
	record         func(*fixture.Builder)
	expectedDetail string // a substring of the violation; empty if the promise holds
}

func checkHistory(t *testing.T, builder *fixture.Builder) Promises {
	t.Helper()
	model, err := groundtruth.NewModel(builder.Build())
	if err != nil {
		t.Fatal(err)
	}
	return Check(model)
}

func runPromiseCases(t *testing.T, getVerdict func(Promises) Verdict, testCases map[string]promiseCase) {
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			builder := fixture.NewBuilder(t, testCase.events...)
			testCase.record(builder)
			verdict := getVerdict(checkHistory(t, builder))
			switch {
			case verdict.Checked == 0:
				t.Error("no check ran")
			case testCase.expectedDetail == "" && verdict.Violations != 0:
				t.Errorf("violations %+v, expected none", verdict.Examples)
			case testCase.expectedDetail != "" &&
				(verdict.Violations != 1 || !strings.Contains(verdict.Examples[0].Detail, testCase.expectedDetail)):
				t.Errorf("violations %+v, expected one that contains %q", verdict.Examples, testCase.expectedDetail)
			}
		})
	}
}

func TestCheckCountsAllViolationsAndListsTheEarliest(t *testing.T) {
	builder := fixture.NewBuilder(t, failUplink)
	const flowCount = 2*flowsPerChunk + 1
	for index := range flowCount {
		builder.OpenFlow(20, 90).Place(80-float64(index)/100, fixture.MPLSPath)
	}
	verdict := checkHistory(t, builder).FailedLink
	if verdict.Checked != flowCount || verdict.Violations != flowCount || len(verdict.Examples) != MaxExamples {
		t.Fatalf("%d checks, %d violations and %d examples, expected %d, %[4]d and %d",
			verdict.Checked, verdict.Violations, len(verdict.Examples), flowCount, MaxExamples)
	}
	if first := verdict.Examples[0]; first.Flow.Number != flowCount-1 || first.Site != "east-1" {
		t.Errorf("first example %+v, expected flow %d of east-1", first, flowCount-1)
	}
}
