package cli

import (
	"os"
	"regexp"
	"testing"
)

func TestCommandPageListsEveryCommand(t *testing.T) {
	const pagePath = "../../docs/guide/commands.md"
	page, err := os.ReadFile(pagePath)
	if err != nil {
		t.Fatal(err)
	}
	for _, command := range newRootCommand().Commands() {
		if !regexp.MustCompile("`" + command.Name() + "[` ]").Match(page) {
			t.Errorf("%s lacks the command %q", pagePath, command.CommandPath())
		}
		for _, subcommand := range command.Commands() {
			// The page either spells the subcommand out, or lists it in the row of its parent.
			pattern := "`" + command.Name() + "( |` \\|.*`)" + subcommand.Name() + "`"
			if !regexp.MustCompile(pattern).Match(page) {
				t.Errorf("%s lacks the command %q", pagePath, subcommand.CommandPath())
			}
		}
	}
}
