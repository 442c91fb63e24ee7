package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/internal/config"
)

func newSiteEntryCommands(options *globalOptions) entryCommands[config.SiteSpec] {
	return entryCommands[config.SiteSpec]{
		options: options, kind: config.KindSite,
		listSpecs: func(current *config.Config) (specs []config.SiteSpec) {
			for site := range current.Sites() {
				specs = append(specs, current.ExportSite(site))
			}
			return specs
		},
		columns:   []string{"NAME", "REGION", "ROLES", "UPLINKS", "PREFIXES"},
		formatRow: formatSiteRow,
	}
}

func formatSiteRow(current *config.Config, site config.SiteSpec) []string {
	var roles, uplinkNames []string
	if current.IsReplica(current.SiteByName(site.Name).ID) {
		roles = append(roles, "replica")
	}
	if current.SiteByName(site.Name).IsPlanned() {
		roles = append(roles, "planned")
	}
	if site.GatewayOf != "" {
		roles = append(roles, "gateway of "+site.GatewayOf)
	}
	if site.Relay {
		roles = append(roles, "relay")
	}
	for _, uplink := range site.Uplinks {
		uplinkNames = append(uplinkNames, uplink.Name)
	}
	entry := current.SiteByName(site.Name) // A further gateway's spec omits what it shares with its site.
	return []string{site.Name, entry.Region, strings.Join(roles, ","), strings.Join(uplinkNames, ","), joinValues(entry.Prefixes, ",")}
}

func newSiteCommand(options *globalOptions) *cobra.Command {
	sites := newSiteEntryCommands(options)
	get := &cobra.Command{
		Use: "get NAME", Short: "Print a site's inventory entry", Args: requireArguments(1, 1), ValidArgsFunction: sites.completeNames,
		RunE: func(command *cobra.Command, arguments []string) error {
			current, err := options.fetchConfig(command)
			if err != nil {
				return err
			}
			site := current.SiteByName(config.NewSpeller(current).RespellName(config.KindSite, arguments[0]))
			if site == nil {
				return fmt.Errorf("site %q does not exist in version %d", arguments[0], current.Version)
			}
			return printDocument(command, options, current.ExportSite(site))
		},
	}
	return newParentCommand("site", "Add, change and revoke sites", groupConfigure,
		sites.newListCommand("List the sites"),
		sites.newAddCommand("Add a site", `  pathmesh site add depot-7 region=east public_key=pmpub1_... prefixes=10.7.0.0/24 \
    uplinks.mpls.capacity=50Mbit uplinks.mpls.endpoint=172.16.0.7:7470 \
    uplinks.lte.capacity=30Mbit uplinks.lte.metered=true uplinks.lte.nat=true`),
		sites.newSetCommand("  pathmesh site set depot-7 uplinks.mpls.capacity=100Mbit --unset uplinks.lte"),
		sites.newDeleteCommand("revoke", "delete", "Remove sites and revoke their keys permanently"),
		get, newSiteImportCommand(options), newSiteTokenCommand(sites), newCancelTokensCommand(sites),
	)
}

func newServiceEntryCommands(options *globalOptions) entryCommands[config.ServiceSpec] {
	return entryCommands[config.ServiceSpec]{
		options: options, kind: config.KindService,
		listSpecs: func(current *config.Config) (specs []config.ServiceSpec) {
			for service := range current.Services() {
				specs = append(specs, current.ExportService(service))
			}
			return specs
		},
		columns: []string{"NAME", "SITES", "PREFIXES", "FAILOVER DELAY"},
		formatRow: func(_ *config.Config, service config.ServiceSpec) []string {
			return []string{
				service.Name, strings.Join(service.Sites, ","), joinValues(service.Prefixes, ","), service.ResolveFailoverDelay().String(),
			}
		},
	}
}

func newServiceCommand(options *globalOptions) *cobra.Command {
	services := newServiceEntryCommands(options)
	return newParentCommand("service", "Add, change and delete destinations that several sites serve", groupConfigure,
		services.newListCommand("List the services"),
		services.newAddCommand("Add a service", "  pathmesh service add payments sites=dc-east,dc-west prefixes=10.200.0.0/24"),
		services.newSetCommand("  pathmesh service set payments sites=dc-east,dc-south failover_delay=10s"),
		services.newDeleteCommand("delete", "revoke", "Delete services"),
		newServiceDrainCommand(options), newServiceUndrainCommand(options),
	)
}

func newOperatorCommand(options *globalOptions) *cobra.Command {
	operators := entryCommands[config.OperatorSpec]{
		options: options, kind: config.KindOperator, listSpecs: (*config.Config).Operators,
		columns: []string{"NAME", "PUBLIC KEY", "ACCESS"},
		formatRow: func(_ *config.Config, operator config.OperatorSpec) []string {
			access := "read-write"
			if operator.ReadOnly {
				access = "read-only"
			}
			return []string{operator.Name, operator.PublicKey.String(), access}
		},
	}
	return newParentCommand("operator", "Add, change and revoke the keys that may sign edits and remote requests", groupConfigure,
		operators.newListCommand("List the operators"),
		operators.newAddCommand("Add an operator",
			"  pathmesh operator add bob public_key=pmpub1_...\n  pathmesh operator add noc public_key=pmpub1_... read_only=true"),
		addSuccessorKeyFlag(operators.newSetCommand("  pathmesh operator set bob public_key=pmpub1_... --successor-key new.key")),
		addSuccessorKeyFlag(operators.newDeleteCommand("revoke", "delete", "Remove operators and revoke their keys permanently")),
	)
}

func newCarrierCommand(options *globalOptions) *cobra.Command {
	carriers := entryCommands[config.CarrierSpec]{
		options: options, kind: config.KindCarrier, listSpecs: (*config.Config).Carriers,
		columns: []string{"NAME", "NETWORK", "TRANSPORT"},
		formatRow: func(_ *config.Config, carrier config.CarrierSpec) []string {
			return []string{carrier.Name, carrier.Network, carrier.Transport.String()}
		},
	}
	return newParentCommand("carrier", "List and add the providers of uplinks", groupConfigure,
		carriers.newListCommand("List the carriers"),
		carriers.newAddCommand("Add a carrier", "  pathmesh carrier add isp-c network=internet transport=broadband"),
	)
}
