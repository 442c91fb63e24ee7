package wire

import "testing"

func FuzzRepairGrant(f *testing.F) {
	f.Add(RepairGrant{Level: RepairFull, IsBursty: true, Loss: 0.02}.Append(nil))
	f.Fuzz(func(t *testing.T, message []byte) {
		grant, err := ParseRepairGrant(message)
		if err != nil {
			return
		}
		if parsed, err := ParseRepairGrant(grant.Append(nil)); err != nil || parsed != grant || grant.Loss > 1 {
			t.Errorf("grant %+v was parsed again as %+v, with error %v", grant, parsed, err)
		}
	})
}
