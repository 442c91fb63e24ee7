package simulator

import (
	"pathmesh.example/pathmesh/internal/lab/datamodel"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/shaping"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// createDataPlane gives the node a modelled data plane, if the run has one. Its steps begin with the flows, at run time 0.
// A schedule applies from the step after its announcement, which is in a later window, so threads cannot change the result.
func (n *node) createDataPlane() {
	sim := n.simulation
	if sim.options.DataPlane == history.DataPlaneNone {
		return
	}
	n.dataPlane = datamodel.NewPlane(datamodel.Options{
		Site: n.site.ID, Environment: sim.dataEnvironment, StepInterval: underlay.StepInterval,
		Random:        sim.scenario.NewRandom("data packets", int(n.site.ID)),
		SendSchedule:  func(schedule datamodel.Schedule) { sim.getNode(schedule.Path.Site).dataPlane.ReceiveSchedule(schedule) },
		OnLimitChange: n.addLimitChange, OnStandbyLoad: n.addFlowLoad, OnStandbyChange: n.recorder.RecordStandbyChange,
		OnRepairChange: n.recorder.RecordRepairChange,
	}, n.clockOffset)
}

// drawDataPackets must precede a fault, so that the fault does not affect the packets that were sent before it.
func (s *simulation) drawDataPackets() {
	if s.options.DataPlane == history.DataPlaneNone || s.dataDrawTime >= s.now {
		return
	}
	s.dataDrawTime = s.now
	for _, node := range s.nodes {
		node.dataPlane.DrawPackets(s.now)
	}
}

func (n *node) addLimitChange(change shaping.LimitChange) {
	if n.worker == nil {
		n.simulation.links.limitChanges = append(n.simulation.links.limitChanges, change)
	} else {
		n.worker.limitChanges = append(n.worker.limitChanges, change)
	}
}

// modelledForwarder implements mesh.DataPlane, mesh.RateMeter, mesh.StandbyCopier and mesh.LossRepairer at the node's current time.
type modelledForwarder struct{ node *node }

// ReadCounters implements mesh.DataPlane.
func (f modelledForwarder) ReadCounters(path mesh.Path) mesh.DataCounters {
	f.node.process.charge(counterReadCost)
	return f.node.dataPlane.ReadCounters(f.node.now, path)
}

// SetRateLimits implements mesh.RateLimiter.
func (f modelledForwarder) SetRateLimits(path mesh.Path, limits mesh.RateLimits) {
	f.node.dataPlane.SetRateLimits(f.node.now, path, limits)
}

// SetStandbys implements mesh.StandbyCopier. The packets that are sent again load the links as control packets do.
func (f modelledForwarder) SetStandbys(path mesh.Path, standbys []mesh.Standby) {
	n := f.node
	n.worker.paddingBytes = append(n.worker.paddingBytes, n.dataPlane.SetStandbys(n.now, n.convertTime(n.now), path, standbys)...)
}

// SetRepairPlan implements mesh.LossRepairer.
func (f modelledForwarder) SetRepairPlan(path mesh.Path, plan *mesh.RepairPlan) {
	f.node.dataPlane.SetRepairPlan(f.node.now, path, plan)
}

// ReadSentBytes implements mesh.RateMeter.
func (f modelledForwarder) ReadSentBytes(path mesh.Path) mesh.SentBytes {
	return f.node.dataPlane.ReadSentBytes(f.node.now, path)
}

// SendPadding implements mesh.DataPlane. Padding loads the links as control packets do.
func (f modelledForwarder) SendPadding(path mesh.Path, packetCount int) {
	n := f.node
	n.worker.paddingBytes = append(n.worker.paddingBytes, n.dataPlane.SendPadding(n.now, path, packetCount)...)
}
