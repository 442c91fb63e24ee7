package main

import (
	"fmt"
	"net"
	"os"
	"regexp"
	"strings"

	"pathmesh.example/pathmesh/internal/lab/launcher"
	"pathmesh.example/pathmesh/internal/lab/scenario"
)

// formatInstructions returns the addresses of a running cluster, and shell commands that query site and inject a fault.
func formatInstructions(
	topology *scenario.Topology, site *scenario.Site, files *launcher.Launcher, viewAddress, pageAddress net.Addr,
) string {
	faultCommand := quoteForShell(os.Args[0]) + " fault"
	if files.Directory() != getDefaultLabDirectory() {
		faultCommand += " --directory " + quoteForShell(files.Directory())
	}
	return fmt.Sprintf(`
Live view: http://%[1]s/
Page and metrics of gateway %[8]s: http://%[9]s/

In another terminal, query a gateway and edit a policy through it:
  export PATHMESH_SOCKET=%[2]s
  export PATHMESH_OPERATOR_KEY=%[3]s
  %[4]s status
  %[4]s flows
  %[4]s policy set default priority=5

Fail a trunk, then heal it:
  %[5]s fail --trunk region=%[6]s,carrier=%[7]s
  %[5]s heal

Press Ctrl-C to stop all gateways.
`, viewAddress, quoteForShell(files.GetAPISocket(site.Name)), quoteForShell(files.OperatorKeyFile()), quoteForShell(files.Binary()),
		faultCommand, quoteForShell(topology.Regions[site.Region].Name), quoteForShell(topology.Carriers[site.Uplinks[0].Carrier].Name),
		site.Name, pageAddress)
}

var shellWordPattern = regexp.MustCompile(`^[\w./-]+$`)

func quoteForShell(word string) string {
	if shellWordPattern.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}
