package cli

import (
	"context"
	"errors"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
)

const eventTimeLayout = "2006-01-02 15:04:05.000"

func newEventsCommand(options *globalOptions) *cobra.Command {
	var request pathmeshv1.ListEventsRequest
	command := &cobra.Command{
		Use:               "events",
		Short:             "Show recent moves, failures and configuration changes",
		GroupID:           groupInspect,
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE:              func(command *cobra.Command, _ []string) error { return options.printEvents(command, &request) },
	}
	command.Flags().BoolVarP(&request.Wait, "follow", "f", false, "keep printing new events until interrupted")
	command.Flags().BoolVar(&request.Previous, "previous", false, "show what the history recorded before the gateway last started")
	command.MarkFlagsMutuallyExclusive("follow", "previous")
	return command
}

func (o *globalOptions) printEvents(command *cobra.Command, request *pathmeshv1.ListEventsRequest) error {
	statusClient, follow := o.newClient().Status, request.Wait
	for {
		response, err := statusClient.ListEvents(command.Context(), request)
		if follow && errors.Is(command.Context().Err(), context.Canceled) {
			return nil
		}
		if follow && connect.CodeOf(err) == connect.CodeDeadlineExceeded && command.Context().Err() == nil {
			continue // No event occurred within client.DefaultTimeout.
		}
		if err != nil {
			return err
		}
		for _, event := range response.Events {
			request.AfterSequence = event.Sequence
			err := o.printStreamItem(command, event, func(output *textOutput) {
				output.writeLinef("%s  %-16s  %s", event.Time.AsTime().Local().Format(eventTimeLayout), event.Kind, event.Summary)
			})
			if err != nil {
				return err
			}
		}
		if !follow {
			return nil
		}
	}
}
