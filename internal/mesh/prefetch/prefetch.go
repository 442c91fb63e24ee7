// Package prefetch asks the CPU to load objects into its caches, without waiting for them.
//
// A gateway sleeps between ticks, so the state of each path is cold when it is next used, and one load from memory
// takes as long as a thousand instructions. Prefetching the objects of many paths overlaps those loads
// (journal/simulator.md). It has no other effect: it reads no value, and a nil pointer is ignored.
package prefetch

import (
	"reflect"
	"unsafe"
)

// A Depth is the number of pointers between an owner's own fields and an object. A prefetch at one depth
// reads the objects of the lower depths, so a caller does each depth for all of its items before the next.
type Depth int

// DepthCount exceeds every depth that is worth a prefetch.
const DepthCount Depth = 4

// Value prefetches the object at pointer.
func Value[T any](pointer *T) {
	if pointer != nil {
		prefetchRange(unsafe.Pointer(pointer), unsafe.Sizeof(*pointer))
	}
}

// Slice prefetches the elements of values.
func Slice[T any](values []T) {
	if len(values) > 0 {
		prefetchRange(unsafe.Pointer(&values[0]), uintptr(len(values))*unsafe.Sizeof(values[0]))
	}
}

// Interface prefetches the object that value points to, if its dynamic type is a pointer.
func Interface(value any) {
	if pointer := reflect.ValueOf(value); pointer.Kind() == reflect.Pointer && !pointer.IsNil() {
		prefetchRange(pointer.UnsafePointer(), pointer.Type().Elem().Size())
	}
}
