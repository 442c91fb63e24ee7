package kernelfilter

import (
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
)

// While only blocked traffic arrives, a selective firewall has the counters of one that drops everything. Only its rules tell them apart.

// firewallKind is what a firewall's rules do to the packets of a checkpoint.
type firewallKind uint8

const (
	firewallAcceptsByDefault firewallKind = iota // or its rules are unknown
	firewallDropsByDefault
	firewallDropsEverything
)

// legacyTableNames lists, by hook, the tables in which iptables-legacy commonly drops packets.
var legacyTableNames = map[nftables.ChainHook][]string{
	*nftables.ChainHookForward: {"filter", "mangle"}, *nftables.ChainHookPrerouting: {"raw", "mangle"}, *nftables.ChainHookPostrouting: {"mangle"},
}

// classifyLegacyFirewall leaves empty tables in a kernel that had none, so it is only for drops that no chain of nftables explains.
// lanNames lists the interfaces that forwarded packets can have on their other side. If it is empty, they can have any.
func classifyLegacyFirewall(f *family, point filterPoint, deviceName string, lanNames ...string) (kind firewallKind) {
	if len(lanNames) == 0 || *point.hook != *nftables.ChainHookForward {
		lanNames = []string{anyInterface}
	}
	for _, name := range legacyTableNames[*point.hook] {
		info, rules, err := readLegacyTable(f, name)
		if err != nil {
			continue
		}
		canAccept := func(lanName string, includesConditional bool) bool {
			walk := legacyWalk{rules, point.deviceSide, deviceName, lanName, includesConditional, make(map[int]outcomeSet)}
			outcomes := walk.evaluateChain(int(info.ChainOffsets[*point.hook]))
			if outcomes&outcomeReturn != 0 {
				outcomes |= walk.evaluateChain(int(info.PolicyOffsets[*point.hook]))
			}
			return outcomes&outcomeAccept != 0
		}
		if !slices.ContainsFunc(lanNames, func(lanName string) bool { return canAccept(lanName, true) }) {
			return firewallDropsEverything
		} else if !canAccept(anyInterface, false) {
			kind = firewallDropsByDefault
		}
	}
	return kind
}

// outcomeSet holds the ways, other than a drop, in which packets can leave a chain.
type outcomeSet uint8

const (
	outcomeAccept outcomeSet = 1 << iota
	outcomeReturn
)

// anyInterface stands for an unknown name, so that a rule that names an interface is conditional.
const anyInterface = ""

// legacyWalk follows the packets that have the device on one side: all of them, or those that meet no further condition.
type legacyWalk struct {
	rules               map[int]legacyRule
	deviceSide          int
	deviceName          string
	lanName             string // of the interface on the other side, or anyInterface
	includesConditional bool
	outcomesByOffset    map[int]outcomeSet
}

func (w legacyWalk) evaluateChain(startOffset int) (outcomes outcomeSet) {
	if known, exists := w.outcomesByOffset[startOffset]; exists {
		return known
	}
	w.outcomesByOffset[startOffset] = outcomeAccept // ends a loop, which the kernel refuses too
	defer func() { w.outcomesByOffset[startOffset] = outcomes }()
	for offset := startOffset; ; offset += w.rules[offset].size {
		rule, exists := w.rules[offset]
		if !exists { // The table has changed between two reads.
			return outcomes | outcomeAccept
		}
		lanMatch := rule.interfaces[1-w.deviceSide]
		isConditional := rule.hasOtherCondition || w.lanName == anyInterface && lanMatch != interfaceMatch{}
		matchesInterfaces := rule.interfaces[w.deviceSide].matchesName(w.deviceName) && (w.lanName == anyInterface || lanMatch.matchesName(w.lanName))
		if !matchesInterfaces || isConditional && !w.includesConditional {
			continue
		}
		added, mayContinue := w.evaluateTarget(rule, offset)
		if outcomes |= added; !mayContinue && !isConditional {
			return outcomes
		}
	}
}

// evaluateTarget takes the rule at offset. mayContinue is set if a packet that it matches can reach the next rule.
func (w legacyWalk) evaluateTarget(rule legacyRule, offset int) (outcomes outcomeSet, mayContinue bool) {
	switch {
	case rule.targetName == "REJECT" || rule.verdict == legacyDrop:
		return 0, false
	case rule.targetName == "NFQUEUE":
		return outcomeAccept, false
	case rule.targetName != "" || int(rule.verdict) == offset+rule.size: // such as LOG, or no target
		return 0, true
	case rule.verdict == legacyReturn:
		return outcomeReturn, false
	case rule.verdict < 0:
		return outcomeAccept, false
	case rule.isGoto:
		return w.evaluateChain(int(rule.verdict)), false
	}
	outcomes = w.evaluateChain(int(rule.verdict))
	return outcomes &^ outcomeReturn, outcomes&outcomeReturn != 0
}

func dropsByDefault(chain *nftables.Chain) bool {
	return chain.Policy != nil && *chain.Policy == nftables.ChainPolicyDrop
}

func isEmptyChain(conn *nftables.Conn, chain *nftables.Chain) bool {
	rules, err := conn.GetRules(chain.Table, chain)
	return err == nil && len(rules) == 0
}

// blocksOnlyPorts reports whether each of chains accepts by default, and has only rules that depend on the transport header.
func blocksOnlyPorts(conn *nftables.Conn, chains []*nftables.Chain) bool {
	readsTransportHeader := func(expression expr.Any) bool {
		payload, ok := expression.(*expr.Payload)
		return ok && payload.Base == expr.PayloadBaseTransportHeader
	}
	for _, chain := range chains {
		rules, err := conn.GetRules(chain.Table, chain)
		if err != nil || dropsByDefault(chain) ||
			slices.ContainsFunc(rules, func(rule *nftables.Rule) bool { return !slices.ContainsFunc(rule.Exprs, readsTransportHeader) }) {
			return false
		}
	}
	return true
}
