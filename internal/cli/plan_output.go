package cli

import (
	"fmt"
	"slices"
	"strings"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
)

var actionSymbols = map[config.Action]string{
	config.ActionCreate: "+", config.ActionUpdate: "~", config.ActionSet: "~", config.ActionDelete: "-", config.ActionRemove: "-",
	config.ActionConfirm: "confirm", config.ActionRelease: "release", config.ActionCancel: "cancel",
}

func writeOperations(output *textOutput, indent string, operations []*pathmeshv1.Operation) {
	for _, operation := range operations {
		if config.Action(operation.Action) == config.ActionReorder {
			output.writeLinef("%s~ policy order: %s", indent, formatOrder(operation.PreviousOrder, operation.Order))
			continue
		}
		output.writeLinef("%s%s %s", indent, actionSymbols[config.Action(operation.Action)], strings.TrimSpace(operation.Kind+" "+operation.Name))
		for _, change := range operation.Changes {
			output.writeLinef("%s    %s: %s", indent, change.Field, formatChange(change.PreviousValue, change.Value))
		}
	}
}

// formatChange names only the added and the removed elements of a long list, among which a reader could not find them.
func formatChange(previous, next *string) string {
	const maxWholeListLength = 16
	if previous == nil {
		return formatFieldValue(next)
	}
	before, after := strings.Split(formatFieldValue(previous), ","), strings.Split(formatFieldValue(next), ",")
	added, removed := subtractElements(after, before), subtractElements(before, after)
	if keptCount := len(before) - len(removed); keptCount > maxWholeListLength && len(added)+len(removed) > 0 {
		return fmt.Sprintf("adds [%s], removes [%s], keeps %d", strings.Join(added, ","), strings.Join(removed, ","), keptCount)
	}
	return formatFieldValue(previous) + " -> " + formatFieldValue(next)
}

func subtractElements(elements, excluded []string) []string {
	isExcluded := make(map[string]bool, len(excluded))
	for _, element := range excluded {
		isExcluded[element] = true
	}
	return slices.DeleteFunc(slices.Clone(elements), func(element string) bool { return isExcluded[element] })
}

func formatFieldValue(value *string) string {
	switch {
	case value == nil:
		return "(unset)"
	case *value == "":
		return `""`
	}
	return escapeControlCharacters(*value)
}

// formatOrder lists the part of order that differs from previous.
func formatOrder(previous, order []string) string {
	start, end := 0, len(order)
	for len(previous) == len(order) && start < end && previous[start] == order[start] {
		start++
	}
	for len(previous) == len(order) && start < end && previous[end-1] == order[end-1] {
		end--
	}
	return formatNameList(order[start:end])
}

func writePlan(output *textOutput, plan *pathmeshv1.PlanEditResponse) {
	writeOperations(output, "", plan.Operations)
	if len(plan.Operations) == 0 {
		output.writeLinef("no changes to version %d", plan.Version)
	}
	writeLaggingSites(output, plan.LaggingSites)
	for _, omission := range plan.Omissions {
		output.writeLinef("not restored: %s", omission)
	}
	if len(plan.RetainedOperations) > 0 {
		output.writeLinef("kept these edits, which were made after the file was exported:")
		writeOperations(output, "  ", plan.RetainedOperations)
	}
	if names := plan.RetainedPolicies; len(names) > 0 {
		output.writeLinef("kept %s that the file omits (see --prune): %s",
			formatQuantity(len(names), "policy", "policies"), formatNameList(names))
	}
}

func writeHazards(output *textOutput, findings []*pathmeshv1.HazardFinding) {
	for _, finding := range findings {
		output.writeLinef("hazard %s: %s", finding.Hazard, finding.Description)
	}
}

func writeFlowImpacts(output *textOutput, impacts []*pathmeshv1.FlowImpact) {
	var movedCount, unreachableCount, deniedCount int
	if len(impacts) > 0 {
		output.writeLinef("")
		output.writeRow("POLICY", "DESTINATION", "FLOWS", "CURRENT PATH", "AFTER THE EDIT")
	}
	for _, impact := range impacts {
		nextPath := "NO PATH"
		switch {
		case impact.Denied:
			deniedCount += int(impact.FlowCount)
			nextPath = "DENIED"
		case impact.NextPath == nil:
			unreachableCount += int(impact.FlowCount)
		default:
			movedCount += int(impact.FlowCount)
			nextPath = impact.NextPath.Format()
		}
		output.writeRow(impact.Policy, impact.Destination, fmt.Sprint(impact.FlowCount), impact.CurrentPath.Format(), nextPath)
	}
	output.writeLinef("dry run: on this gateway, %s would move and %d would lose every path",
		formatQuantity(movedCount, "live flow", "live flows"), unreachableCount)
	if deniedCount > 0 {
		output.writeLinef("dry run: on this gateway, %s would be denied", formatQuantity(deniedCount, "live flow", "live flows"))
	}
}

func writeMeshImpact(output *textOutput, plan *pathmeshv1.PlanEditResponse) {
	const maxRowCount = 10
	impact := plan.MeshImpact
	if impact == nil {
		reason := "that needs an operator's key (--key)"
		if len(plan.PreviewPayload) == 0 {
			reason = "the edit is too large to send to each"
		}
		output.writeLinef("dry run: the flows of other sites are not counted; %s", reason)
		return
	}
	if len(impact.Sites) > 0 {
		output.writeLinef("")
		output.writeRow("SITE", "MOVED", "CUT", "DENIED")
	}
	var movedCount, cutCount, deniedCount int
	for index, site := range impact.Sites {
		movedCount += int(site.MovedFlowCount)
		cutCount += int(site.CutFlowCount)
		deniedCount += int(site.DeniedFlowCount)
		if index < maxRowCount {
			output.writeRow(site.Site, fmt.Sprint(site.MovedFlowCount), fmt.Sprint(site.CutFlowCount), fmt.Sprint(site.DeniedFlowCount))
		}
	}
	if len(impact.Sites) > maxRowCount {
		output.writeLinef("(%d more; --json lists all)", len(impact.Sites)-maxRowCount)
	}
	output.writeLinef("dry run: across %s, %s would move, %d would be cut and %d would be denied",
		formatQuantity(int(impact.AnsweredSiteCount), "site", "sites"), formatQuantity(movedCount, "live flow", "live flows"),
		cutCount, deniedCount)
	if names := impact.UnansweredSites; len(names) > 0 {
		output.writeLinef("dry run: %s did not answer: %s", formatQuantity(len(names), "site", "sites"), formatNameList(names))
	}
}
