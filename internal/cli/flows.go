package cli

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/client"
	"pathmesh.example/pathmesh/internal/units"
)

func newFlowsCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "flows", Short: "List the flows of this gateway, with their paths", GroupID: groupInspect, Args: cobra.NoArgs}
	request := &pathmeshv1.ListFlowsRequest{}
	command.Flags().StringVar(&request.Policy, "policy", "", "list only flows of the policy with this `name`")
	command.Flags().StringVar(&request.Site, "site", "", "list only flows whose remote site has this `name`")
	command.Flags().StringVar(&request.Segment, "segment", "", "list only flows of the segment with this `name`")
	registerNameCompletions(options, command)
	limit := command.Flags().Uint32("limit", 1000, "maximum `number` of flows to list; 0 lists all")
	command.RunE = func(*cobra.Command, []string) error {
		response, err := listFlows(command.Context(), options.newClient(), request, *limit)
		if err != nil {
			return err
		}
		return options.printResult(command, response, func(output *textOutput) {
			writeFlowTable(output, response)
			if response.GetNextPageToken() != 0 {
				output.writeLinef("Stopped after %d flows. Use --limit 0 to list all.", *limit)
			}
		})
	}
	return command
}

// listFlows concatenates pages until it has limit flows, or all of them if limit is 0.
func listFlows(
	ctx context.Context, gateway *client.Client, request *pathmeshv1.ListFlowsRequest, limit uint32,
) (*pathmeshv1.ListFlowsResponse, error) {
	var flows []*pathmeshv1.Flow
	for {
		if limit > 0 {
			request.PageSize = limit - uint32(len(flows))
		}
		page, err := gateway.Flows.ListFlows(ctx, request)
		if err != nil {
			return nil, err
		}
		flows, request.PageToken = append(flows, page.GetFlows()...), page.GetNextPageToken()
		if request.GetPageToken() == 0 || (limit > 0 && len(flows) >= int(limit)) {
			page.Flows = flows
			return page, nil
		}
	}
}

// writeFlowTable omits the columns of second paths and of repair if they would be empty, because the table is wide.
func writeFlowTable(output *textOutput, response *pathmeshv1.ListFlowsResponse) {
	headings := []string{"ID", "OWNER", "POLICY", "PATH", "ON PATH", "REASON", "VERSION", "RATE", "SERVICE", "TUPLE"}
	if slices.ContainsFunc(response.GetFlows(), hasRedundancy) {
		headings = append(headings, "SECOND PATH", "COPIES")
	}
	columnCount := len(headings)
	hasRepair := slices.ContainsFunc(response.GetFlows(), func(flow *pathmeshv1.Flow) bool { return flow.GetRepair() != "" })
	if hasRepair {
		headings = append(headings, "REPAIR")
	}
	output.writeRow(headings...)
	for _, flow := range response.GetFlows() {
		decision, owner, timeOnPath := flow.GetDecision(), "local", ""
		if flow.GetInbound() {
			owner = "remote"
		}
		if decision.GetPath() != nil {
			timeOnPath = time.Duration(response.GetBoottimeNs() - decision.GetBoottimeNs()).Round(time.Second).String()
		}
		cells := []string{
			formatFlowID(flow), owner, formatFlowPolicy(flow), decision.GetPath().Format(), timeOnPath, formatDecisionReason(decision),
			formatDecisionVersion(decision), units.Rate(flow.GetRateBps()).String(), flow.GetService(), formatFlowTuple(flow),
			formatSecondPath(decision), formatCopyCounters(flow.GetCopies()),
		}
		output.writeRow(append(cells[:columnCount], flow.GetRepair())[:len(headings)]...)
	}
}

func formatFlowTuple(flow *pathmeshv1.Flow) string {
	if flow.GetSegment() == "" {
		return flow.GetTuple().Format()
	}
	return strings.TrimSpace(flow.GetTuple().Format() + " in " + flow.GetSegment())
}

func hasRedundancy(flow *pathmeshv1.Flow) bool {
	return flow.GetDecision().GetSecondPath() != nil || flow.GetCopies() != nil
}
