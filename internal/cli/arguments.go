package cli

import (
	"fmt"
	"math"

	"github.com/spf13/cobra"
)

const unlimitedArguments = math.MaxInt

// requireArguments is cobra.RangeArgs with an error that shows the command's usage line.
func requireArguments(minCount, maxCount int) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		switch {
		case len(arguments) < minCount:
			return fmt.Errorf("missing argument; usage: %s", command.UseLine())
		case len(arguments) > maxCount:
			return fmt.Errorf("unexpected argument %q; usage: %s", arguments[maxCount], command.UseLine())
		}
		return nil
	}
}
