package cli

import (
	"github.com/spf13/cobra"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
)

func newServiceDrainCommand(options *globalOptions) *cobra.Command {
	request := &pathmeshv1.SetServiceDrainedRequest{Drained: true}
	command := newServiceStateCommand(options, request, "drain SERVICE", "Send the service's new flows to its other sites")
	command.Long = `Send the service's new flows to its other sites.

The drain applies to this gateway's site only, and is not an edit. Established
flows stay. It lasts until "service undrain", across restarts too.`
	command.Example = "  pathmesh service drain payments"
	command.Flags().BoolVar(&request.Force, "force", false, "drain even if no other site serves the service")
	return command
}

func newServiceUndrainCommand(options *globalOptions) *cobra.Command {
	request := &pathmeshv1.SetServiceDrainedRequest{Drained: false}
	return newServiceStateCommand(options, request, "undrain SERVICE", "Let this site take the service's new flows again")
}

func newServiceStateCommand(options *globalOptions, request *pathmeshv1.SetServiceDrainedRequest, usage, summary string) *cobra.Command {
	return &cobra.Command{
		Use:               usage,
		Short:             summary,
		Args:              requireArguments(1, 1),
		ValidArgsFunction: newServiceEntryCommands(options).completeNames,
		RunE: func(command *cobra.Command, arguments []string) error {
			request.Service = arguments[0]
			response, err := options.newClient().Status.SetServiceDrained(command.Context(), request)
			if err != nil {
				return err
			}
			return options.printResult(command, response, func(output *textOutput) {
				output.writeLinef("Service %s is %s at this site.", response.Service.Name, describeServiceState(response.Service))
			})
		},
	}
}

// describeServiceState also shows a drain that a stronger withdrawal hides.
func describeServiceState(service *pathmeshv1.ServiceStatus) string {
	return appendQualifier(service.State, "drained", service.Drained && service.State != "draining")
}
