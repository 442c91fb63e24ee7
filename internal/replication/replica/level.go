package replica

import (
	"fmt"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

// checkFeatureLevel returns an error for an edit that some replica may be unable to read. The log must hold no such
// edit, not even as a refusal, so a replica meets an entry that it cannot interpret only after a downgrade.
func (m *member) checkFeatureLevel(now mesh.Time, edit *config.Edit) error {
	if err := m.state.config.CheckFieldLevels(edit); err != nil {
		return err
	}
	r, level := m.replica, edit.GetRequestedLevel()
	if level <= m.state.config.FeatureLevel {
		return nil
	}
	laggingNames := r.joinReplicaNames(func(index int) bool {
		if index == r.index {
			return config.MaxFeatureLevel < level
		}
		return now.Sub(m.voterContactTimes[index]) >= contactTimeout || r.options.Peers.GetMaxFeatureLevel(r.sites[index]) < level
	})
	if laggingNames != "" {
		return fmt.Errorf("feature level %d needs all five replicas; these run an older release or do not answer: %s", level, laggingNames)
	}
	return nil
}
