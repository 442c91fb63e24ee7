package apiserver

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"pathmesh.example/pathmesh/internal/daemon/loop"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
)

// callLoop runs task on the goroutine of coreLoop and returns its error, or the reason why it did not run.
func callLoop(ctx context.Context, coreLoop *loop.Loop, task func(now mesh.Time, g *gateway.Gateway) error) error {
	var taskErr error
	err := coreLoop.Call(ctx, func(now mesh.Time, g *gateway.Gateway) { taskErr = task(now, g) })
	switch {
	case errors.Is(err, loop.ErrStopped):
		return newStoppedError()
	case err != nil:
		return err
	}
	return taskErr
}

func newStoppedError() error { return connect.NewError(connect.CodeUnavailable, loop.ErrStopped) }

// awaitResult runs start on the loop, and waits until the core calls complete, which it may do once.
func awaitResult[T any](
	ctx context.Context, coreLoop *loop.Loop, start func(now mesh.Time, g *gateway.Gateway, complete func(T, error)),
) (value T, err error) {
	type result struct {
		value T
		err   error
	}
	results := make(chan result, 1)
	err = callLoop(ctx, coreLoop, func(now mesh.Time, g *gateway.Gateway) error {
		start(now, g, func(value T, err error) { results <- result{value, err} })
		return nil
	})
	if err != nil {
		return value, err
	}
	select {
	case completed := <-results:
		return completed.value, completed.err
	case <-ctx.Done():
		return value, ctx.Err()
	case <-coreLoop.Done():
		return value, newStoppedError()
	}
}
