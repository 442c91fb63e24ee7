package kernelfilter

import (
	"github.com/google/nftables"
	"github.com/google/nftables/expr"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/breakout"
)

// This table passes each candidate to the process, which answers with the mark of an uplink or without one, and then each
// packet of a connection that breaks out, which the process delays by its priority. Without the process, no connection
// starts to break out, and the established ones pass unscheduled.

// GetBreakoutQueue returns the number of the queue for the packets that leave or arrive by uplink.
func GetBreakoutQueue(uplink mesh.UplinkIndex) uint16 { return firstUplinkQueue + uint16(uplink) }

// SetUplinkMark returns the packet mark with which a candidate breaks out by uplink.
func SetUplinkMark(mark uint32, uplink mesh.UplinkIndex) uint32 {
	return mark&^SegmentMarkMask | GetSegmentMark(GetUplinkMarkID(uplink))
}

// BreakoutTable is that table, in the calling thread's network namespace. It is not safe for concurrent use.
type BreakoutTable struct {
	processTable
	isInstalled bool
}

var breakoutTable = newProcessTable("breakout")

// Install creates the table at the first call. It then replaces only the rules for selection, because
// the kernel discards all queued packets whenever a chain leaves its hook. It needs Linux 5.12.
func (t *BreakoutTable) Install(selection breakout.Selection) error {
	err := t.update(breakoutTable, func(b *rulesetBuilder) {
		if !t.isInstalled {
			b.conn.AddTable(b.table)
			b.addBreakoutQueues()
		}
		b.replaceResets(selection)
	})
	t.isInstalled = t.isInstalled || err == nil
	return err
}

// Remove deletes the table, if it exists.
func (t *BreakoutTable) Remove() {
	t.processTable.Remove()
	t.isInstalled = false
}

func (b *rulesetBuilder) addBreakoutQueues() {
	b.addRule(b.addChain("select", nftables.ChainHookPrerouting, priorityAfterDNAT+1), matchFirstPacket, matchCandidate, queuePacket(CandidateQueue))
	selected, recording := b.addChain("selected", nftables.ChainHookPrerouting, priorityAfterDNAT+2), b.addNamedChain("record_uplink")
	b.addRule(selected, matchFirstPacket, matchCandidate, goToChain(recording))
	b.addRule(recording, setConnectionMark(connectionCodeMask, ordinaryCode))
	// The last chain holds a packet only once every firewall has passed it.
	forward, scheduling := b.addChain("schedule", nftables.ChainHookForward, priorityLast), b.addNamedChain("queue_by_uplink")
	b.addRule(forward, matchAnyUplink, goToChain(scheduling))
	for index := range mesh.UplinkIndex(mesh.MaxUplinks) {
		b.addRule(recording, matchSegmentMark(GetUplinkMarkID(index)), setConnectionMark(connectionCodeMask, getUplinkCode(index)))
		b.addRule(scheduling, matchConnectionUplink(index), queuePacket(GetBreakoutQueue(index)))
	}
}

// replaceResets ends each TCP connection on a failed uplink at its client's next packet.
func (b *rulesetBuilder) replaceResets(selection breakout.Selection) {
	forward := b.addChain("reset", nftables.ChainHookForward, priorityFirst+2)
	b.conn.FlushChain(forward)
	for link := range breakout.IterateLinks {
		if selection.States[link.Uplink][link.Family] == breakout.LinkFailed {
			b.addRule(forward, families[link.Family].matchVersion(), matchConnectionUplink(link.Uplink), matchDirection(expr.CtDirOriginal), resetTCP)
		}
	}
}
