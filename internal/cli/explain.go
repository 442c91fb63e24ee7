package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
)

func newExplainCommand(options *globalOptions) *cobra.Command {
	var flags flowFlags
	command := &cobra.Command{
		Use:   "explain [FLOW_ID]",
		Short: "Show how each path scores for a flow, and why the flow last moved",
		Long: `Show how each path scores for a flow, and why the flow last moved.

Give the ID of a live flow from "pathmesh flows", or describe a flow with flags.
Only the owner decides for a flow, so explain an inbound flow at its remote site.`,
		Example: `  pathmesh explain 7316429081
  pathmesh explain --policy voice --site east-1
  pathmesh explain --protocol udp --source 10.1.0.5:5004 --destination 10.2.0.9:5004 --dscp ef`,
		GroupID:           groupInspect,
		Args:              requireArguments(0, 1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, arguments []string) error {
			request, err := buildExplainRequest(arguments, flags.buildRequest())
			if err != nil {
				return err
			}
			response, err := options.newClient().Status.ExplainFlow(command.Context(), request)
			if err != nil {
				return err
			}
			return options.printResult(command, response, func(output *textOutput) { writeExplanation(output, response) })
		},
	}
	flags.registerFlags(options, command)
	return command
}

func buildExplainRequest(arguments []string, described *pathmeshv1.OpenFlowRequest) (*pathmeshv1.ExplainFlowRequest, error) {
	hasDestination := described.Site != "" || described.Service != "" || described.Tuple != nil
	switch {
	case len(arguments) == 0 && hasDestination:
		return &pathmeshv1.ExplainFlowRequest{Subject: &pathmeshv1.ExplainFlowRequest_Request{Request: described}}, nil
	case len(arguments) == 0 || hasDestination || described.Policy != "":
		return nil, errors.New("expected either a flow ID alone, or flags that include --site, --service or --destination")
	}
	id, err := parseFlowID(arguments[0])
	return &pathmeshv1.ExplainFlowRequest{Subject: &pathmeshv1.ExplainFlowRequest_FlowId{FlowId: id}}, err
}

func writeExplanation(output *textOutput, explanation *pathmeshv1.ExplainFlowResponse) {
	if explanation.Denied {
		output.writeLinef("Policy %s denies this flow to %s.", explanation.Policy, explanation.Destination)
		return
	}
	output.writeRow("Policy:", fmt.Sprintf("%s, priority %d", explanation.Policy, explanation.Priority))
	output.writeRow("SLA:", formatSLALimits(explanation))
	output.writeRow("Redundancy:", explanation.Redundancy)
	output.writeRow("Destination:", explanation.Destination)
	if explanation.Route != nil {
		output.writeRow("Route:", describeRoute(explanation.Route))
	}
	if decision := explanation.Flow.GetDecision(); decision != nil {
		output.writeRow("Decision:", fmt.Sprintf("%s, %s ago, under version %s",
			decision.Reason, formatSeconds(explanation.DecisionAgeSeconds), formatDecisionVersion(decision)))
	}
	if explanation.Flow.GetDecision().GetSuspended() {
		output.writeRow("State:", "suspended: the policy forbids its path, so its packets are dropped")
	}
	writeFlowRedundancy(output, explanation.Flow)
	if move := explanation.LastMove; move != nil {
		output.writeRow("Moved from:", move.From.Format())
		output.writeRow("Moved to:", move.To.Format())
	}
	if explanation.DwellRemainingSeconds > 0 {
		output.writeRow("Dwell:", fmt.Sprintf("stays for %.1fs more, unless its path fails", explanation.DwellRemainingSeconds))
	}
	output.writeLinef("")
	if len(explanation.Candidates) == 0 {
		output.writeLinef("No path to %s is known.", explanation.Destination)
		return
	}
	output.writeRow(slices.Concat(pathStatusHeadings, []string{"SLA", "COST", "NOTE"})...)
	for _, candidate := range explanation.Candidates {
		output.writeRow(formatCandidate(candidate)...)
	}
}

func formatSLALimits(explanation *pathmeshv1.ExplainFlowResponse) string {
	var limits []string
	addLimit := func(format string, limit *float64) {
		if limit != nil {
			limits = append(limits, fmt.Sprintf(format, *limit))
		}
	}
	addLimit("latency %gms", explanation.LatencyLimitMs)
	addLimit("jitter %gms", explanation.JitterLimitMs)
	addLimit("loss %g%%", explanation.LossLimitPercent)
	return cmp.Or(strings.Join(limits, ", "), "no limits")
}

func formatCandidate(candidate *pathmeshv1.Candidate) []string {
	var verdict, cost string
	if candidate.Cost != nil {
		verdict, cost = "met", fmt.Sprintf("%.1f", *candidate.Cost)
	}
	if len(candidate.SlaBreaches) > 0 {
		verdict = "breaks " + strings.Join(candidate.SlaBreaches, ", ")
	}
	note := candidate.Exclusion
	switch {
	case candidate.Current:
		note = appendQualifier("current", note, note != "")
	case candidate.Second:
		note = appendQualifier("second", note, note != "")
	case candidate.Standby:
		note = appendQualifier("standby", note, note != "")
	}
	return append(formatPathStatus(candidate.Status), verdict, cost, note)
}
