package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/hazard"
)

// hazardList is the value of --allow.
type hazardList []config.Hazard

func (l *hazardList) Type() string   { return "hazards" }
func (l *hazardList) String() string { return strings.Join(l.listNames(), ",") }

func (l *hazardList) Set(text string) error {
	hazards, err := config.ParseHazards(strings.Split(text, ","))
	*l = append(*l, hazards...)
	return err
}

func (l hazardList) listNames() (names []string) {
	for _, entry := range l {
		names = append(names, string(entry))
	}
	return names
}

func addAllowFlag(command *cobra.Command, allowed *hazardList) {
	command.Flags().Var(
		allowed,
		"allow",
		fmt.Sprintf("proceed despite these hazards, which a refusal names, or despite %q", config.HazardAll),
	)
	cobra.CheckErr(
		command.RegisterFlagCompletionFunc(
			"allow",
			cobra.FixedCompletions(hazardList(config.Hazards).listNames(), cobra.ShellCompDirectiveNoFileComp),
		),
	)
}

// rejectHazards returns the error with which the replicas would refuse plan, or nil.
func rejectHazards(plan *pathmeshv1.PlanEditResponse, allowed hazardList) error {
	findings := make([]hazard.Finding, len(plan.Hazards))
	for index, finding := range plan.Hazards {
		findings[index] = hazard.Finding{Hazard: config.Hazard(finding.Hazard), Description: finding.Description}
	}
	return hazard.RejectUnallowed(findings, allowed)
}
