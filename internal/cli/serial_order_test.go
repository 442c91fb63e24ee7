package cli

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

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
}

func readModelState(version *config.Config) modelState {
	state := modelState{
		priority: version.Policies.ByName("a").Priority, capacityMbit: int(version.Site(6).Uplinks[1].Capacity / units.Mbit),
		failoverSeconds: int(version.Service(1).FailoverDelay.Seconds()),
		carrierCount:    len(version.Carriers()), operatorCount: len(version.Operators()),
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
		}),
		newUnconditionalCommand("site import --update "+siteFile, func(state *modelState) { state.capacityMbit = 1000 + unique }),
		newUnconditionalCommand(fmt.Sprintf("site set site-6 uplinks.isp.capacity=%dMbit", unique),
			func(state *modelState) { state.capacityMbit = unique }),
		newUnconditionalCommand(fmt.Sprintf("service set service-1 failover_delay=%ds", unique),
			func(state *modelState) { state.failoverSeconds = unique }),
		newUnconditionalCommand(fmt.Sprintf("carrier add c%d network=internet transport=broadband", unique),
			func(state *modelState) { state.carrierCount++ }),
		newUnconditionalCommand(fmt.Sprintf("operator add o%d public_key=%v", unique, configtest.SiteKey(mesh.SiteID(100+unique)).Public()),
			func(state *modelState) { state.operatorCount++ }),
	}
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
	const roundCount, commandCount = 12, 5
	gateways, random := startEditableMesh(t), rand.New(rand.NewPCG(1, 2))
	resetFile := writeInputFile(t, "policies: [{name: a, priority: 1}, {name: b}, {name: c}, {name: d}]")
	acknowledgedCount := 0
	for round := range roundCount {
		random.Shuffle(len(gateways), func(i, j int) { gateways[i], gateways[j] = gateways[j], gateways[i] })
		observer, lagging, hasSplit := gateways[commandCount], gateways[0], round%4 == 3
		if hasSplit {
			lagging.Stop()
		}
		expectOutputWithQuorum(t, observer, "policy apply --force --prune -f "+resetFile, 0, "version")
		expectOutputWithQuorum(t, observer, "policy set a priority=2", 0, "version")
		base := exportNewestConfig(t, observer)
		commands := listModelCommands(t, base)
		random.Shuffle(len(commands), func(i, j int) { commands[i], commands[j] = commands[j], commands[i] })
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
			}
		}
		var final *config.Config
		daemontest.WaitUntil(t, "the automatic reverts have committed", func() bool {
			final = exportNewestConfig(t, observer)
			return len(final.UnconfirmedEdits()) == 0
		})
		if !hasSerialOrder(readModelState(base), readModelState(final), acknowledged) {
			t.Errorf("round %d: no serial order leads from %+v to %+v\ncommands: %q\nexit codes: %v\noutputs: %q",
				round, readModelState(base), readModelState(final), commandLines, codes, outputs)
		}
		acknowledgedCount += len(acknowledged)
	}
	if t.Logf("%d of %d commands were acknowledged", acknowledgedCount, roundCount*commandCount); acknowledgedCount <= roundCount {
		t.Errorf("expected more than one acknowledged command in each of %d rounds", roundCount)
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
