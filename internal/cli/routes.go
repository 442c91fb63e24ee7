package cli

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
)

func newRoutesCommand(options *globalOptions) *cobra.Command {
	request := &pathmeshv1.ListRoutesRequest{}
	command := &cobra.Command{
		Use:   "routes [ADDRESS|PREFIX]",
		Short: "List the static and learned routes, or show where an address goes",
		Long: `List the static and learned routes, or show where an address goes.

The longest prefix wins, then the highest route_preference among the sites that answer,
then the lowest path cost. A prefix lists the routes within it.`,
		Example: `  pathmesh routes 10.64.1.9
  pathmesh routes 10.64.0.0/16 --site dc-east`,
		GroupID:           groupInspect,
		Args:              requireArguments(0, 1),
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, _ []string) error {
			request.Destination = strings.TrimSpace(command.Flags().Arg(0))
			response, err := options.newClient().Status.ListRoutes(command.Context(), request)
			if err != nil {
				return err
			}
			return options.printResult(command, response, func(output *textOutput) { writeRoutes(output, request.Destination, response) })
		},
	}
	command.Flags().StringVar(&request.Site, "site", "", "list only the routes that lead to the site with this `name`")
	command.Flags().StringVar(&request.Segment, "segment", "", "`name` of the segment, if it is not the default one")
	command.Flags().Uint32Var(&request.Limit, "limit", 1000, "list at most this `number` of routes")
	return command
}

func writeRoutes(output *textOutput, destination string, response *pathmeshv1.ListRoutesResponse) {
	_, err := netip.ParseAddr(destination)
	isAddress := err == nil
	if isAddress && response.MatchedPrefix == "" {
		output.writeLinef("%s has no route in the mesh.", destination)
		return
	}
	if index := slices.IndexFunc(response.Routes, func(route *pathmeshv1.Route) bool { return route.Prefix == response.MatchedPrefix }); index >= 0 {
		output.writeLinef("%s follows %s.", destination, describeRoute(response.Routes[index]))
		output.writeLinef("")
	}
	output.writeRow("PREFIX", "SITE", "SOURCE", "PREFERENCE", "NOTE")
	for _, route := range response.Routes {
		for _, site := range route.Sites {
			note := site.Exclusion
			if isAddress && route.Prefix != response.MatchedPrefix {
				note = cmp.Or(note, "shorter prefix")
			}
			output.writeRow(route.Prefix, site.Site, formatRouteSource(route, site), fmt.Sprint(site.Preference), note)
		}
	}
	if response.OmittedRouteCount > 0 {
		output.writeLinef("%d more routes are omitted; give a prefix, or a higher --limit.", response.OmittedRouteCount)
	}
	if destination == "" {
		writeRouteCounts(output, response)
	}
}

func formatRouteSource(route *pathmeshv1.Route, site *pathmeshv1.RouteSite) string {
	switch {
	case route.Service != "":
		return "service " + route.Service
	case site.Static && site.Learned:
		return "static, learned"
	case site.Static:
		return "static"
	}
	return "learned"
}

// describeRoute names the prefix of route, the sites that take its new flows, and why the others do not.
func describeRoute(route *pathmeshv1.Route) string {
	var chosenSites, exclusions []string
	for _, site := range route.Sites {
		switch site.Exclusion {
		case "":
			chosenSites = append(chosenSites, site.Site)
		case "this site":
			return route.Prefix + ", the longest prefix, which is at this site"
		default:
			exclusions = append(exclusions, site.Site+": "+site.Exclusion)
		}
	}
	description := route.Prefix + ", the longest prefix, to " + cmp.Or(strings.Join(chosenSites, " or "), "no site")
	if len(chosenSites) > 1 {
		description += " by path cost"
	}
	if len(exclusions) > 0 {
		description += " (" + strings.Join(exclusions, "; ") + ")"
	}
	return description
}

func writeRouteCounts(output *textOutput, response *pathmeshv1.ListRoutesResponse) {
	local := response.GetLocal()
	if withheldCount := local.GetNotPermitted() + local.GetOverLimit() + local.GetDamped(); local.GetAnnounced()+withheldCount > 0 {
		output.writeLinef("This site announces %d routes, and withholds %d outside its permitted_prefixes, %d beyond the limit and %d that flap.",
			local.GetAnnounced(), local.GetNotPermitted(), local.GetOverLimit(), local.GetDamped())
	}
	if response.LearnedRouteCount+response.RefusedRouteCount+response.RejectedAnnouncementCount > 0 {
		output.writeLinef("Learned routes: %d in use, and %d outside their site's permitted_prefixes. Invalid announcements: %d.",
			response.LearnedRouteCount, response.RefusedRouteCount, response.RejectedAnnouncementCount)
	}
}
