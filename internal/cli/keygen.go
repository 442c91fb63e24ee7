package cli

import (
	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/internal/config"
)

func newKeygenCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "keygen FILE",
		Short:   "Write a new private key for a site or an operator, and print its public key",
		GroupID: groupSetup,
		Args:    requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			key := config.GeneratePrivateKey()
			if err := config.WriteKeyFile(arguments[0], key); err != nil {
				return err
			}
			return printPublicKey(command, options, key)
		},
	}
}

func newPubkeyCommand(options *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:     "pubkey FILE",
		Short:   "Print the public key of a private key file",
		GroupID: groupSetup,
		Args:    requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			key, err := config.ReadKeyFile(arguments[0])
			if err != nil {
				return err
			}
			return printPublicKey(command, options, key)
		},
	}
}

func printPublicKey(command *cobra.Command, options *globalOptions, key config.PrivateKey) error {
	publicKey := key.Public()
	return printValue(command, options, map[string]config.PublicKey{"public_key": publicKey}, func(output *textOutput) {
		output.writeLinef("%v", publicKey)
	})
}
