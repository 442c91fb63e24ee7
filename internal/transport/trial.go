package transport

import (
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

// SetTrialUplink makes indexes count as trial, until the local site's entry changes.
// Peers accept those that a newer version gives the site. The empty set ends the trial.
func (t *Transport) SetTrialUplink(now mesh.Time, trial config.Uplink, indexes mesh.UplinkSet) {
	if trial != t.trialUplink || indexes != t.trialIndexes {
		t.trialUplink, t.trialIndexes = trial, indexes
		t.SetConfig(now, t.config)
	}
}

// IsTrialUplink reports whether index is one that SetTrialUplink has added.
func (t *Transport) IsTrialUplink(index mesh.UplinkIndex) bool {
	return t.trialIndexes.Contains(index)
}

func (t *Transport) addTrialUplinks(local *config.Site) *config.Site {
	if t.trialIndexes == 0 {
		return local
	}
	extended := *local
	extended.Uplinks = make([]config.Uplink, mesh.MaxUplinks)
	copy(extended.Uplinks, local.Uplinks)
	for index := range extended.Uplinks {
		if t.IsTrialUplink(mesh.UplinkIndex(index)) {
			extended.Uplinks[index] = t.trialUplink
		}
	}
	return &extended
}
