package repair

import (
	"math"

	"pathmesh.example/pathmesh/internal/mesh"
)

// uplinkRootOffset selects the lower bound of an uplink's loss. Two lost packets then count as about half of one.
const uplinkRootOffset = -0.75

// uplinkState decides whether the loss of one path of a branch's uplink makes all of its paths suspect.
type uplinkState struct {
	packets          lossCount // of all inbound paths, with the time constant lossMemory
	updateTime       mesh.Time
	suspicionEndTime mesh.Time
}

func (u *uplinkState) addSample(now mesh.Time, sample *mesh.DataSample) {
	retention := 1.0
	if now > u.updateTime {
		retention, u.updateTime = math.Exp(-now.Sub(u.updateTime).Seconds()/lossMemory.Seconds()), now
	}
	u.packets.addPackets(retention, sample.ReceivedCount, sample.LostCount)
}

// suspectUplink takes the measured loss of one path as that of its local uplink, if the uplink's packets as a whole agree.
// Among many paths, one nearly always has some loss. At a hub, that is far likelier the remote uplink's.
func (c *Controller) suspectUplink(now mesh.Time, index mesh.UplinkIndex) {
	uplink := &c.uplinks[index]
	if uplink.packets.getBound(uplinkRootOffset) >= onsetLoss/2 && !c.options.Config.MayHaveManyPeers(c.options.Probes.Site().ID) {
		uplink.suspicionEndTime = now.Add(grantLifetime)
	}
}
