package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/clock"
)

func newFlowWatchCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "watch", Short: "Print decisions, moves and inbound bindings until interrupted", Args: cobra.NoArgs}
	request := &pathmeshv1.WatchFlowsRequest{IncludeSecondPaths: true}
	command.Flags().BoolVar(&request.IncludeExisting, "existing", false, "also print every current flow")
	command.RunE = func(*cobra.Command, []string) error {
		stream, err := options.newClient().Flows.WatchFlows(command.Context(), request)
		if err != nil {
			return err
		}
		defer stream.Close()
		for stream.Receive() {
			for _, event := range stream.Msg().GetEvents() {
				if err := options.printStreamItem(command, event, func(output *textOutput) { writeFlowEvent(output, event) }); err != nil {
					return err
				}
			}
		}
		if command.Context().Err() == nil {
			err = stream.Err()
		}
		return err
	}
	return command
}

func writeFlowEvent(output *textOutput, event *pathmeshv1.FlowEvent) {
	flow, decision := event.GetFlow(), event.GetFlow().GetDecision()
	details := fmt.Sprintf("reason=%s version=%s", formatDecisionReason(decision), formatDecisionVersion(decision))
	if event.GetCloseCause() != "" {
		details = "cause=" + event.GetCloseCause()
	}
	if event.GetPreviousPath() != nil {
		details += fmt.Sprintf(" previous=%q", event.GetPreviousPath().Format())
	}
	if decision.GetSecondPath() != nil {
		details += fmt.Sprintf(" second=%q", formatSecondPath(decision))
	}
	wallTime := time.Now().Add(mesh.Time(event.GetBoottimeNs()).Sub(clock.Read()))
	kind := strings.ToLower(strings.TrimPrefix(event.GetKind().String(), "FLOW_EVENT_KIND_"))
	output.writeLinef("%s %-8s id=%d policy=%s path=%q %s", wallTime.Format("15:04:05.000"), kind,
		flow.GetId(), formatFlowPolicy(flow), decision.GetPath().Format(), details)
}
