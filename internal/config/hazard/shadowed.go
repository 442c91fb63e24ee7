package hazard

import (
	"pathmesh.example/pathmesh/internal/config"
)

func (d *detector) detectShadowedPolicies() {
	if d.next.Policies.HasSameRules(d.previous.Policies) {
		return
	}
	shadowed := d.next.Policies.ListShadowed()
	if len(shadowed) == 0 {
		return
	}
	wasShadowed := map[string]bool{}
	for _, shadow := range d.previous.Policies.ListShadowed() {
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
