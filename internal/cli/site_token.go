package cli

import (
	"encoding/csv"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/enrollment/enrollclient"
)

const (
	defaultTokenLifetime = 72 * time.Hour
	// maxTokenLifetime covers the shipping and installation of a prepared machine.
	maxTokenLifetime = 90 * 24 * time.Hour
)

type issuedToken struct {
	Site   string    `json:"site"`
	Expiry time.Time `json:"expiry"`
	Token  string    `json:"token"`
}

func newSiteTokenCommand(sites entryCommands[config.SiteSpec]) *cobra.Command {
	options := sites.options
	command := markLocalOnly(&cobra.Command{
		Use: "token NAME... | --planned", Short: "Sign a one-time token with which a new machine becomes a site",
		Long: `Sign a one-time token with which a new machine becomes a site, by 'pathmesh enroll'.
It installs a planned site, or replaces the hardware of an installed one. Keep it secret until it is used.
With one NAME, the output is the token. Otherwise it is CSV with the columns site and token.`,
		Example:           "  pathmesh site token depot-7 > depot-7.token\n  pathmesh site token --planned --valid-for 720h > tokens.csv",
		ValidArgsFunction: sites.completeNames,
	})
	isForPlanned := command.Flags().Bool("planned", false, "sign one for every planned site")
	lifetime := command.Flags().Duration("valid-for", defaultTokenLifetime, "`duration` after which the token expires; at most 2160h (90 days)")
	command.RunE = func(command *cobra.Command, names []string) error {
		switch {
		case *isForPlanned == (len(names) > 0):
			return errors.New("expected either site names or --planned")
		case *lifetime < time.Second || *lifetime > maxTokenLifetime:
			return fmt.Errorf("--valid-for is %v, expected 1s to %v", *lifetime, maxTokenLifetime)
		case options.keyPath == "":
			return fmt.Errorf("a token must be signed: give the operator's private key file with --key or $%s", operatorKeyVariable)
		}
		tokens, err := issueTokens(command, options, names, time.Now().Add(*lifetime))
		if err != nil {
			return err
		}
		if options.jsonOutput || len(names) == 1 {
			return printValue(command, options, tokens, func(output *textOutput) { output.writeLinef("%s", tokens[0].Token) })
		}
		rows := [][]string{{"site", "token"}}
		for _, token := range tokens {
			rows = append(rows, []string{token.Site, token.Token})
		}
		return csv.NewWriter(command.OutOrStdout()).WriteAll(rows)
	}
	return command
}

// issueTokens takes an empty list of names for all planned sites.
func issueTokens(command *cobra.Command, options *globalOptions, names []string, expiry time.Time) ([]issuedToken, error) {
	operatorKey, err := config.ReadKeyFile(options.keyPath)
	if err != nil {
		return nil, err
	}
	current, err := options.fetchNewestConfig(command)
	if err != nil {
		return nil, err
	}
	if len(names) == 0 {
		for site := range current.Sites() {
			if site.IsPlanned() {
				names = append(names, site.Name)
			}
		}
	}
	speller, tokens := config.NewSpeller(current), make([]issuedToken, len(names))
	for index, name := range names {
		token, err := enrollclient.IssueToken(current, operatorKey, speller.RespellName(config.KindSite, name), expiry)
		if err != nil {
			return nil, err
		}
		tokens[index] = issuedToken{Site: token.Grant.Site, Expiry: token.Grant.Expiry, Token: token.Format()}
	}
	return tokens, nil
}

func newCancelTokensCommand(sites entryCommands[config.SiteSpec]) *cobra.Command {
	command := &cobra.Command{
		Use: "cancel-tokens NAME...", Short: "Void every token that was signed for these sites so far",
		Args: requireArguments(1, unlimitedArguments), ValidArgsFunction: sites.completeNames,
	}
	return attachEditor(sites.options, command, func(e *editor, names []string) error {
		operations := sites.newOperations(config.ActionCancel, names)
		if err := e.respellOperations(operations); err != nil { // as the names of sites
			return err
		}
		for index := range operations {
			operations[index].Kind = config.KindTokens
		}
		return e.submitOperations(operations...)
	})
}
