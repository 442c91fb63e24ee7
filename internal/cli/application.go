package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
)

func newApplicationCommand(options *globalOptions) *cobra.Command {
	applications := entryCommands[policy.ApplicationSpec]{
		options: options, kind: config.KindApplication, listSpecs: (*config.Config).ExportApplications,
		columns: []string{"NAME", "DOMAINS", "RESOLVERS", "PREFIXES", "PROTOCOLS", "PORTS", "POLICIES"}, formatRow: formatApplicationRow,
	}
	return newParentCommand("application", "Name sets of domains, prefixes and ports for policies", groupConfigure,
		applications.newListCommand("List the applications"),
		applications.newAddCommand("Add an application", `  pathmesh application add crm 'domains=crm.example,*.crm.example' resolvers=10.1.0.53 ports=443
  pathmesh policy add crm priority=2 match.applications=crm`),
		applications.newSetCommand(`  pathmesh application set crm prefixes=198.51.100.0/24 --unset ports`),
		applications.newDeleteCommand("delete", "remove", "Delete applications that no policy names"),
	)
}

func formatApplicationRow(current *config.Config, spec policy.ApplicationSpec) []string {
	var policyNames []string
	for _, entry := range current.Policies.All() {
		if slices.ContainsFunc(entry.ListApplications(), func(name string) bool { return policy.IsSameName(name, spec.Name) }) {
			policyNames = append(policyNames, entry.Name)
		}
	}
	return []string{
		spec.Name, formatValueList(spec.Domains), formatValueList(spec.Resolvers), formatValueList(spec.Prefixes),
		formatValueList(spec.Protocols), formatValueList(spec.Ports), formatNameList(policyNames),
	}
}

func formatValueList[Value any](values []Value) string {
	texts := make([]string, len(values))
	for index, value := range values {
		texts[index] = fmt.Sprint(value)
	}
	return formatNameList(texts)
}
