package hazard

import (
	"pathmesh.example/pathmesh/internal/config"
)

// detectReducedAddressSpace reports the addresses that leave the address space or become unguarded, as a rollback can make them.
func (d *detector) detectReducedAddressSpace() {
	if d.previous.AddressSpace().Equal(d.next.AddressSpace()) {
		return
	}
	for _, prefix := range config.SubtractPrefixes(d.previous.GuardedAddressSpace(), d.next.GuardedAddressSpace()) {
		d.report(config.HazardRemovedPrefixes, "%v would no longer be guarded, so packets for its unassigned addresses would be unencrypted", prefix)
	}
}
