package simulator

import (
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/store"
)

// FindLeader implements player.Cluster.
func (s *simulation) FindLeader() mesh.SiteID {
	for _, replica := range s.scenario.Topology.Replicas {
		if node := s.getNode(replica); node.isRunning() && node.process.gateway.ConfigPlane().IsLeader() {
			return replica
		}
	}
	return 0
}

// SetLinkFault implements player.Cluster.
func (s *simulation) SetLinkFault(event *scenario.Event, active bool) error {
	s.drawDataPackets()
	s.network.SetFault(*event, active)
	return nil
}

// RebindUplink implements player.Cluster.
func (s *simulation) RebindUplink(uplink scenario.UplinkID) error {
	s.synchronizeNode(uplink.Site).interfaces[uplink.Index].Rebind()
	s.dataEnvironment.RebindUplink(s.now, uplink)
	return nil
}

// SaveDisk implements player.Cluster.
func (s *simulation) SaveDisk(site mesh.SiteID) error {
	node := s.getNode(site)
	node.savedDisk = node.disk.Clone()
	return nil
}

// KillGateway implements player.Cluster.
func (s *simulation) KillGateway(site mesh.SiteID) error {
	s.recordProcessChange(site, history.ProcessStopped).process = nil
	return nil
}

// StartGateway implements player.Cluster.
func (s *simulation) StartGateway(site mesh.SiteID, disk scenario.Disk, reboot bool) error {
	node := s.recordProcessChange(site, history.ProcessRunning)
	switch disk {
	case scenario.DiskOld:
		node.disk = node.savedDisk.Clone()
	case scenario.DiskEmpty:
		node.disk = store.NewMemory()
	case scenario.DiskIntact:
	}
	if reboot {
		node.disk.ClearRuntime()
		node.groupMemory = nil
		node.clockOffset = minUptime - s.now
	}
	if node.dataPlane != nil {
		node.dataPlane.SetClockOffset(node.clockOffset)
	}
	if err := node.startProcess(); err != nil {
		return err
	}
	node.player.ReopenFlows(reboot)
	return nil
}

// PauseGateway implements player.Cluster.
func (s *simulation) PauseGateway(site mesh.SiteID) error {
	s.recordProcessChange(site, history.ProcessPaused).process.isPaused = true
	return nil
}

// ResumeGateway implements player.Cluster.
func (s *simulation) ResumeGateway(site mesh.SiteID) error {
	s.recordProcessChange(site, history.ProcessRunning).process.isPaused = false
	return nil
}

func (s *simulation) recordProcessChange(site mesh.SiteID, state history.ProcessState) *node {
	node := s.synchronizeNode(site)
	node.player.HandleProcessChange(s.now, state)
	s.dataEnvironment.SetProcessState(s.now, site, state)
	if node.dataPlane != nil {
		node.dataPlane.SetProcessState(s.now, state)
	}
	node.logText("process " + string(state))
	return node
}

// synchronizeNode brings a node to the current time, so that a fault does not affect
// the packets that arrived before it, and makes the node run in the next window.
func (s *simulation) synchronizeNode(site mesh.SiteID) *node {
	node := s.getNode(site)
	node.now = s.now
	node.inbox.collectArrivals()
	node.admitPackets()
	s.drawDataPackets()
	s.requestVisit(site, s.now)
	return node
}
