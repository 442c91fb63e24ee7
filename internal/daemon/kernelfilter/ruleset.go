package kernelfilter

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

// family describes the header of one IP version.
type family struct {
	name                                         string
	tableFamily                                  nftables.TableFamily
	addressType                                  nftables.SetDatatype
	addressSize, sourceOffset, destinationOffset int
	icmpProtocol, echoReplyType                  byte
	icmpErrorTypes                               []byte // of the messages that quote a packet after icmpHeaderSize bytes
	neighborDiscoveryTypes                       []byte
	connectionSource, connectionDestination      expr.CtKey
	echoRequestType                              byte
}

const icmpHeaderSize = 8

var families = [...]family{
	{
		"IPv4", nftables.TableFamilyIPv4, nftables.TypeIPAddr, 4, 12, 16, unix.IPPROTO_ICMP, 0, []byte{3, 5, 11, 12}, nil,
		expr.CtKeySRCIP, expr.CtKeyDSTIP, 8,
	},
	{
		"IPv6", nftables.TableFamilyIPv6, nftables.TypeIP6Addr, 16, 8, 24, unix.IPPROTO_ICMPV6, 129, []byte{1, 2, 3, 4}, []byte{135, 136},
		expr.CtKeySRCIP6, expr.CtKeyDSTIP6, 128,
	},
}

// The priorities of the base chains. Source NAT happens at 100, whatever the priority of its chain.
const (
	priorityFirst           = -500
	priorityBeforeSourceNAT = 99
	priorityLast            = math.MaxInt32
)

const (
	register = unix.NFT_REG_1
	// discardedCounter counts the forwarded packets that the table drops, other than those for Spec.DivertedPrefixes.
	discardedCounter = "discarded"
)

// clause is a match or a statement of a rule.
type clause = []expr.Any

var (
	acceptPacket  = clause{&expr.Verdict{Kind: expr.VerdictAccept}}
	discardPacket = clause{&expr.Verdict{Kind: expr.VerdictDrop}}
	// matchForeignSource is "fib saddr . oif type != local". Unlike Spec.UplinkAddresses, it follows a new lease while no gateway runs.
	matchForeignSource = clause{
		&expr.Fib{Register: register, FlagSADDR: true, FlagOIF: true, ResultADDRTYPE: true},
		&expr.Cmp{Op: expr.CmpOpNeq, Register: register, Data: binary.NativeEndian.AppendUint32(nil, unix.RTN_LOCAL)},
	}
)

func matchValue(load expr.Any, value []byte) clause {
	return clause{load, &expr.Cmp{Op: expr.CmpOpEq, Register: register, Data: value}}
}

func matchMeta(key expr.MetaKey, value ...byte) clause {
	return matchValue(&expr.Meta{Key: key, Register: register}, value)
}

func padInterfaceName(name string) []byte {
	padded := make([]byte, unix.IFNAMSIZ)
	copy(padded, name)
	return padded
}

func matchInterface(key expr.MetaKey, name string) clause {
	return matchMeta(key, padInterfaceName(name)...)
}

// The offsets of the ports in a UDP or TCP header.
const sourcePortOffset, destinationPortOffset = 0, 2

func matchPort(protocol byte, offset uint32, port uint16) clause {
	load := &expr.Payload{DestRegister: register, Base: expr.PayloadBaseTransportHeader, Offset: offset, Len: 2}
	return append(matchMeta(expr.MetaKeyL4PROTO, protocol), matchValue(load, binary.BigEndian.AppendUint16(nil, port))...)
}

func matchUDPSourcePort(port uint16) clause {
	return matchPort(unix.IPPROTO_UDP, sourcePortOffset, port)
}

func (f *family) includesPrefix(prefix netip.Prefix) bool {
	return prefix.Addr().BitLen() == 8*f.addressSize
}

func (f *family) matchVersion() clause { return matchMeta(expr.MetaKeyNFPROTO, byte(f.tableFamily)) }

// matchAddress returns nil, which no packet matches, if set is nil.
func (f *family) matchAddress(offset int, set *nftables.Set) clause {
	if set == nil {
		return nil
	}
	return append(f.matchVersion(), f.loadAddress(offset), &expr.Lookup{SourceRegister: register, SetName: set.Name, SetID: set.ID})
}

func (f *family) loadAddress(offset int) expr.Any {
	return &expr.Payload{DestRegister: register, Base: expr.PayloadBaseNetworkHeader, Offset: uint32(offset), Len: uint32(f.addressSize)}
}

func (f *family) matchICMPType(messageType byte) clause {
	load := &expr.Payload{DestRegister: register, Base: expr.PayloadBaseTransportHeader, Len: 1}
	return append(matchMeta(expr.MetaKeyL4PROTO, f.icmpProtocol), matchValue(load, []byte{messageType})...)
}

func countPacket(counterName string) clause {
	return clause{&expr.Objref{Type: int(nftables.ObjTypeCounter), Name: counterName}}
}

// rulesetBuilder queues the content of the table. The connection returns any error when it sends the batch.
type rulesetBuilder struct {
	conn  *nftables.Conn
	table *nftables.Table
	spec  Spec

	toDevice, fromDevice clause
	forward, egress      *nftables.Chain
	internetSets         map[*family]*nftables.Set // the addresses that may break out
	// These only count, and are nil in lockedTable.
	forwardSecond, forwardLast, preroutingFirst, preroutingLast, postroutingFirst, afterNAT *nftables.Chain
}

func addRuleset(conn *nftables.Conn, table *nftables.Table, spec Spec) {
	b := rulesetBuilder{
		conn: conn, table: table, spec: spec,
		toDevice: matchInterface(expr.MetaKeyOIFNAME, spec.DeviceName), fromDevice: matchInterface(expr.MetaKeyIIFNAME, spec.DeviceName),
	}
	b.egress = b.addChain("egress", nftables.ChainHookPostrouting, priorityBeforeSourceNAT)
	if b.hasCounters() {
		b.forward = b.addChain("forward_first", nftables.ChainHookForward, priorityFirst)
		b.forwardSecond = b.addChain("forward_second", nftables.ChainHookForward, priorityFirst+1) // follows the drops of this table
		b.forwardLast = b.addChain("forward_last", nftables.ChainHookForward, priorityLast)
		b.afterNAT = b.addChain("after_nat", nftables.ChainHookPostrouting, priorityLast)
		b.preroutingFirst = b.addChain("prerouting_first", nftables.ChainHookPrerouting, priorityFirst)
		b.preroutingLast = b.addChain("prerouting_last", nftables.ChainHookPrerouting, priorityLast)
		b.postroutingFirst = b.addChain("postrouting_first", nftables.ChainHookPostrouting, priorityFirst)
		b.addCounter(discardedCounter)
	} else {
		b.forward = b.addChain("forward", nftables.ChainHookForward, priorityFirst+1) // leaves the drops to the table that counts them
	}
	b.addSegmentRules()
	for f := range iterateFamilies {
		b.addFamily(f)
	}
}

func (b *rulesetBuilder) hasCounters() bool { return b.table == ownTable }

// destinations holds the matches of one family for each Class. A match is nil if the class has no address.
type destinations struct {
	local, exclusive, shared, defaultRoute clause
	localSet, sharedSet                    *nftables.Set
}

func (d destinations) listAll() []clause {
	return []clause{d.local, d.exclusive, d.shared, d.defaultRoute}
}

func (b *rulesetBuilder) addFamily(f *family) {
	classes := listBoundaries(b.spec.Classes, f.addressSize)
	addClassSet := func(name string, class Class) *nftables.Set {
		set := &nftables.Set{Name: name + "_" + f.name, KeyType: f.addressType}
		return b.addIntervals(set, selectBoundaries(classes, func(other Class) bool { return other == class }))
	}
	to := destinations{localSet: addClassSet("local", ClassLocal), sharedSet: addClassSet("shared", ClassShared)}
	to.local, to.shared = f.matchAddress(f.destinationOffset, to.localSet), f.matchAddress(f.destinationOffset, to.sharedSet)
	to.exclusive = f.matchAddress(f.destinationOffset, addClassSet("exclusive", ClassExclusive))
	to.defaultRoute = f.matchAddress(f.destinationOffset, addClassSet("default", ClassDefault))
	fromOwn := f.matchAddress(f.sourceOffset, b.addSet(f, "own", newMembers(b.spec.OwnPrefixes)))
	if fromOwn == nil && !slices.ContainsFunc(to.listAll(), func(match clause) bool { return match != nil }) {
		return
	}
	if b.hasCounters() {
		b.addCheckpoints(f)
	}
	// Only the first chain can tell forwarded packets, which have no exemption. Every packet then passes the second.
	forward, egress := b.addFamilyChain(f, b.forward), b.addFamilyChain(f, b.egress)
	b.addRule(forward, b.toDevice, b.addMeshEntryChain(f, fromOwn))
	b.addRule(egress, b.toDevice, acceptPacket)
	b.addRule(egress, matchInterface(expr.MetaKeyOIFNAME, "lo"), acceptPacket)
	b.addCleartextRules(f, forward, egress)
	discardForwarded := b.addDiscardChain(f)
	for _, toGuarded := range to.listAll() {
		b.addRule(forward, toGuarded, discardForwarded)
	}
	b.addRule(egress, to.exclusive, discardPacket)
	b.addErrorRules(f, egress, to, classes)
	b.addUplinkRules(f, egress, to, fromOwn)
}

// addMeshEntryChain returns the statement that keeps the packets from the uplinks out of the mesh.
// A site with a default route accepts those of the Internet.
func (b *rulesetBuilder) addMeshEntryChain(f *family, fromOwn clause) clause {
	chain := b.addRegularChain(f, "to_mesh")
	for _, name := range slices.Concat(b.spec.LANs, slices.Sorted(maps.Keys(b.spec.Exceptions))) {
		b.addRule(chain, matchInterface(expr.MetaKeyIIFNAME, name), acceptPacket)
	}
	if slices.ContainsFunc(b.spec.ExitPrefixes, f.includesPrefix) {
		b.addRule(chain, fromOwn, discardPacket)
	} else {
		b.addRule(chain, discardPacket)
	}
	return goToChain(chain)
}

// addCleartextRules accepts the packets that leave by a LAN or by a cleartext route.
func (b *rulesetBuilder) addCleartextRules(f *family, chains ...*nftables.Chain) {
	var matches []clause
	for _, name := range b.spec.LANs {
		matches = append(matches, matchInterface(expr.MetaKeyOIFNAME, name))
	}
	for index, name := range slices.Sorted(maps.Keys(b.spec.Exceptions)) {
		if set := b.addSet(f, fmt.Sprint("exceptions_", index), b.spec.listExceptionMembers(name)); set != nil {
			matches = append(matches, slices.Concat(matchInterface(expr.MetaKeyOIFNAME, name), f.matchAddress(f.destinationOffset, set)))
		}
	}
	for _, chain := range chains {
		for _, match := range matches {
			b.addRule(chain, match, acceptPacket)
		}
	}
}

// addUplinkRules judges the host's other packets that leave by an uplink.
func (b *rulesetBuilder) addUplinkRules(f *family, egress *nftables.Chain, to destinations, fromOwn clause) {
	for _, port := range b.spec.TunnelPorts {
		b.addRule(egress, matchUDPSourcePort(port), acceptPacket)
	}
	for _, messageType := range f.neighborDiscoveryTypes {
		b.addRule(egress, f.matchICMPType(messageType), acceptPacket)
	}
	// A packet from an address of the site is no underlay traffic, even for an uplink's subnet, unless an uplink has that address.
	siteMembers := newMembers(b.spec.OwnPrefixes)
	for _, address := range b.spec.UplinkAddresses {
		siteMembers[address] = false
	}
	fromSite := f.matchAddress(f.sourceOffset, b.addSet(f, "site", siteMembers))
	for _, toGuarded := range to.listAll() {
		b.addRule(egress, fromSite, toGuarded, matchForeignSource, discardPacket)
	}
	b.addRule(egress, f.matchAddress(f.destinationOffset, b.addSet(f, "uplink_neighbors", newMembers(b.spec.UplinkNeighbors))), acceptPacket)
	b.addSharedRules(f, egress, to, fromOwn, f.matchAddress(f.sourceOffset, b.addSet(f, "uplink_subnets", newMembers(b.spec.UplinkSubnets))))
}

// addDiscardChain returns the statement that drops a forwarded packet and increments discardedCounter.
func (b *rulesetBuilder) addDiscardChain(f *family) clause {
	if !b.hasCounters() {
		return discardPacket
	}
	chain := b.addRegularChain(f, "discard")
	b.addRule(chain, f.matchAddress(f.destinationOffset, b.addSet(f, "diverted", newMembers(b.spec.DivertedPrefixes))), discardPacket)
	b.addRule(chain, countPacket(discardedCounter), discardPacket)
	return goToChain(chain)
}

func (b *rulesetBuilder) addCheckpoints(f *family) {
	b.addCheckpoint(f, checkpointToMesh, b.forwardSecond, b.forwardLast, b.toDevice)
	b.addCheckpoint(f, checkpointFromMesh, b.forwardSecond, b.forwardLast, b.fromDevice)
	b.addCheckpoint(f, checkpointPrerouting, b.preroutingFirst, b.preroutingLast, b.fromDevice)
	b.addCheckpoint(f, checkpointPostrouting, b.postroutingFirst, b.afterNAT, b.toDevice)
	lanMembers := newMembers(b.spec.OwnPrefixes)
	for _, address := range b.spec.HostAddresses {
		lanMembers[address] = false
	}
	b.addCheckpoint(f, checkpointSourceNAT, b.egress, b.afterNAT, b.toDevice, f.matchAddress(f.sourceOffset, b.addSet(f, "lan", lanMembers)))
}

// addCheckpoint counts the packets with matches in two chains, between which other tables can drop or change them.
func (b *rulesetBuilder) addCheckpoint(f *family, point checkpoint, before, after *nftables.Chain, matches ...clause) {
	offeredName, passedName := point.getCounterNames(f)
	b.addRule(before, slices.Concat(matches, []clause{f.matchVersion(), b.addCounter(offeredName)})...)
	b.addRule(after, slices.Concat(matches, []clause{f.matchVersion(), b.addCounter(passedName)})...)
}

// addCounter returns the statement that increments the new counter.
func (b *rulesetBuilder) addCounter(name string) clause {
	b.conn.AddObj(&nftables.CounterObj{Table: b.table, Name: name})
	return countPacket(name)
}

func (b *rulesetBuilder) addChain(name string, hook *nftables.ChainHook, priority nftables.ChainPriority) *nftables.Chain {
	return b.conn.AddChain(&nftables.Chain{Table: b.table, Name: name, Type: nftables.ChainTypeFilter, Hooknum: hook, Priority: &priority})
}

// addFamilyChain returns a chain in which the packets of family f continue.
func (b *rulesetBuilder) addFamilyChain(f *family, base *nftables.Chain) *nftables.Chain {
	chain := b.addRegularChain(f, base.Name)
	b.addRule(base, f.matchVersion(), goToChain(chain))
	return chain
}

func (b *rulesetBuilder) addRegularChain(f *family, name string) *nftables.Chain {
	return b.addNamedChain(name + "_" + f.name)
}

func goToChain(chain *nftables.Chain) clause {
	return clause{&expr.Verdict{Kind: expr.VerdictGoto, Chain: chain.Name}}
}

// addRule omits a rule that has a nil clause.
func (b *rulesetBuilder) addRule(chain *nftables.Chain, clauses ...clause) {
	if !slices.ContainsFunc(clauses, func(c clause) bool { return c == nil }) {
		b.conn.AddRule(&nftables.Rule{Table: b.table, Chain: chain, Exprs: slices.Concat(clauses...)})
	}
}

func newMembers(prefixes []netip.Prefix) map[netip.Prefix]bool {
	members := make(map[netip.Prefix]bool, len(prefixes))
	for _, prefix := range prefixes {
		members[prefix] = true
	}
	return members
}

// addSet returns the set of the addresses of family f whose longest match in members is true, or nil if there is none.
func (b *rulesetBuilder) addSet(f *family, name string, members map[netip.Prefix]bool) *nftables.Set {
	return b.addIntervals(&nftables.Set{Name: name + "_" + f.name, KeyType: f.addressType}, listBoundaries(members, f.addressSize))
}

// addIntervals is addSet for a set whose name, type and ranges are given.
func (b *rulesetBuilder) addIntervals(set *nftables.Set, boundaries []boundary[bool]) *nftables.Set {
	var elements []nftables.SetElement
	for _, entry := range boundaries {
		elements = append(elements, nftables.SetElement{Key: entry.address.AsSlice(), IntervalEnd: !entry.value})
	}
	if len(elements) == 0 {
		return nil
	}
	set.Table, set.Interval = b.table, true
	_ = b.conn.AddSet(set, elements)
	return set
}
