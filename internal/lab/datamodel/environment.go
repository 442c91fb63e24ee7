package datamodel

import (
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// Environment is what decides whether a packet arrives, for all planes of a host.
// Its methods, and changes of Network, need exclusive access. Planes only read it.
type Environment struct {
	Network *underlay.Network

	processStates map[mesh.SiteID]history.ProcessState // of the gateways that are not running
	restartTimes  map[mesh.SiteID]time.Duration        // of relays
	rebindTimes   map[scenario.UplinkID]time.Duration
}

// NewEnvironment returns an environment in which every gateway is running.
func NewEnvironment(network *underlay.Network) *Environment {
	return &Environment{
		Network: network, processStates: map[mesh.SiteID]history.ProcessState{},
		restartTimes: map[mesh.SiteID]time.Duration{}, rebindTimes: map[scenario.UplinkID]time.Duration{},
	}
}

// SetProcessState records the state of any site's gateway. A relay forwards only while it runs.
func (e *Environment) SetProcessState(now time.Duration, site mesh.SiteID, state history.ProcessState) {
	if e.processStates[site] == history.ProcessStopped && e.Network.Topology().Site(site).Relay {
		e.restartTimes[site] = now
	}
	e.processStates[site] = state
	if state == history.ProcessRunning {
		delete(e.processStates, site)
	}
}

// RebindUplink records that an uplink's NAT changed its public address.
func (e *Environment) RebindUplink(now time.Duration, uplink scenario.UplinkID) {
	if e.Network.Topology().Uplink(uplink).NAT {
		e.rebindTimes[uplink] = now
	}
}

func (e *Environment) isRunning(site mesh.SiteID) bool {
	_, isImpaired := e.processStates[site]
	return !isImpaired
}

// getInterruptionTime returns when tunnel last lost its session or its NAT mapping, or 0 if it never did.
func (e *Environment) getInterruptionTime(tunnel underlay.Tunnel) time.Duration {
	if len(e.restartTimes)+len(e.rebindTimes) == 0 {
		return 0
	}
	interruptionTime := e.restartTimes[tunnel.From.Site]
	if e.Network.Topology().Uplink(tunnel.To).NAT {
		interruptionTime = max(interruptionTime, e.rebindTimes[tunnel.From], e.rebindTimes[tunnel.To])
	}
	return interruptionTime
}
