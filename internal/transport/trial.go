package transport

import (
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

// SetTrialUplink makes every index at which the local site has no uplink count as trial, until that site's entry changes.
// Peers accept those that a newer version gives the site. The zero value ends the trial.
func (t *Transport) SetTrialUplink(now mesh.Time, trial config.Uplink) {
	if trial != t.trialUplink {
		t.trialUplink = trial
		t.SetConfig(now, t.config)
	}
}

// IsTrialUplink reports whether index is one that SetTrialUplink has added.
func (t *Transport) IsTrialUplink(index mesh.UplinkIndex) bool {
	return !t.trialUplink.IsVacant() && t.config.Site(t.site).Uplink(index) == nil
}

func (t *Transport) addTrialUplinks(local *config.Site) *config.Site {
	if t.trialUplink.IsVacant() {
		return local
	}
	extended := *local
	extended.Uplinks = make([]config.Uplink, mesh.MaxUplinks)
	copy(extended.Uplinks, local.Uplinks)
	for index := range extended.Uplinks {
		if extended.Uplinks[index].IsVacant() {
			extended.Uplinks[index] = t.trialUplink
		}
	}
	return &extended
}
