// Command pathmesh is the gateway daemon and the operator's command-line interface.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"pathmesh.example/pathmesh/internal/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal terminates the process.
	os.Exit(cli.Execute(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
