package daemon

import (
	"net/netip"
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
)

// uplinkTrial lets a gateway without a reachable peer fetch a version through a link that only its settings name.
// It tries each such link on each network in turn. The zero value is no trial.
type uplinkTrial struct {
	site          *config.Site // the inventory entry that the trial extends
	nextTime      mesh.Time
	silentCount   int    // of the intervals without a reachable peer and without a packet on the trial's ports
	receivedCount uint64 // of the packets on those ports
	ports         mesh.UplinkSet
}

func (m *uplinkManager) advanceTrial(now mesh.Time, g *gateway.Gateway) {
	trial, bindings := &m.trial, m.listUnknownBindings()
	if len(bindings) == 0 || g.GetStatus(now).ReachablePeerCount > 0 || trial.site != m.site {
		m.endTrial(now, g)
		return
	}
	trial.nextTime = now.Add(uplinkTrialInterval)
	if count := m.countTrialPackets(); count != trial.receivedCount {
		trial.receivedCount = count
		trial.silentCount -= trial.silentCount % uplinkTrialLength
	}
	trial.silentCount++
	round, candidates := trial.silentCount/uplinkTrialLength-1, g.ListTrialUplinks()
	if round < 0 || len(candidates) == 0 {
		return
	}
	if trial.ports == 0 {
		m.logger.Warn("no peer is reachable; looking for a newer version through the uplinks that only the settings name")
	}
	m.bindTrialPorts(bindings[round/len(candidates)%len(bindings)])
	g.QueryThroughTrialUplink(now, candidates[round%len(candidates)])
}

// listUnknownBindings returns the uplinks of the settings that the inventory lacks, each with any free port.
func (m *uplinkManager) listUnknownBindings() (bindings []uplink.Binding) {
	if m.site == nil {
		return nil
	}
	for _, local := range m.settings.Uplinks {
		if _, isKnown := m.site.FindUplink(local.Name); !isKnown {
			binding := resolveBinding(local, netip.AddrPort{})
			binding.Address = netip.AddrPortFrom(binding.Address.Addr(), 0)
			bindings = append(bindings, binding)
		}
	}
	return bindings
}

func (m *uplinkManager) bindTrialPorts(binding uplink.Binding) {
	if binding.DependsOnLinks() {
		m.startWatcher()
	}
	for index := range mesh.UplinkIndex(mesh.MaxUplinks) {
		if m.site.Uplink(index) != nil {
			continue
		}
		m.trial.ports = m.trial.ports.With(index, true)
		if err := m.ports.Bind(index, binding, m.links); err != nil {
			m.logger.Debug("cannot bind an uplink that only the settings name", "error", err)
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

func (m *uplinkManager) endTrial(now mesh.Time, g *gateway.Gateway) {
	wasActive := m.trial.ports != 0
	m.trial = uplinkTrial{site: m.site, nextTime: now.Add(uplinkTrialInterval)}
	if wasActive {
		g.EndUplinkTrial(now)
		m.Reconcile(now, g)
	}
}
