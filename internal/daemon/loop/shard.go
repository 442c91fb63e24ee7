package loop

import (
	"context"
	"errors"

	"pathmesh.example/pathmesh/internal/gateway/shard"
	"pathmesh.example/pathmesh/internal/mesh"
)

// ShardLoop drives one shard of a gateway.
type ShardLoop struct{ poller *poller }

// NewShardLoop returns a ShardLoop, which the caller must close.
func NewShardLoop() (*ShardLoop, error) {
	poller, err := newPoller()
	if err != nil {
		return nil, err
	}
	return &ShardLoop{poller: poller}, nil
}

// Close must follow every call of Run and Wake.
func (l *ShardLoop) Close() { l.poller.close() }

// WatchDescriptor makes each datagram that arrives on a socket wake the loop, until the socket is closed.
func (l *ShardLoop) WatchDescriptor(descriptor int) error { return l.poller.addDescriptor(descriptor) }

// Wake causes a wake-up. Any goroutine may call it.
func (l *ShardLoop) Wake() { l.poller.sendSignal() }

// Run drives s until ctx is done.
func (l *ShardLoop) Run(ctx context.Context, s *shard.Shard, network Network) error {
	var timerErr error
	receive := s.Receive
	err := l.poller.run(func() (isDone bool) {
		s.Advance(receiveDatagrams(network, l.poller.consumeEvents(), receive, func(mesh.Time) {}))
		network.Flush()
		timerErr = l.poller.setDeadline(s.NextDeadline())
		return timerErr != nil || ctx.Err() != nil // A tick follows a cancellation soon enough.
	})
	return errors.Join(err, timerErr)
}
