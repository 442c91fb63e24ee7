// Package hazard finds the harm that a valid edit would do to the mesh as a whole.
//
// It compares two versions and reports only what the second newly causes, so a hazard that an operator once allowed does
// not obstruct later edits. The leader of the replicas runs it before it proposes an edit, and never for a committed one:
// the rules may differ between releases. The cost is linear in the inventory, so it must not run on the routing thread.
package hazard

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// The limits of a report, which travels in the reply to an edit and may be stored with its outcome.
const (
	maxFindingsPerHazard = 5
	maxListedNames       = 8
)

// ErrHazardous is wrapped by the error for an edit that causes a hazard that it does not allow.
var ErrHazardous = errors.New("the change would do harm")

// Finding is one instance of a hazard.
type Finding struct {
	Hazard      config.Hazard
	Description string // names the entries concerned
}

// detector collects the findings of the change from previous to next.
type detector struct {
	previous, next *config.Config
	changedSites   []*config.Site // in next, added ones included
	findings       []Finding
	counts         map[config.Hazard]int
}

func (d *detector) report(hazard config.Hazard, format string, arguments ...any) {
	d.counts[hazard]++
	if d.counts[hazard] <= maxFindingsPerHazard {
		d.findings = append(d.findings, Finding{hazard, fmt.Sprintf(format, arguments...)})
	}
}

// Detect returns the hazards that next has and previous lacks. next must derive from previous, which may be config.NewEmpty().
func Detect(previous, next *config.Config) []Finding {
	return detectInEdit(previous, next, &config.Edit{})
}

func detectInEdit(previous, next *config.Config, edit *config.Edit) []Finding {
	d := detectImmediateHazards(previous, next)
	d.detectBlockedReverts(edit)
	for _, hazard := range config.Hazards {
		if omittedCount := d.counts[hazard] - maxFindingsPerHazard; omittedCount > 0 {
			d.findings = append(d.findings, Finding{hazard, fmt.Sprintf("and %d more", omittedCount)})
		}
	}
	return d.findings
}

// detectImmediateHazards disregards the automatic reverts that may follow next.
func detectImmediateHazards(previous, next *config.Config) *detector {
	d := &detector{previous: previous, next: next, counts: map[config.Hazard]int{}}
	if !next.SharesInventory(previous) {
		for site := range next.Sites() {
			if site != previous.Site(site.ID) {
				d.changedSites = append(d.changedSites, site)
			}
		}
		d.detectAddressHazards()
		d.detectReducedAddressSpace()
		d.detectCoveredEndpoints()
		d.detectSharedEndpoints()
		d.detectUnreachableEndpoints()
		d.detectRemovedSites()
		d.detectChangedRouteTables()
		d.detectUnknownSettingNames()
	}
	d.detectStrandedSites()
	d.detectTotalDenials()
	d.detectShadowedPolicies()
	d.detectBypassedDenials()
	d.detectUnknownScopes()
	d.detectSimilarNames()
	return d
}

// DetectInPolicies returns the hazards that set has in any inventory.
func DetectInPolicies(set *policy.Set) []Finding {
	previous := config.NewEmpty()
	next := *previous
	next.Policies = set
	return Detect(previous, &next)
}

// RejectUnallowed returns an error that wraps ErrHazardous and lists the findings whose hazard is not allowed, if there are any.
func RejectUnallowed(findings []Finding, allowed []config.Hazard) error {
	var hazards []string
	var text strings.Builder
	for _, finding := range findings {
		if finding.Hazard.IsAllowedBy(allowed) {
			continue
		}
		fmt.Fprintf(&text, "\n  %s: %s", finding.Hazard, finding.Description)
		if !slices.Contains(hazards, string(finding.Hazard)) {
			hazards = append(hazards, string(finding.Hazard))
		}
	}
	if len(hazards) == 0 {
		return nil
	}
	return fmt.Errorf("%w; if that is intended, repeat it with --allow %s%s", ErrHazardous, strings.Join(hazards, ","), text.String())
}

// Review returns the findings of edit, which leads from previous to next, and an error if it must be refused.
func Review(previous, next *config.Config, edit *config.Edit) ([]Finding, error) {
	if edit.IsExpiry() || !NeedsReview(edit) && len(previous.UnconfirmedEdits()) == 0 {
		return nil, nil
	}
	if err := cmp.Or(
		previous.CheckOperatorRemains(edit, next), checkReplicasRemain(previous, next), checkPolicyValues(previous, next, edit),
		CheckOutlastsReverts(previous, next, edit.Operations), checkUplinkRevert(previous, next, edit), checkServicesRemain(previous, next),
	); err != nil {
		return nil, err
	}
	findings := detectInEdit(previous, next, edit)
	return findings, RejectUnallowed(findings, edit.Allow)
}

// harmlessPolicyFields rank paths or describe a policy. They affect neither which paths it permits nor which flows it matches.
var harmlessPolicyFields = []string{"priority", "sla", "cost", "default_path", "allow_shed", "redundancy", "labels"}

// NeedsReview reports whether edit can cause a hazard. One that cannot does not alter the review of any other edit either.
// While an edit awaits confirmation, every other needs a review whatever the result.
func NeedsReview(edit *config.Edit) bool {
	for _, operation := range edit.Operations {
		isHarmless := operation.Kind == config.KindEdit || operation.Kind == config.KindPolicy &&
			(operation.Action == config.ActionUpdate || operation.Action == config.ActionSet) && policy.IsASCII(operation.Name)
		for _, change := range operation.Changes {
			field, _, _ := strings.Cut(change.Path, ".")
			isHarmless = isHarmless && slices.Contains(harmlessPolicyFields, field) && !isAmbiguous(change)
		}
		if !isHarmless {
			return true
		}
	}
	return edit.ConfirmWithin != 0
}

func (d *detector) detectSimilarNames() {
	existing, spellings := map[config.Name]bool{}, map[config.Name]string{}
	for name := range d.previous.NonASCIINames() {
		existing[name] = true
	}
	for name := range d.next.NonASCIINames() {
		other, isKnown := spellings[name.Canonical()]
		if !isKnown {
			spellings[name.Canonical()] = name.Text
		} else if !policy.IsSameName(other, name.Text) && (!existing[name] || !existing[config.Name{Namespace: name.Namespace, Text: other}]) {
			d.report(
				config.HazardSimilarNames,
				"%s %q would exist in two Unicode normal forms, %+q and %+q",
				name.Namespace,
				other,
				other,
				name.Text,
			)
		}
	}
}

// formatNames lists the first names and the count of the others.
func formatNames(names []string) string {
	if len(names) <= maxListedNames {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNames], ", "), len(names)-maxListedNames)
}

func (d *detector) formatSites(ids []mesh.SiteID) string {
	return formatNames(d.next.ListSiteNames(ids))
}
