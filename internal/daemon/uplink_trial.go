package daemon

import (
	"net/netip"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	uplinkTrialInterval = time.Second
	// uplinkTrialLength is the number of intervals without a peer before the first trial, and without a packet before the next.
	uplinkTrialLength = 4
	// With lost data, every borrowPeriod-th round also takes the index of one bound uplink, which cannot receive meanwhile.
	// That starts after minBorrowRound rounds (10 minutes), or at once if there is no other index.
	borrowPeriod   = 4
	minBorrowRound = 150
)

// uplinkTrial lets a gateway without a reachable peer fetch a version in which its links have other indexes.
// Each round tries one link on one network. The zero value is no trial.
type uplinkTrial struct {
	site          *config.Site // the inventory entry that the trial extends
	nextTime      mesh.Time
	silentCount   int    // of the intervals without a reachable peer and without a packet on the trial's ports
	receivedCount uint64 // of the packets on those ports
	ports         mesh.UplinkSet
	hasStarted    bool
}

// selectTrialRound returns which of combinationCount pairs of a link and a network round tries, and the indexes that it takes from borrowable.
func selectTrialRound(round, combinationCount int, borrowable []mesh.UplinkIndex) (combination int, borrowed mesh.UplinkSet) {
	cycle := round / borrowPeriod
	if round%borrowPeriod < borrowPeriod-1 {
		return (round - cycle) % combinationCount, 0
	}
	if len(borrowable) > 0 {
		borrowed = borrowed.With(borrowable[cycle/combinationCount%len(borrowable)], true)
	}
	return cycle % combinationCount, borrowed
}

func (m *uplinkManager) advanceTrial(now mesh.Time, g *gateway.Gateway) {
	// From feature level 4, only a gateway with lost data can have a link under another index than its peers expect.
	hasLostData := g.ConfigPlane().HasLostData()
	mayHaveMoved := hasLostData || g.Config().CheckUplinksRestorable() != nil
	trial, bindings := &m.trial, m.listTrialBindings(g.Config(), mayHaveMoved, hasLostData)
	if len(bindings) == 0 || g.GetStatus(now).ReachablePeerCount > 0 || trial.site != m.site {
		m.releaseTrialPorts(now, g)
		m.trial = uplinkTrial{site: m.site, nextTime: now.Add(uplinkTrialInterval)}
		return
	}
	trial.nextTime = now.Add(uplinkTrialInterval)
	// Peers also answer on an index that is right already, so only a version in transfer extends the round.
	if count := m.countTrialPackets(); count != trial.receivedCount && g.ConfigPlane().IsBehind(now) {
		trial.receivedCount = count
		trial.silentCount -= trial.silentCount % uplinkTrialLength
	}
	trial.silentCount++
	round, candidates := trial.silentCount/uplinkTrialLength-1, g.ListTrialUplinks()
	if round < 0 || len(candidates) == 0 {
		return
	}
	indexes, borrowable := m.listTrialIndexes(mayHaveMoved, hasLostData)
	if round < minBorrowRound && indexes != 0 {
		borrowable = nil
	}
	combination, borrowed := selectTrialRound(round, len(bindings)*len(candidates), borrowable)
	if indexes |= borrowed; indexes != trial.ports {
		m.releaseTrialPorts(now, g)
	}
	if indexes == 0 {
		return
	}
	if !trial.hasStarted {
		m.logger.Info("no peer is reachable; looking for a newer version in which this site has other uplinks")
	}
	trial.hasStarted, trial.ports = true, indexes
	m.bindTrialPorts(bindings[combination/len(candidates)])
	g.QueryThroughTrialUplink(now, candidates[combination%len(candidates)], indexes)
}

// listTrialBindings returns, each with any free port, the uplinks of the settings that the inventory lacks, with
// mayHaveMoved the bound uplinks, and with hasLostData whatever link the host's routes to the replicas select.
func (m *uplinkManager) listTrialBindings(active *config.Config, mayHaveMoved, hasLostData bool) (bindings []uplink.Binding) {
	if m.site == nil {
		return nil
	}
	addBinding := func(address netip.Addr, interfaceName string) {
		binding := uplink.Binding{Address: netip.AddrPortFrom(address, 0), Interface: interfaceName}
		if address.IsValid() && !slices.Contains(bindings, binding) {
			bindings = append(bindings, binding)
		}
	}
	for _, local := range m.settings.Uplinks {
		if _, isKnown := m.site.FindUplink(local.Name); !isKnown {
			addBinding(resolveBinding(local, netip.AddrPort{}).Address.Addr(), local.Interface)
		}
	}
	for index, binding := range m.bindings {
		if mayHaveMoved && m.site.Uplink(mesh.UplinkIndex(index)) != nil && m.bindErrors[index] == nil {
			addBinding(binding.Address.Addr(), binding.Interface)
		}
	}
	if !hasLostData {
		return bindings
	}
	for _, replica := range active.Replicas() {
		for _, remote := range active.Site(replica).Uplinks {
			if remote.Endpoint.IsValid() {
				addBinding(getWildcardAddress(remote.Endpoint), "")
			}
		}
	}
	return bindings
}

// listTrialIndexes returns the indexes that a trial takes from no working uplink. With mayHaveMoved,
// those include the absent uplinks. With hasLostData, no flow needs the others, so they are borrowable: a later version may have reused any index.
func (m *uplinkManager) listTrialIndexes(mayHaveMoved, hasLostData bool) (free mesh.UplinkSet, borrowable []mesh.UplinkIndex) {
	for index := range mesh.UplinkIndex(mesh.MaxUplinks) {
		switch {
		case m.site.Uplink(index) == nil:
			free = free.With(index, true)
		case !mayHaveMoved:
		case m.bindErrors[index] != nil && !m.ports.CanBind(index, m.bindings[index], m.links):
			free = free.With(index, true)
		case hasLostData:
			borrowable = append(borrowable, index)
		}
	}
	return free, borrowable
}

func (m *uplinkManager) bindTrialPorts(binding uplink.Binding) {
	if binding.DependsOnLinks() {
		m.startWatcher()
	}
	for index := range mesh.UplinkIndex(mesh.MaxUplinks) {
		if !m.trial.ports.Contains(index) {
			continue
		}
		if err := m.ports.Bind(index, binding, m.links); err != nil {
			m.logger.Debug("cannot bind the port of an uplink trial", "error", err)
		}
	}
}

func (m *uplinkManager) countTrialPackets() (count uint64) {
	for index := range mesh.UplinkIndex(mesh.MaxUplinks) {
		if m.trial.ports.Contains(index) {
			count += m.ports.ReadCounters(index).ReceivedPackets
		}
	}
	return count
}

func (m *uplinkManager) releaseTrialPorts(now mesh.Time, g *gateway.Gateway) {
	if m.trial.ports != 0 {
		m.trial.ports = 0
		g.EndUplinkTrial(now)
		m.Reconcile(now, g)
	}
}
