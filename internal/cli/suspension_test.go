package cli

import (
	"strings"
	"testing"
	"text/tabwriter"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
)

func TestExplanationAndHistoryNameASuspension(t *testing.T) {
	var text strings.Builder
	output := textOutput{writer: tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)}
	writeExplanation(&output, &pathmeshv1.ExplainFlowResponse{Flow: &pathmeshv1.Flow{Decision: &pathmeshv1.Decision{Suspended: true}}})
	if err := output.writer.Flush(); err != nil {
		t.Fatal(err)
	}
	for _, actual := range []string{text.String(), describeBreaches(&pathmeshv1.OutOfSLA{Breaches: []string{"suspended"}})} {
		if !strings.Contains(actual, "suspended") {
			t.Errorf("the output is %q, expected it to name the suspension", actual)
		}
	}
}
