package cli

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/units"
)

func newFlowCommand(options *globalOptions) *cobra.Command {
	return newParentCommand("flow", "Open, update, close and watch flows", groupOperate,
		newFlowOpenCommand(options), newFlowRateCommand(options), newFlowCloseCommand(options), newFlowWatchCommand(options))
}

// flowFlags holds the flags that describe a flow.
type flowFlags struct {
	policyName, site, service, segment string
	protocol, source, destination      string
	dscp                               policy.DSCP
	rate                               units.Rate
}

func (f *flowFlags) registerFlags(options *globalOptions, command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.policyName, "policy", "", "`name` of the policy; by default the first that matches the 5-tuple")
	flags.StringVar(&f.site, "site", "", "`name` of the destination site")
	flags.StringVar(&f.service, "service", "", "`name` of the destination service")
	flags.StringVar(&f.segment, "segment", "", "`name` of the segment, if it is not the default one")
	flags.StringVar(&f.protocol, "protocol", "tcp", "`name` or number of the 5-tuple's protocol")
	flags.StringVar(&f.source, "source", "", "source `address:port` of the 5-tuple")
	flags.StringVar(&f.destination, "destination", "", "destination `address:port` of the 5-tuple")
	flags.TextVar(&f.dscp, "dscp", f.dscp, "`name` or number of the flow's DSCP")
	flags.TextVar(&f.rate, "rate", f.rate, "`rate` offered in each direction, such as 64kbit")
	command.MarkFlagsMutuallyExclusive("site", "service")
	command.MarkFlagsRequiredTogether("source", "destination")
	registerNameCompletions(options, command)
}

func (f *flowFlags) buildRequest() *pathmeshv1.OpenFlowRequest {
	request := &pathmeshv1.OpenFlowRequest{
		Policy: f.policyName, Site: f.site, Service: f.service, Segment: f.segment, Dscp: uint32(f.dscp), RateBps: uint64(f.rate),
	}
	if f.source != "" || f.destination != "" {
		request.Tuple = &pathmeshv1.FiveTuple{Protocol: f.protocol, Source: f.source, Destination: f.destination}
	}
	return request
}

// registerLeaseFlag returns a function that gives the flag's value in seconds, rounded up.
func registerLeaseFlag(command *cobra.Command) func() uint32 {
	lease := units.Duration(5 * time.Minute)
	command.Flags().TextVar(&lease, "lease", lease, "`duration` after which the flow expires unless 'flow rate' renews it; at most 24h")
	return func() uint32 { return uint32(min(math.Ceil(lease.Duration().Seconds()), math.MaxUint32)) }
}

func newFlowOpenCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "open",
		Short: "Open a flow and print its path",
		Example: `  pathmesh flow open --policy payment --service payments --rate 64kbit
  pathmesh flow open --protocol udp --source 10.1.0.5:5004 --destination 10.2.0.9:5004 --dscp ef`,
		Args: cobra.NoArgs,
	}
	var flags flowFlags
	flags.registerFlags(options, command)
	command.MarkFlagsOneRequired("site", "service", "destination")
	getLeaseSeconds := registerLeaseFlag(command)
	command.RunE = func(*cobra.Command, []string) error {
		request := flags.buildRequest()
		request.LeaseSeconds = getLeaseSeconds()
		response, err := options.newClient().Flows.OpenFlow(command.Context(), request)
		if err != nil {
			return err
		}
		decision := response.GetFlow().GetDecision()
		err = options.printResult(command, response, func(output *textOutput) {
			writeFlowDetails(output, response.GetFlow())
			output.writeRow("measurement age:", time.Duration(decision.GetMeasurementAgeNs()).Round(time.Millisecond).String())
		})
		if err == nil && decision.GetPath() == nil {
			err = fmt.Errorf("the gateway refused the flow: %s", decision.GetReason())
		}
		return err
	}
	return command
}

func newFlowRateCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{Use: "rate ID RATE", Short: "Report a flow's rate and renew its lease", Args: requireArguments(2, 2)}
	getLeaseSeconds := registerLeaseFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		id, idErr := parseFlowID(arguments[0])
		rate, rateErr := units.ParseRate(arguments[1])
		if err := cmp.Or(idErr, rateErr); err != nil {
			return err
		}
		request := &pathmeshv1.SetFlowRateRequest{Id: id, RateBps: uint64(rate), LeaseSeconds: getLeaseSeconds()}
		response, err := options.newClient().Flows.SetFlowRate(command.Context(), request)
		if err != nil {
			return err
		}
		return options.printResult(command, response, func(output *textOutput) { writeFlowDetails(output, response.GetFlow()) })
	}
	return command
}

func newFlowCloseCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "close ID",
		Short: "Close a flow",
		Args:  requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			id, err := parseFlowID(arguments[0])
			if err != nil {
				return err
			}
			response, err := options.newClient().Flows.CloseFlow(command.Context(), &pathmeshv1.CloseFlowRequest{Id: id})
			if err != nil {
				return err
			}
			return options.printResult(command, response, func(output *textOutput) { output.writeLinef("Closed flow %d.", id) })
		},
	}
}

func parseFlowID(text string) (uint64, error) {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("invalid flow ID %q, expected a decimal number as 'pathmesh flows' shows it", text)
	}
	return id, nil
}

func writeFlowDetails(output *textOutput, flow *pathmeshv1.Flow) {
	output.writeRow("id:", formatFlowID(flow))
	output.writeRow("policy:", formatFlowPolicy(flow))
	output.writeRow("path:", flow.GetDecision().GetPath().Format())
	output.writeRow("reason:", formatDecisionReason(flow.GetDecision()))
	output.writeRow("version:", formatDecisionVersion(flow.GetDecision()))
	output.writeRow("rate:", units.Rate(flow.GetRateBps()).String())
}

func formatFlowID(flow *pathmeshv1.Flow) string { return strconv.FormatUint(flow.GetId(), 10) }

func formatFlowPolicy(flow *pathmeshv1.Flow) string {
	return cmp.Or(flow.GetPolicy(), fmt.Sprint("#", flow.GetPolicyId()))
}

func formatDecisionReason(decision *pathmeshv1.Decision) string {
	if decision.GetSuspended() {
		return "suspended"
	}
	return decision.GetReason()
}

func formatDecisionVersion(decision *pathmeshv1.Decision) string {
	switch {
	case decision.GetVersion() == 0:
		return ""
	case decision.GetProvisional():
		return fmt.Sprintf("%d (provisional)", decision.GetVersion())
	}
	return strconv.FormatUint(decision.GetVersion(), 10)
}
