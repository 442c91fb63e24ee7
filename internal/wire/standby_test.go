package wire

import (
	"bytes"
	"slices"
	"testing"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestStandbyStartsWithTheDrainOfWireVersion2(t *testing.T) {
	probe := Probe{Withdrawals: []Withdrawal{
		{1, mesh.ServiceUnroutable}, {2, mesh.ServiceUnhealthy}, {3, mesh.ServiceDraining}, {4, mesh.ServiceStandby},
	}}
	message := probe.Append(nil)
	if expected := []byte{1<<2 | 3, 2<<2 | 2, 3<<2 | 1, 4<<2 | 1, 4 << 2}; !bytes.HasSuffix(message, expected) {
		t.Errorf("message %x, expected the suffix %x", message, expected)
	}
	if parsed, err := ParseProbe(message); err != nil || !slices.Equal(parsed.Withdrawals, probe.Withdrawals) {
		t.Errorf("withdrawals %v (error %v), expected %v", parsed.Withdrawals, err, probe.Withdrawals)
	}
}
