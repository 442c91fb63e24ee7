package uplink

import "github.com/vishvananda/netlink"

// FlushCarrierChange makes the kernel announce a pending change of the carrier of the interface with index.
// It otherwise does so at most once a second. Older kernels ignore the request.
func FlushCarrierChange(index int) {
	_, _ = netlink.LinkByIndex(index) // A dump has no such effect. An interface that is gone has been announced.
}
