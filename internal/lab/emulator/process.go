package emulator

import (
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/mesh"
)

// processState tracks whether a local site has bound its sockets. Until it has, its packets are recorded but not
// sent: for each, the kernel would search all sockets of the gateways' port and then answer with an ICMP error.
type processState struct {
	phase    atomic.Int32
	isCutOff atomic.Bool // applies to the sites of all hosts
}

const (
	phaseListening = iota
	phaseStopped
	phaseStarting
)

// MarkSiteStopped states that a local site has no process.
func (e *Emulator) MarkSiteStopped(site mesh.SiteID) { e.processes[site].phase.Store(phaseStopped) }

// MarkSiteStarting states that a local site has a new process. The site receives packets again once it has sent one.
func (e *Emulator) MarkSiteStarting(site mesh.SiteID) { e.processes[site].phase.Store(phaseStarting) }

func (s *processState) recordSend() {
	if s.phase.Load() == phaseStarting { // A plain load keeps the cache line shared among the shards.
		s.phase.CompareAndSwap(phaseStarting, phaseListening)
	}
}

func (s *processState) isListening() bool { return s.phase.Load() == phaseListening }

// SetCutOff makes the emulator discard, or pass again, the packets between site and the sites of all hosts but its own.
func (e *Emulator) SetCutOff(site mesh.SiteID, isCutOff bool) {
	e.processes[site].isCutOff.Store(isCutOff)
}

// isCutOff takes a packet that passes between two hosts. One that is not transmitted yet is still on its sender's machine.
func (e *Emulator) isCutOff(p *packet) bool {
	return p.dueTime != 0 && (e.processes[p.tunnel.From.Site].isCutOff.Load() || e.processes[p.tunnel.To.Site].isCutOff.Load())
}
