package hazard

import (
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
)

func listShadowed(version *config.Config) []policy.Shadow {
	return version.Policies.ListShadowed(func(siteName string) policy.Origin {
		return policy.Origin{Site: siteName, Region: version.SiteByName(siteName).Origin().Region}
	})
}

func (d *detector) detectShadowedPolicies() {
	hasNewRegion := func(site *config.Site) bool { return site.Region != d.previous.Site(site.ID).Origin().Region }
	if d.next.Policies.HasSameRules(d.previous.Policies) && !slices.ContainsFunc(d.changedSites, hasNewRegion) {
		return
	}
	shadowed := listShadowed(d.next)
	if len(shadowed) == 0 {
		return
	}
	wasShadowed := map[string]bool{}
	for _, shadow := range listShadowed(d.previous) {
		wasShadowed[shadow.Name] = true
	}
	for _, shadow := range shadowed {
		if wasShadowed[shadow.Name] {
			continue
		}
		if len(shadow.Predecessors) == 0 {
			d.report(
				config.HazardShadowedPolicies,
				"policy %q would match no flow, because src_prefixes and dst_prefixes share no address family",
				shadow.Name,
			)
		} else {
			d.report(
				config.HazardShadowedPolicies,
				"policy %q would match no flow, because all of its flows match %s first",
				shadow.Name,
				formatNames(shadow.Predecessors),
			)
		}
	}
}
