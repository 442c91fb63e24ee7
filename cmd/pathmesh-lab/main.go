// Command pathmesh-lab runs gateways on an emulated network, injects faults and checks the promises.
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/internal/buildinfo"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal terminates the process.
	if err := executeCommand(ctx, os.Args[1:], os.Stdout, os.Stderr); err != nil {
		fmt.Fprintln(os.Stderr, "pathmesh-lab:", err)
		os.Exit(1)
	}
}

func executeCommand(ctx context.Context, arguments []string, stdout, stderr io.Writer) error {
	root := &cobra.Command{
		Use:           "pathmesh-lab",
		Short:         "Run gateways on an emulated network, inject faults and check the promises",
		Version:       buildinfo.Version(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(
		newDemoCommand(),
		newRunCommand(),
		newSuiteCommand(),
		newFiguresCommand(),
		newUpCommand(),
		newFaultCommand(),
		newScenarioCommand(),
		newCheckCommand(),
		newSummarizeCommand(),
	)
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	return root.ExecuteContext(ctx)
}
