package cli

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/testing/edittest"
	"pathmesh.example/pathmesh/internal/units"
)

// modelState is the part of a configuration that the modelled commands change.
type modelState struct {
	order                       string // one letter for each policy
	priority                    int    // of the policy a
	capacityMbit                int    // of site-6's uplink isp
	failoverSeconds             int    // of service-1
	carrierCount, operatorCount int
	replicaCapacityMbit         int // of site-5's uplink isp
	featureLevel                config.FeatureLevel
	// Each round begins with a site, a service and an operator named "old", a removed prefix and an unconfirmed edit.
	hasOldSite, hasOldService, hasOldOperator, isOperatorReadOnly   bool
	hasNewSite, hasNewService, hasRemovedPrefix, hasUnconfirmedEdit bool
	hasUnguardedPrefix, hasSetting, hasSegment                      bool
	// From feature level 5 on, each round also begins with the application "old", whose port is otherwise 0.
	oldApplicationPort uint16
	hasNewApplication  bool
}

func readModelState(version *config.Config) modelState {
	state := modelState{
		priority: version.Policies.ByName("a").Priority, capacityMbit: int(version.Site(6).Uplinks[1].Capacity / units.Mbit),
		failoverSeconds: int(version.Service(1).FailoverDelay.Seconds()),
		carrierCount:    len(version.Carriers()), operatorCount: len(version.Operators()),
		replicaCapacityMbit: int(version.Site(5).Uplinks[1].Capacity / units.Mbit), featureLevel: version.FeatureLevel,
		hasOldSite: version.SiteByName("old") != nil, hasOldService: version.ServiceByName("old") != nil,
		hasNewSite: version.SiteByName("new") != nil, hasNewService: version.ServiceByName("new") != nil,
		hasRemovedPrefix: len(version.RemovedPrefixes()) > 0, hasUnconfirmedEdit: len(version.UnconfirmedEdits()) > 0,
		hasUnguardedPrefix: len(version.AddressSpace().UnguardedPrefixes) > 0, hasSetting: len(version.ListSettings()) > 0,
		hasSegment: len(version.ExportSegments()) > 0,
	}
	for _, operator := range version.Operators() {
		if operator.Name == "old" {
			state.hasOldOperator, state.isOperatorReadOnly = true, operator.ReadOnly
		}
	}
	for _, spec := range version.ExportApplications() {
		if state.hasNewApplication = state.hasNewApplication || spec.Name == "new"; spec.Name == "old" {
			state.oldApplicationPort = spec.Ports[0].First
		}
	}
	for _, spec := range version.Policies.Specs() {
		state.order += strings.TrimPrefix(spec.Name, "default")
	}
	return state
}

// modelCommand is a command line and its specification, which returns false if the command must be refused in a state.
type modelCommand struct {
	line  string
	apply func(state *modelState) bool
}

func newUnconditionalCommand(line string, apply func(state *modelState)) modelCommand {
	return modelCommand{line, func(state *modelState) bool {
		apply(state)
		return true
	}}
}

// newPlacementCommand takes the verb add or move.
func newPlacementCommand(verb, name, successor string) modelCommand {
	return modelCommand{fmt.Sprintf("policy %s %s --before %s", verb, name, successor), func(state *modelState) bool {
		isValid := strings.Contains(state.order, name) == (verb == "move") && strings.Contains(state.order, successor)
		state.order = strings.Replace(strings.Replace(state.order, name, "", 1), successor, name+successor, 1)
		return isValid
	}}
}

// listModelCommands returns commands for a mesh whose newest edit, base, changed the priority of a from 1 to 2.
func listModelCommands(t *testing.T, base *config.Config) []modelCommand {
	initial, unique := readModelState(base), int(base.Version)
	mergedFile := writeInputFile(t, fmt.Sprintf("{base_version: %d, policies: [{name: a, priority: 4}]}", base.Version))
	forcedFile := writeInputFile(t, "policies: [{name: a, priority: 5}, {name: b}, {name: c}, {name: d}]")
	siteFile := writeInputFile(t, fmt.Sprintf("site,region,public_key,carrier,capacity\nsite-6,,,isp,%dMbit\n", 1000+unique))
	inventoryFile := writeInputFile(t, fmt.Sprintf("services: [{name: service-1, sites: [site-1, site-2], prefixes: %v, failover_delay: %ds}]",
		base.Service(1).Prefixes, 1+unique))
	return []modelCommand{
		newPlacementCommand("move", "b", "a"), newPlacementCommand("move", "d", "c"), newPlacementCommand("move", "a", "d"),
		newPlacementCommand("add", "x", "a"), newPlacementCommand("add", "y", "c"),
		newUnconditionalCommand("policy add z", func(state *modelState) { state.order += "z" }),
		newUnconditionalCommand("policy delete c", func(state *modelState) { state.order = strings.Replace(state.order, "c", "", 1) }),
		newUnconditionalCommand("policy set a priority=3", func(state *modelState) { state.priority = 3 }),
		// An edit that has been reverted must leave no trace, whatever ran beside it.
		newUnconditionalCommand("policy set a priority=3 --confirm-within 1s", func(*modelState) {}),
		newUnconditionalCommand("policy add w --before b --confirm-within 1s", func(*modelState) {}),
		{"policy apply -f " + mergedFile, func(state *modelState) bool {
			isValid := state.priority == 2
			state.priority = 4
			return isValid
		}},
		{fmt.Sprint("edit revert ", base.Version), func(state *modelState) bool {
			isValid := state.priority == 2
			state.priority = 1
			return isValid
		}},
		newUnconditionalCommand("policy apply --force --prune -f "+forcedFile, func(state *modelState) { state.order, state.priority = "abcd", 5 }),
		newUnconditionalCommand(fmt.Sprint("policy rollback ", base.Version-1), func(state *modelState) {
			state.order, state.priority, state.capacityMbit, state.failoverSeconds = "abcd", 1, initial.capacityMbit, initial.failoverSeconds
			state.replicaCapacityMbit, state.hasOldService, state.hasNewSite, state.hasNewService = initial.replicaCapacityMbit, true, false, false
			state.hasUnguardedPrefix, state.hasSetting, state.hasSegment = initial.hasUnguardedPrefix, initial.hasSetting, initial.hasSegment
			state.oldApplicationPort, state.hasNewApplication = initial.oldApplicationPort, false
		}),
		newUnconditionalCommand("inventory apply -f "+inventoryFile, func(state *modelState) { state.failoverSeconds = 1 + unique }),
		newUnconditionalCommand("site import --update "+siteFile, func(state *modelState) { state.capacityMbit = 1000 + unique }),
		newUnconditionalCommand(fmt.Sprintf("site set site-6 uplinks.isp.capacity=%dMbit", unique),
			func(state *modelState) { state.capacityMbit = unique }),
		newUnconditionalCommand(fmt.Sprintf("service set service-1 failover_delay=%ds", unique),
			func(state *modelState) { state.failoverSeconds = unique }),
		newUnconditionalCommand(fmt.Sprintf("carrier add c%d network=internet transport=broadband", unique),
			func(state *modelState) { state.carrierCount++ }),
		newUnconditionalCommand(fmt.Sprintf("operator add o%d public_key=%v", unique, configtest.SiteKey(mesh.SiteID(100+unique)).Public()),
			func(state *modelState) { state.operatorCount++ }),
		{"operator set old read_only=true", func(state *modelState) bool {
			state.isOperatorReadOnly = true
			return state.hasOldOperator
		}},
		newUnconditionalCommand("operator revoke old", func(state *modelState) {
			state.operatorCount, state.hasOldOperator, state.isOperatorReadOnly = state.operatorCount-1, false, false
		}),
		newUnconditionalCommand("site add new "+formatSiteFields(2*unique), func(state *modelState) { state.hasNewSite = true }),
		newUnconditionalCommand("site revoke old", func(state *modelState) { state.hasOldSite = false }),
		newUnconditionalCommand("service add new sites=site-1", func(state *modelState) { state.hasNewService = true }),
		newUnconditionalCommand("service delete old", func(state *modelState) { state.hasOldService = false }),
		newUnconditionalCommand(fmt.Sprintf("replica replace site-5 public_key=%v uplinks.isp.capacity=%dMbit", base.Site(5).PublicKey, 2000+unique),
			func(state *modelState) { state.replicaCapacityMbit = 2000 + unique }),
		newUnconditionalCommand("feature-level raise 5", func(state *modelState) {
			state.featureLevel, state.hasRemovedPrefix = 5, state.hasRemovedPrefix || state.featureLevel < 4 // It lists the earlier removals.
		}),
		{"site cancel-tokens site-6", func(state *modelState) bool { return state.featureLevel == 5 }},
		{"prefix release " + removedPrefix, func(state *modelState) bool {
			state.hasRemovedPrefix = false
			return state.featureLevel == 5
		}},
		{"address-space add --unguarded 10.98.0.0/24", func(state *modelState) bool {
			state.hasUnguardedPrefix = true
			return state.featureLevel == 5
		}},
		{"address-space remove --unguarded 10.98.0.0/24", func(state *modelState) bool {
			state.hasUnguardedPrefix = false
			return state.featureLevel == 5
		}},
		{"segment add guests", func(state *modelState) bool {
			state.hasSegment = !state.hasSegment
			return state.hasSegment && state.featureLevel == 5
		}},
		{"segment delete guests", func(state *modelState) bool {
			state.hasSegment = !state.hasSegment
			return !state.hasSegment
		}},
		{"application add new ports=1", func(state *modelState) bool {
			state.hasNewApplication = true
			return state.featureLevel == 5
		}},
		{fmt.Sprint("application set old ports=", unique), func(state *modelState) bool {
			exists := state.oldApplicationPort != 0
			state.oldApplicationPort = uint16(unique)
			return exists
		}},
		newUnconditionalCommand("application delete old", func(state *modelState) { state.oldApplicationPort = 0 }),
		{"settings set grants=false", func(state *modelState) bool {
			state.hasSetting = true
			return state.featureLevel == 5
		}},
		{"settings unset grants", func(state *modelState) bool {
			state.hasSetting = false
			return state.featureLevel == 5
		}},
		newUnconditionalCommand(fmt.Sprint("edit confirm ", base.UnconfirmedEdits()[0].Version),
			func(state *modelState) { state.hasUnconfirmedEdit = false }),
	}
}

func startMeshAtLevel3(t *testing.T) []*daemontest.Gateway {
	setOperatorKey(t)
	gateways := daemontest.NewMesh(t, 6)
	for _, gateway := range gateways {
		path := filepath.Join(t.TempDir(), "genesis")
		if err := config.WriteGenesisFile(path, configtest.WithFeatureLevel(t, gateway.Genesis, 3)); err != nil {
			t.Fatal(err)
		}
		gateway.Settings.GenesisFile = path
		gateway.Start()
	}
	if code, output := executeAtGateway(t, gateways[0], "replica found"); code != 0 {
		t.Fatal(output)
	}
	for _, gateway := range gateways {
		gateway.WaitUntilReady()
	}
	return gateways
}

const removedPrefix = "10.99.0.0/24"

func formatSiteFields(number int) string {
	key := configtest.SiteKey(mesh.SiteID(10000 + number)).Public()
	return fmt.Sprintf("region=east public_key=%v uplinks.isp.capacity=1Mbit uplinks.isp.nat=true", key)
}

// prepareRound creates the entries that the commands change, and returns their base.
func prepareRound(t *testing.T, gateway *daemontest.Gateway) *config.Config {
	resetFile := writeInputFile(t, "policies: [{name: a, priority: 1}, {name: b}, {name: c}, {name: d}]")
	expectOutputWithQuorum(t, gateway, "policy apply --force --prune -f "+resetFile, 0, "version")
	current := exportNewestConfig(t, gateway)
	state, unique := readModelState(current), int(current.Version)
	for _, step := range []struct {
		isNeeded bool
		line     string
	}{
		{state.hasNewSite, "site revoke new"},
		{state.hasNewService, "service delete new"},
		{!state.hasOldSite, "site add old " + formatSiteFields(2*unique+1)},
		{state.hasNewApplication, "application delete new"},
		{state.oldApplicationPort == 0 && state.featureLevel == 5, "application add old ports=1"},
		{!state.hasOldService, "service add old sites=site-1"},
		{!state.hasOldOperator, fmt.Sprint("operator add old public_key=", configtest.SiteKey(mesh.SiteID(5000+unique)).Public())},
		{state.isOperatorReadOnly, "operator set old read_only=false"},
		{!state.hasRemovedPrefix, "service add removed sites=site-1 prefixes=" + removedPrefix},
		{!state.hasRemovedPrefix, "service delete removed --allow all"},
		{!state.hasUnconfirmedEdit, fmt.Sprintf("site set site-4 uplinks.isp.capacity=%dMbit --confirm-within 1h", 3000+unique)},
		{true, "policy set a priority=2"},
	} {
		if step.isNeeded {
			expectOutputWithQuorum(t, gateway, step.line, 0, "version")
		}
	}
	return exportNewestConfig(t, gateway)
}

// listEditingCommands returns the path of each command below parent that submits an edit.
func listEditingCommands(parent *cobra.Command) (paths []string) {
	if parent.Flags().Lookup("confirm-within") != nil {
		paths = append(paths, strings.TrimPrefix(parent.CommandPath(), "pathmesh "))
	}
	for _, child := range parent.Commands() {
		paths = append(paths, listEditingCommands(child)...)
	}
	return paths
}

func hasSerialOrder(state, final modelState, commands []modelCommand) bool {
	for index, command := range commands {
		if next := state; command.apply(&next) && hasSerialOrder(next, final, slices.Concat(commands[:index], commands[index+1:])) {
			return true
		}
	}
	return len(commands) == 0 && state == final
}

// executeConcurrently runs each of commandLines at another of gateways, and returns the exit codes and the outputs.
func executeConcurrently(t *testing.T, gateways []*daemontest.Gateway, commandLines []string) (codes []int, outputs []string) {
	codes, outputs = make([]int, len(commandLines)), make([]string, len(commandLines))
	var group sync.WaitGroup
	for index, commandLine := range commandLines {
		group.Go(func() { codes[index], outputs[index] = executeAtGateway(t, gateways[index%len(gateways)], commandLine) })
	}
	group.Wait()
	return codes, outputs
}

func TestConcurrentCommandsGiveTheResultOfASerialOrder(t *testing.T) {
	const minRoundCount, maxRoundCount, commandCount = 12, 60, 5
	gateways, random := startMeshAtLevel3(t), rand.New(rand.NewPCG(1, 2))
	uncovered, acknowledgedCount, round := listEditingCommands(newRootCommand()), 0, 0
	isUncovered := func(command modelCommand) bool {
		return slices.ContainsFunc(uncovered, func(path string) bool { return strings.HasPrefix(command.line, path+" ") })
	}
	for ; round < minRoundCount || len(uncovered) > 0; round++ {
		if round == maxRoundCount {
			t.Fatalf("%q were never acknowledged in %d rounds, expected a model of every editing command", uncovered, round)
		}
		random.Shuffle(len(gateways), func(i, j int) { gateways[i], gateways[j] = gateways[j], gateways[i] })
		observer, lagging, hasSplit := gateways[commandCount], gateways[0], round%4 == 3
		if hasSplit {
			lagging.Stop()
		}
		base := prepareRound(t, observer)
		commands := listModelCommands(t, base)
		random.Shuffle(len(commands), func(i, j int) { commands[i], commands[j] = commands[j], commands[i] })
		if index := slices.IndexFunc(commands, isUncovered); index >= commandCount {
			commands[1], commands[index] = commands[index], commands[1]
		}
		var commandLines []string
		for _, command := range commands[:commandCount] {
			commandLines = append(commandLines, command.line)
		}
		if hasSplit {
			lagging.Start() // its command begins on an old version
		}
		codes, outputs := executeConcurrently(t, gateways, commandLines)
		var acknowledged []modelCommand
		for index := range codes {
			if codes[index] == exitUnknown {
				codes[index], outputs[index] = executeWithQuorum(t, observer, edittest.SelectNextAttempt("", outputs[index]))
			}
			if codes[index] == 0 {
				acknowledged = append(acknowledged, commands[index])
				uncovered = slices.DeleteFunc(uncovered, func(path string) bool { return strings.HasPrefix(commandLines[index], path+" ") })
			}
		}
		var final *config.Config
		daemontest.WaitUntil(t, "the automatic reverts have committed", func() bool {
			final = exportNewestConfig(t, observer)
			return !slices.ContainsFunc(final.UnconfirmedEdits(), func(edit *config.UnconfirmedEdit) bool { return edit.Timeout.Duration() < time.Hour })
		})
		if !hasSerialOrder(readModelState(base), readModelState(final), acknowledged) {
			t.Errorf("round %d: no serial order leads from %+v to %+v\ncommands: %q\nexit codes: %v\noutputs: %q",
				round, readModelState(base), readModelState(final), commandLines, codes, outputs)
		}
		acknowledgedCount += len(acknowledged)
	}
	if t.Logf("%d of %d commands were acknowledged", acknowledgedCount, round*commandCount); acknowledgedCount <= round {
		t.Errorf("expected more than one acknowledged command in each of %d rounds", round)
	}
}

func TestMinoritySideRefusesToReportNoChanges(t *testing.T) {
	gateways := startEditableMesh(t)
	majority, minority := gateways[:4], gateways[4:]
	policyFile := writeInputFile(t, "policies: [{name: a}, {name: b}]")
	expectOutputWithQuorum(t, majority[0], "policy apply -f "+policyFile, 0, "version 2")
	for _, gateway := range minority {
		exportNewestConfig(t, gateway)
		gateway.Stop()
	}
	expectOutputWithQuorum(t, majority[0], "policy delete a", 0, "version 3")
	expectOutputWithQuorum(t, majority[0], "site set site-6 uplinks.isp.capacity=1Mbit", 0, "version 4")
	for _, gateway := range majority {
		gateway.Stop()
	}
	for _, gateway := range minority {
		gateway.Start()
	}
	export := "export-genesis -o " + filepath.Join(t.TempDir(), "genesis")
	codes, outputs := executeConcurrently(t, minority, []string{
		"policy rollback 2", "policy apply -f " + policyFile, "policy apply --force -f " + policyFile, "policy move a --before b",
		"site import --update " + writeInputFile(t, "site,region,public_key,carrier,capacity\nsite-6,,,isp,100Mbit\n"),
		export, export + "-local --local",
	})
	if expected := []int{exitRefused, exitRefused, exitRefused, exitRefused, exitRefused, 1, 0}; !slices.Equal(codes, expected) {
		t.Errorf("exit codes are %v, expected %v; outputs: %q", codes, expected, outputs)
	}
}
