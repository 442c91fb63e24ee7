// Package wakeup wakes a goroutine that waits on a channel.
package wakeup

// Send makes signal, a channel of capacity 1, readable. It never blocks, so signals that are not yet received coalesce.
func Send(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
