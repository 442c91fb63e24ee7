package hazard

import (
	"pathmesh.example/pathmesh/internal/config"
)

// detectReducedAddressSpace reports the addresses that leave the address space. An unguarded prefix is the operator's explicit request.
func (d *detector) detectReducedAddressSpace() {
	previous, next := d.previous.AddressSpace(), d.next.AddressSpace()
	if previous.Equal(next) {
		return
	}
	for _, prefix := range config.SubtractPrefixes(previous.AddressSpace, next.AddressSpace) {
		d.report(config.HazardRemovedPrefixes, "%v would leave the address space, so packets for its unassigned addresses would be unencrypted", prefix)
	}
}
