//go:build amd64 || arm64

package prefetch

import "unsafe"

// prefetchRange issues one prefetch instruction for each 64-byte cache line of the size bytes at address.
//
//go:noescape
func prefetchRange(address unsafe.Pointer, size uintptr)
