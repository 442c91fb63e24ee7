package cli

import (
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/internal/config"
)

func newSegmentCommand(options *globalOptions) *cobra.Command {
	segments := entryCommands[config.SegmentSpec]{
		options: options, kind: config.KindSegment, listSpecs: (*config.Config).ExportSegments,
		columns: []string{"NAME", "ID", "SITES", "SHARED SERVICES"}, formatRow: formatSegmentRow,
	}
	add := segments.newAddCommand("Add a segment", `  pathmesh segment add cards
  pathmesh site set depot-7 segments.cards.prefixes=10.7.1.0/24`)
	add.Use, add.Args = "add NAME", requireArguments(1, 1)
	return newParentCommand("segment", "Add and delete isolated sets of LANs, routes and flows", groupConfigure,
		segments.newListCommand("List the segments besides the default one"), add,
		segments.newDeleteCommand("delete", "remove", "Delete segments that no site, service or policy names"),
	)
}

func formatSegmentRow(current *config.Config, segment config.SegmentSpec) []string {
	id, _ := current.SegmentByName(segment.Name)
	var siteNames, serviceNames []string
	for site := range current.Sites() {
		if site.ListsSegment(id) {
			siteNames = append(siteNames, site.Name)
		}
	}
	for _, service := range current.SharedServices() {
		if service.IsSharedWith(id) {
			serviceNames = append(serviceNames, service.Name)
		}
	}
	return []string{segment.Name, strconv.Itoa(int(id)), formatNameList(siteNames), strings.Join(serviceNames, ",")}
}
