package kernelfilter

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/google/nftables"
)

const (
	// minLostCount exceeds the packets that are between two counters while those are read.
	minLostCount = 3
	// lossMemory is how long a loss is reported. Without an end, a gateway that lost its traffic by not being ready would stay so.
	lossMemory = 30 * time.Second
)

// checkpoint is a part of the packet path that other tables control. It has a counter on either side.
type checkpoint string

const (
	checkpointToMesh      checkpoint = "to_mesh"   // the forward hook
	checkpointFromMesh    checkpoint = "from_mesh" // the forward hook
	checkpointSourceNAT   checkpoint = "own_source"
	checkpointPrerouting  checkpoint = "prerouting"  // of the packets from the device
	checkpointPostrouting checkpoint = "postrouting" // of those to it
)

// filterPoints lists the checkpoints at which a firewall can drop packets, with their hooks.
var filterPoints = []struct {
	checkpoint
	hook *nftables.ChainHook
}{
	{checkpointToMesh, nftables.ChainHookForward}, {checkpointFromMesh, nftables.ChainHookForward},
	{checkpointPrerouting, nftables.ChainHookPrerouting}, {checkpointPostrouting, nftables.ChainHookPostrouting},
}

func (c checkpoint) getCounterNames(f *family) (offered, passed string) {
	name := string(c) + "_" + f.name
	return name + "_offered", name + "_passed"
}

// lossDetector finds the time since which no packet has passed.
type lossDetector struct {
	offeredCount, passedCount uint64
	lostCount                 uint64 // since a packet last passed
	lossTime                  time.Time
	firstLossTime             time.Time // since a packet last passed, and since the last pause of lossMemory
	passTime                  time.Time
}

// update takes the counters' values at time now, and reports whether packets were lost recently and none has passed since.
func (d *lossDetector) update(now time.Time, offeredCount, passedCount uint64) bool {
	if passedCount != d.passedCount {
		d.lostCount, d.passTime = 0, now
	} else if offeredCount > d.offeredCount {
		if d.lostCount == 0 || now.Sub(d.lossTime) >= lossMemory {
			d.firstLossTime = now
		}
		d.lostCount, d.lossTime = d.lostCount+offeredCount-d.offeredCount, now
	}
	d.offeredCount, d.passedCount = offeredCount, passedCount
	return d.lostCount >= minLostCount && now.Sub(d.lossTime) < lossMemory
}

// monitor holds the detectors of one installation of the table, by the name of their first counter.
type monitor map[string]lossDetector

// hasLastingLoss reports whether the losses at the counter called name have lasted for lossMemory, in which its hook has passed nothing.
// That shows a change of iptables-legacy, which does not reset the counters.
func (m monitor) hasLastingLoss(now time.Time, name string, hook *nftables.ChainHook) bool {
	for _, point := range filterPoints {
		for index := range families {
			if other, _ := point.getCounterNames(&families[index]); *point.hook == *hook && now.Sub(m[other].passTime) < lossMemory {
				return false
			}
		}
	}
	return m[name].lossTime.Sub(m[name].firstLossTime) >= lossMemory
}

// Status is what the table's counters show.
type Status struct {
	// IsDiscarding is set if the table has recently dropped forwarded packets that a routing rule sent to a forbidden interface.
	IsDiscarding bool
	// FirewallErr describes how other tables keep the mesh's packets from passing, or is nil.
	FirewallErr error
}

// ReadStatus returns the status at time now. It is empty if the table cannot be read, which Install reports or repairs.
// A firewall is judged only for a family in which the host forwards to a prefix of its own site.
func (t *Table) ReadStatus(now time.Time, forwardsIPv4, forwardsIPv6 bool) (status Status) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	conn := new(nftables.Conn)
	objects, err := conn.GetObjects(ownTable)
	if err != nil || t.monitor == nil {
		return status
	}
	counts := make(map[string]uint64)
	for _, object := range objects {
		if counter, ok := object.(*nftables.CounterObj); ok {
			counts[counter.Name] = counter.Packets
		}
	}
	isLosing := func(offeredName, passedName string) bool {
		detector := t.monitor[offeredName]
		defer func() { t.monitor[offeredName] = detector }()
		return detector.update(now, counts[offeredName], counts[passedName])
	}
	status.IsDiscarding = isLosing(discardedCounter, "")
	chains, _ := conn.ListChains() // only names the suspects
	for index, isForwarded := range [len(families)]bool{forwardsIPv4, forwardsIPv6} {
		if !isForwarded {
			continue
		}
		f := &families[index]
		status.FirewallErr = cmp.Or(status.FirewallErr, t.checkEmptyChains(conn, f, chains))
		if isLosing(checkpointSourceNAT.getCounterNames(f)) {
			status.FirewallErr = cmp.Or(status.FirewallErr, fmt.Errorf(
				"the host translates the source of, or drops, the site's %s packets to the mesh; exempt the output interface %s in %s",
				f.name, t.spec.DeviceName, formatChains(listForeignChains(chains, f, nftables.ChainHookPostrouting))))
		}
		for _, point := range filterPoints {
			// A firewall that has passed any packet since it was last changed is selective, which is the operator's choice.
			offeredName, passedName := point.getCounterNames(f)
			suspects := listForeignChains(chains, f, point.hook)
			if isLosing(offeredName, passedName) && (counts[passedName] == 0 || suspects == nil && t.monitor.hasLastingLoss(now, offeredName, point.hook)) {
				status.FirewallErr = cmp.Or(status.FirewallErr, t.newForwardError(f, suspects...))
			}
		}
	}
	return status
}

// checkEmptyChains finds the one firewall that is known to drop everything before any packet has arrived.
func (t *Table) checkEmptyChains(conn *nftables.Conn, f *family, chains []*nftables.Chain) error {
	for _, chain := range listForeignChains(chains, f, nftables.ChainHookForward) {
		if chain.Policy == nil || *chain.Policy != nftables.ChainPolicyDrop {
			continue
		}
		if rules, err := conn.GetRules(chain.Table, chain); err == nil && len(rules) == 0 {
			return t.newForwardError(f, chain)
		}
	}
	return nil
}

func (t *Table) newForwardError(f *family, suspects ...*nftables.Chain) error {
	return fmt.Errorf("the host's firewall drops every forwarded %s packet to or from the mesh; accept the interface %s in %s",
		f.name, t.spec.DeviceName, formatChains(suspects))
}

func listForeignChains(chains []*nftables.Chain, f *family, hook *nftables.ChainHook) (selected []*nftables.Chain) {
	for _, chain := range chains {
		isOfFamily := chain.Table.Family == f.tableFamily || chain.Table.Family == nftables.TableFamilyINet
		if isOfFamily && chain.Table.Name != ownTable.Name && chain.Hooknum != nil && *chain.Hooknum == *hook {
			selected = append(selected, chain)
		}
	}
	return selected
}

func formatChains(chains []*nftables.Chain) string {
	if len(chains) == 0 {
		return "the rules of iptables-legacy"
	}
	names := make([]string, len(chains))
	for index, chain := range chains {
		names[index] = fmt.Sprintf("chain %q of table %q", chain.Name, chain.Table.Name)
	}
	return strings.Join(names, " or ")
}
