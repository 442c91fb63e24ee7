package hazard

import (
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
)

func (d *detector) findOrigin(siteName string) policy.Origin {
	return policy.Origin{Site: siteName, Region: d.next.SiteByName(siteName).Origin().Region}
}

func (d *detector) detectShadowedPolicies() {
	if d.next.Policies.HasSameRules(d.previous.Policies) {
		return
	}
	shadowed := d.next.Policies.ListShadowed(d.findOrigin)
	if len(shadowed) == 0 {
		return
	}
	wasShadowed := map[string]bool{}
	for _, shadow := range d.previous.Policies.ListShadowed(d.findOrigin) {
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
