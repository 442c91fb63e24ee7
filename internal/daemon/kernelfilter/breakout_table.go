package kernelfilter

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/breakout"
)

// selectionTable ends with the process, so no connection starts by the decision of one that has crashed.
var selectionTable = &nftables.Table{Family: nftables.TableFamilyINet, Name: lockedTable.Name + "_breakout", Flags: nftables.TableFlagOwner}

// maxProbeGap is the time without a probe after which the process counts as paused, and its selection as void (P3).
const maxProbeGap = 1500 * time.Millisecond

// BreakoutRules determines which candidates break out, and where.
type BreakoutRules struct {
	SegmentNames map[mesh.SegmentID]string // of BreakoutSpec.Segments
	Policies     []*policy.Policy          // see policy.Set.ListBreakoutRules
	Selection    breakout.Selection
	// ProbeID is the identifier of the process's echo requests.
	ProbeID uint16
}

// BreakoutTable is the table that holds BreakoutRules, in the calling thread's network namespace. It is not safe for concurrent use.
type BreakoutTable struct{ conn *nftables.Conn }

// Install atomically replaces the table. It needs Linux 5.12.
func (t *BreakoutTable) Install(rules BreakoutRules) (err error) {
	if t.conn == nil {
		t.conn, err = nftables.New(nftables.AsLasting())
	}
	if err == nil {
		queueDeletion(t.conn, selectionTable)
		b := rulesetBuilder{conn: t.conn, table: t.conn.AddTable(selectionTable)}
		b.addSelection(rules)
		b.addResets(rules.Selection)
		err = t.conn.Flush()
	}
	if err != nil {
		return fmt.Errorf("install the nftables table inet %s: %w", selectionTable.Name, err)
	}
	return nil
}

// Remove deletes the table, if it exists.
func (t *BreakoutTable) Remove() {
	if t.conn != nil {
		_ = t.conn.CloseLasting()
	}
	t.conn = nil
}

// addProbeWatch returns a match for the packets of a family in which the process has recently sent a probe.
func (b *rulesetBuilder) addProbeWatch(probeID uint16) clause {
	const icmpIDOffset = 4
	set := &nftables.Set{Table: b.table, Name: "probing", KeyType: nftables.TypeNFProto, Dynamic: true, HasTimeout: true, Timeout: maxProbeGap}
	_ = b.conn.AddSet(set, []nftables.SetElement{{Key: []byte{unix.NFPROTO_IPV4}}, {Key: []byte{unix.NFPROTO_IPV6}}})
	output, loadFamily := b.addChain("probes", nftables.ChainHookOutput, priorityFirst), &expr.Meta{Key: expr.MetaKeyNFPROTO, Register: register}
	loadID := &expr.Payload{DestRegister: register, Base: expr.PayloadBaseTransportHeader, Offset: icmpIDOffset, Len: 2}
	for f := range iterateFamilies {
		b.addRule(output, f.matchICMPType(f.echoRequestType), matchValue(loadID, binary.BigEndian.AppendUint16(nil, probeID)),
			clause{loadFamily, &expr.Dynset{SrcRegKey: register, SetName: set.Name, SetID: set.ID, Operation: unix.NFT_DYNSET_OP_UPDATE}})
	}
	return clause{loadFamily, &expr.Lookup{SourceRegister: register, SetName: set.Name, SetID: set.ID}}
}

// addSelection classifies as policy.Set.Classify does: the rules without DSCP decide a denial, and then all rules the policy.
func (b *rulesetBuilder) addSelection(rules BreakoutRules) {
	isProbing, compiled := b.addProbeWatch(rules.ProbeID), b.compilePolicies(rules.Policies)
	verdicts := make(map[*policy.Policy]clause)
	for _, entry := range rules.Policies {
		if verdicts[entry] = acceptPacket; entry.BreaksOut() {
			chain := b.addNamedChain(fmt.Sprint("policy_", entry.ID))
			for family := range breakout.FamilyCount {
				if uplink, isSelected := rules.Selection.Uplinks[breakout.Choice{Policy: entry.ID, Family: family}]; isSelected {
					b.addRule(chain, families[family].matchVersion(), isProbing, setConnectionMark(connectionCodeMask, getUplinkCode(uplink)), acceptPacket)
				}
			}
			if !entry.AllowRelay {
				b.addRule(chain, discardPacket)
			}
			verdicts[entry] = goToChain(chain)
		}
	}
	prerouting := b.addChain("select", nftables.ChainHookPrerouting, priorityAfterDNAT+1)
	for _, id := range slices.Sorted(maps.Keys(rules.SegmentNames)) {
		chain, denials := b.addNamedChain(fmt.Sprint("segment_", id)), b.addNamedChain(fmt.Sprint("denials_segment_", id))
		b.addRule(prerouting, matchFirstPacket, matchConnectionBits(expr.CtKeyMARK, SegmentMarkMask|connectionCodeMask, GetSegmentMark(id)|candidateCode),
			goToChain(chain))
		b.addRule(chain, jumpToChain(denials))
		for _, rule := range compiled {
			switch {
			case !rule.policy.AppliesInSegment(rules.SegmentNames[id]):
				continue
			case rule.policy.Denies:
				b.addRule(denials, rule.match, discardPacket)
			case !rule.hasDSCP:
				b.addRule(denials, rule.match, returnFromChain)
			}
			b.addRule(chain, rule.match, verdicts[rule.policy])
		}
	}
}

// addResets ends each TCP connection on a failed uplink at its client's next packet.
func (b *rulesetBuilder) addResets(selection breakout.Selection) {
	forward := b.addChain("reset", nftables.ChainHookForward, priorityFirst+2)
	for link := range breakout.IterateLinks {
		if selection.States[link.Uplink][link.Family] == breakout.LinkFailed {
			b.addRule(forward, families[link.Family].matchVersion(), matchConnectionUplink(link.Uplink), matchDirection(expr.CtDirOriginal), resetTCP)
		}
	}
}
