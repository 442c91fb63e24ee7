package policy

import "testing"

func TestPreferenceCountsAtOneEndAlone(t *testing.T) {
	p := Policy{Prefer: []Transport{TransportBroadband}}
	both, neither := NewTransportSet(TransportBroadband), NewTransportSet(TransportCellular)
	ranks := [...]int{p.GetPreference(both, 0, false), p.GetPreference(both|neither, 0, false), p.GetPreference(neither, 0, false)}
	if ranks[0] != 0 || ranks[1] <= ranks[0] || ranks[2] <= ranks[1] {
		t.Errorf("ranks %v with broadband at both ends, one and neither, expected them to rise from 0", ranks)
	}
}
