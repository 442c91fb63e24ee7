package kernelfilter

import (
	"cmp"
	"fmt"
	"slices"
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

// filterPoint is a checkpoint at which a firewall can drop packets.
type filterPoint struct {
	checkpoint
	hook       *nftables.ChainHook
	deviceSide int // inputSide or outputSide
}

const inputSide, outputSide = 0, 1

var filterPoints = []filterPoint{
	{checkpointToMesh, nftables.ChainHookForward, outputSide}, {checkpointFromMesh, nftables.ChainHookForward, inputSide},
	{checkpointPrerouting, nftables.ChainHookPrerouting, inputSide}, {checkpointPostrouting, nftables.ChainHookPostrouting, outputSide},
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
}

// update takes the counters' values at time now, and reports whether packets were lost recently and none has passed since.
func (d *lossDetector) update(now time.Time, offeredCount, passedCount uint64) bool {
	if passedCount != d.passedCount {
		d.lostCount = 0
	} else if offeredCount > d.offeredCount {
		d.lostCount, d.lossTime = d.lostCount+offeredCount-d.offeredCount, now
	}
	d.offeredCount, d.passedCount = offeredCount, passedCount
	return d.lostCount >= minLostCount && now.Sub(d.lossTime) < lossMemory
}

// monitor remembers the counters of the table, by the name of the first counter of each pair.
type monitor struct {
	detectors map[string]lossDetector // nil before the first installation
	firewalls map[string]firewallRecord
}

// firewallRecord describes the chains of other tables at one filterPoint.
type firewallRecord struct {
	content digest
	// hasPassed is set once a packet has passed since content last changed, which is when the counter exceeds initialCount.
	hasPassed    bool
	initialCount uint64
}

// followFirewalls forgets the packets that have passed a firewall whose rules have changed since. It must follow each change of any table.
func (m *monitor) followFirewalls(conn *nftables.Conn) {
	if m.firewalls == nil {
		m.firewalls = make(map[string]firewallRecord)
	}
	counts, _ := readCounts(conn) // The table may not exist.
	chains, _ := conn.ListChains()
	for index := range families {
		for _, point := range filterPoints {
			offeredName, passedName := point.getCounterNames(&families[index])
			record, content := m.firewalls[offeredName], digestChains(conn, listForeignChains(chains, &families[index], point.hook))
			if record.hasPassed = record.hasPassed || counts[passedName] > record.initialCount; record.content != content {
				record = firewallRecord{content: content, initialCount: counts[passedName]}
				if m.detectors != nil {
					m.detectors[offeredName] = lossDetector{offeredCount: counts[offeredName], passedCount: counts[passedName]}
				}
			}
			m.firewalls[offeredName] = record
		}
	}
}

// resetCounts follows a replacement of the table.
func (m *monitor) resetCounts() {
	m.detectors = make(map[string]lossDetector)
	for name, record := range m.firewalls {
		m.firewalls[name] = firewallRecord{content: record.content, hasPassed: record.hasPassed}
	}
}

func readCounts(conn *nftables.Conn) (map[string]uint64, error) {
	objects, err := conn.GetObjects(ownTable)
	counts := make(map[string]uint64)
	for _, object := range objects {
		if counter, ok := object.(*nftables.CounterObj); ok {
			counts[counter.Name] = counter.Packets
		}
	}
	return counts, err
}

// Status is what the table's counters show.
type Status struct {
	// IsDiscarding is set if the table has recently dropped forwarded packets that a routing rule sent to a forbidden interface.
	IsDiscarding bool
	// FirewallErr describes how other tables keep the mesh's packets from passing, or is nil.
	FirewallErr error
}

// ReadStatus returns the status at time now. It is empty if the table cannot be read, which Install reports or repairs.
// ipv4LANs and ipv6LANs name the interfaces by which the host forwards to and from its own site. A family without any is not judged.
func (t *Table) ReadStatus(now time.Time, ipv4LANs, ipv6LANs []string) (status Status) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	conn := new(nftables.Conn)
	counts, err := readCounts(conn)
	if err != nil || t.monitor.detectors == nil {
		return status
	}
	isLosing := func(offeredName, passedName string) bool {
		detector := t.monitor.detectors[offeredName]
		defer func() { t.monitor.detectors[offeredName] = detector }()
		return detector.update(now, counts[offeredName], counts[passedName])
	}
	status.IsDiscarding = isLosing(discardedCounter, "")
	chains, _ := conn.ListChains() // only names the suspects
	for index, lanNames := range [len(families)][]string{ipv4LANs, ipv6LANs} {
		if len(lanNames) == 0 {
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
			offeredName, passedName := point.getCounterNames(f)
			if !isLosing(offeredName, passedName) {
				continue
			}
			suspects := slices.DeleteFunc(listForeignChains(chains, f, point.hook), func(chain *nftables.Chain) bool {
				return !dropsByDefault(chain) && isEmptyChain(conn, chain)
			})
			record := t.monitor.firewalls[offeredName]
			if t.seemsToDropEverything(conn, f, point, lanNames, suspects, record.hasPassed || counts[passedName] > record.initialCount) {
				status.FirewallErr = cmp.Or(status.FirewallErr, t.newForwardError(f, suspects...))
			}
		}
	}
	return status
}

// seemsToDropEverything judges a firewall that is dropping packets at point. One that has passed any since it was last changed is
// selective, which is the operator's choice. A change of iptables-legacy is not announced, so its rules decide that.
func (t *Table) seemsToDropEverything(
	conn *nftables.Conn, f *family, point filterPoint, lanNames []string, suspects []*nftables.Chain, hasPassed bool,
) bool {
	if len(suspects) > 0 {
		return !hasPassed && !blocksOnlyPorts(conn, suspects)
	}
	if len(t.spec.ExitPrefixes) > 0 {
		lanNames = nil // The Internet's packets can use any interface.
	}
	kind := classifyLegacyFirewall(f, point, t.spec.DeviceName, lanNames...)
	return kind == firewallDropsEverything || kind == firewallDropsByDefault && !hasPassed
}

// checkEmptyChains finds the one firewall that is known to drop everything before any packet has arrived.
func (t *Table) checkEmptyChains(conn *nftables.Conn, f *family, chains []*nftables.Chain) error {
	for _, chain := range listForeignChains(chains, f, nftables.ChainHookForward) {
		if dropsByDefault(chain) && isEmptyChain(conn, chain) {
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
		isOwn := chain.Table.Name == ownTable.Name || strings.HasPrefix(chain.Table.Name, lockedTable.Name)
		if isOfFamily && !isOwn && chain.Hooknum != nil && *chain.Hooknum == *hook {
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
