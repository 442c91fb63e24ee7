package apiserver

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/loop"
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
