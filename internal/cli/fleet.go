package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
)

// maxFleetRowCount keeps each list of sites or policies within a screen, unless --all is given.
const maxFleetRowCount = 10

func newFleetCommand(options *globalOptions) *cobra.Command {
	var showsAll bool
	command := &cobra.Command{
		Use:   "fleet [SITE]",
		Short: "Ask all sites for their health, and name the faults that they share",
		Long: `Ask all sites for their health, and name the faults that they share.

It works from any gateway, without the replicas, and covers the local side of a
split. With SITE, it shows that site's uplinks and problems. To look closer, add
--gateway SITE to any command that reads.`,
		Example:           "  pathmesh fleet\n  pathmesh fleet --json | jq -r '.unansweredSites[].site'",
		GroupID:           groupInspect,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 1 {
				return options.printSiteHealth(command, arguments[0])
			}
			response, err := options.newClient().Fleet.GetFleet(command.Context(), &pathmeshv1.GetFleetRequest{})
			if err != nil {
				return err
			}
			return options.printResult(command, response, func(output *textOutput) { fleetOutput{output, showsAll}.writeFleet(response) })
		},
	}
	command.Flags().BoolVar(&showsAll, "all", false, "list every row, also the carriers and policies without a problem")
	return command
}

func (o *globalOptions) printSiteHealth(command *cobra.Command, site string) error {
	health, err := o.newClient().Fleet.GetSiteHealth(command.Context(), &pathmeshv1.GetSiteHealthRequest{Site: site})
	if err != nil {
		return err
	}
	return o.printResult(command, health, func(output *textOutput) {
		output.writeRow("Site:", fmt.Sprintf("%s (region %s)", health.Site, health.Region))
		output.writeRow("Health:", formatHealth(health))
		output.writeLinef("")
		output.writeRow("UPLINK", "STATE", "CARRIER", "FLOWS", "LOAD")
		for _, uplink := range health.Uplinks {
			output.writeRow(uplink.Name, uplink.Summary, uplink.Carrier, formatCount(uplink.FlowCount), formatRoundedRate(uplink.FlowRateBps))
		}
	})
}

func formatHealth(health *pathmeshv1.SiteHealth) string {
	if health.GetState() == "degraded" {
		return "degraded: " + health.Summary
	}
	return cmp.Or(health.GetSummary(), health.GetState())
}

type fleetOutput struct {
	*textOutput
	showsAll bool
}

func formatCount(count uint32) string { return strconv.FormatUint(uint64(count), 10) }

func (o fleetOutput) writeFleet(fleet *pathmeshv1.GetFleetResponse) {
	o.writeLinef("%d of %d sites answered %s in %.1f s.", fleet.AnsweredSiteCount, fleet.SiteCount, fleet.Site, fleet.DurationMs/1000)
	if len(fleet.PlannedSites) > 0 {
		o.writeLinef("Planned sites, which were not asked: %d", len(fleet.PlannedSites))
	}
	if len(fleet.FailedCollectors) > 0 {
		o.writeLinef("The sites that %s should have polled are missing; try again.", formatNameList(fleet.FailedCollectors))
	}
	writeFleetTable(o, "Suspected shared faults", fleet.Faults, nil, func(fault *pathmeshv1.SuspectedFault) []string {
		return []string{"  " + fault.Summary}
	})
	o.writeLinef("")
	o.writeRow("REGION", "SITES", "ANSWERED", "UNHEALTHY")
	for _, region := range fleet.Regions {
		o.writeRow(region.Region,
			formatCount(region.SiteCount), formatCount(region.AnsweredSiteCount), formatCount(region.UnhealthySiteCount))
	}
	o.writeCarriers(fleet.Carriers)
	o.writePolicies(fleet.Policies)
	o.writeClusters(fleet.Clusters)
	writeFleetTable(o, "Unhealthy sites", fleet.UnhealthySites, []string{"SITE", "REGION", "PROBLEMS"},
		func(site *pathmeshv1.UnhealthySite) []string { return []string{site.Site, site.Region, site.Summary} })
	writeFleetTable(o, "Sites that did not answer", fleet.UnansweredSites, []string{"SITE", "REGION", "STATE"},
		func(site *pathmeshv1.UnansweredSite) []string {
			if site.Heard {
				return []string{site.Site, site.Region, "slow, or down for only seconds"}
			}
			return []string{site.Site, site.Region, "down or cut off"}
		})
	writeFleetTable(o, "Sites with flows on metered uplinks", fleet.MeteredSites, []string{"SITE", "REGION", "FLOWS", "RATE"},
		func(site *pathmeshv1.MeteredSite) []string {
			return []string{site.Site, site.Region, formatCount(site.FlowCount), formatRoundedRate(site.FlowRateBps)}
		})
	if len(fleet.UnappliedSettings) > 0 {
		writeFleetTable(o, "Settings that some sites override or cannot use", fleet.UnappliedSettings, []string{"SETTING", "COUNT", "SITES"},
			func(setting *pathmeshv1.UnappliedSetting) []string {
				names := formatNameList(setting.Sites)
				if o.showsAll {
					names = strings.Join(setting.Sites, ", ")
				}
				return []string{setting.Name, strconv.Itoa(len(setting.Sites)), names}
			})
	}
	o.writeSoftware(fleet.Software)
}

// writeFleetTable writes a title with the number of items, and their first rows. columns may be nil.
func writeFleetTable[Item any](o fleetOutput, title string, items []Item, columns []string, formatRow func(Item) []string) {
	o.writeLinef("")
	if len(items) == 0 {
		o.writeLinef("%s: none", title)
		return
	}
	o.writeLinef("%s: %d", title, len(items))
	if columns != nil {
		o.writeRow(columns...)
	}
	for index, item := range items {
		if index == maxFleetRowCount && !o.showsAll {
			o.writeLinef("(%d more; --all lists them)", len(items)-index)
			return
		}
		o.writeRow(formatRow(item)...)
	}
}

func (o fleetOutput) writeCarriers(carriers []*pathmeshv1.CarrierSummary) {
	title := "Carriers by region"
	if !o.showsAll {
		title += " with impaired uplinks"
		carriers = slices.DeleteFunc(slices.Clone(carriers), func(carrier *pathmeshv1.CarrierSummary) bool {
			return carrier.DegradedCount+carrier.DownCount+carrier.UnknownCount+carrier.DrainedCount == 0 && carrier.SuspectedSymptom == ""
		})
		slices.SortStableFunc(carriers, func(a, b *pathmeshv1.CarrierSummary) int {
			return int(b.DegradedCount+b.DownCount) - int(a.DegradedCount+a.DownCount)
		})
	}
	columns := []string{"REGION", "CARRIER", "UPLINKS", "UP", "DEGRADED", "DOWN", "UNKNOWN", "DRAINED", "FLOWS", "RATE", "SUSPECTED"}
	writeFleetTable(o, title, carriers, columns, func(carrier *pathmeshv1.CarrierSummary) []string {
		return []string{
			carrier.Region, carrier.Carrier, formatCount(carrier.UplinkCount), formatCount(carrier.UpCount),
			formatCount(carrier.DegradedCount), formatCount(carrier.DownCount), formatCount(carrier.UnknownCount),
			formatCount(carrier.DrainedCount), formatCount(carrier.FlowCount), formatRoundedRate(carrier.FlowRateBps), carrier.SuspectedSymptom,
		}
	})
}

func (o fleetOutput) writePolicies(policies []*pathmeshv1.PolicySummary) {
	title := "Policies with flows"
	if !o.showsAll {
		title += " out of SLA"
		policies = slices.DeleteFunc(slices.Clone(policies), func(policy *pathmeshv1.PolicySummary) bool {
			return policy.OutOfSlaFlowCount == 0
		})
	}
	writeFleetTable(o, title, policies, []string{"POLICY", "FLOWS", "OUT OF SLA"}, func(policy *pathmeshv1.PolicySummary) []string {
		return []string{policy.Policy, formatCount(policy.FlowCount), formatCount(policy.OutOfSlaFlowCount)}
	})
}

// writeClusters lists those with a member that is not healthy first.
func (o fleetOutput) writeClusters(clusters []*pathmeshv1.Cluster) {
	if len(clusters) == 0 {
		return
	}
	countImpaired := func(cluster *pathmeshv1.Cluster) int {
		return len(slices.DeleteFunc(slices.Clone(cluster.Members), func(member *pathmeshv1.ClusterMember) bool { return member.State == "healthy" }))
	}
	clusters = slices.SortedStableFunc(slices.Values(clusters), func(a, b *pathmeshv1.Cluster) int { return countImpaired(b) - countImpaired(a) })
	writeFleetTable(o, "Sites with several gateways", clusters, []string{"SITE", "GATEWAYS"}, func(cluster *pathmeshv1.Cluster) []string {
		var members []string
		for _, member := range cluster.Members {
			members = append(members, fmt.Sprintf("%s (%s)", member.Gateway, member.State))
		}
		return []string{cluster.Site, strings.Join(members, ", ")}
	})
}

func (o fleetOutput) writeSoftware(entries []*pathmeshv1.SoftwareSummary) {
	o.writeLinef("")
	o.writeRow("VERSION", "RELEASE", "SITES", "NAMES")
	for _, entry := range entries {
		version := fmt.Sprint(entry.Version)
		if entry.Version == 0 {
			version = "catching up"
		}
		o.writeRow(version, entry.Release, strconv.Itoa(len(entry.Sites)), formatNameList(entry.Sites))
	}
}
