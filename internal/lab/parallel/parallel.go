// Package parallel spreads the lab's batch computations over all cores.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// MapChunks calls compute concurrently on consecutive chunks of at most chunkSize
// items and returns the results in chunk order, so that they do not depend on
// the number of cores.
func MapChunks[Item, Result any](items []Item, chunkSize int, compute func(chunk []Item) Result) []Result {
	results := make([]Result, (len(items)+chunkSize-1)/chunkSize)
	var claimedCount atomic.Int64
	var workers sync.WaitGroup
	for range min(len(results), runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			for {
				index := int(claimedCount.Add(1)) - 1
				if index >= len(results) {
					return
				}
				results[index] = compute(items[index*chunkSize : min((index+1)*chunkSize, len(items))])
			}
		})
	}
	workers.Wait()
	return results
}

// Map calls compute concurrently on every item and returns the results in item order.
func Map[Item, Result any](items []Item, compute func(item Item) Result) []Result {
	return MapChunks(items, 1, func(chunk []Item) Result { return compute(chunk[0]) })
}
