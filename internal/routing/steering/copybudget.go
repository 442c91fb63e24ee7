package steering

import "pathmesh.example/pathmesh/internal/mesh"

// SetAcceptsCopies sets whether the local data plane can send and discard copies.
func (s *Steering) SetAcceptsCopies(acceptsCopies bool) {
	s.acceptsCopies = acceptsCopies
	s.announceCopyStates()
}

func (s *Steering) announceCopyStates() {
	var states mesh.CopyStates
	var exhausted mesh.UplinkSet
	for index := range mesh.UplinkIndex(len(s.prober.Site().Uplinks)) {
		states[index] = s.getLocalCopyState(index)
		exhausted = exhausted.With(index, states[index] == mesh.CopiesRefused)
		if !s.acceptsCopies {
			states[index] = mesh.CopiesRefused
		}
	}
	s.prober.SetCopyStates(s.lastTickTime, states, exhausted)
}

func (s *Steering) getLocalCopyState(index mesh.UplinkIndex) mesh.CopyState {
	return s.budget.GetState(s.lastTickTime, index, &s.prober.Site().Uplinks[index], s.table.UplinkCopyRate(index))
}
