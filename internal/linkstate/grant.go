package linkstate

import (
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/probe"
)

// grantDelayMs is the queue growth at which an uplink has no headroom left.
const grantDelayMs = 10

// grantState is the share of new load that the gateway grants its peers on one uplink.
type grantState struct {
	loads           probe.Window[float32]
	headroom        float32
	withheldPercent float32
}

// computeGrants extrapolates each uplink's headroom from the growth of its load and of its
// queue, and grants shares in proportion to it. The uplink with the most headroom withholds nothing.
func (d *Database) computeGrants(now mesh.Time, uplinkCount int) {
	var totalLoad, maxHeadroom float32
	for index := range mesh.UplinkIndex(uplinkCount) {
		totalLoad += float32(d.options.GetUplinkRate(index))
	}
	for index := range mesh.UplinkIndex(uplinkCount) {
		uplink, load := &d.uplinks[index], float32(d.options.GetUplinkRate(index))
		uplink.grant.loads.Add(now, now, load)
		minLoad := load
		for _, entry := range uplink.grant.loads.Entries(now) {
			if now.Sub(entry.Time) < maxBaselineAge {
				minLoad = min(minLoad, entry.Sample)
			}
		}
		delayMs := max(uplink.trunkQueue.assessment.delayMs, uplink.loadDelayMs, minQueueDelayMs)
		loadGrowth := max(load-minLoad, totalLoad/100)
		uplink.grant.headroom = min(totalLoad, loadGrowth*max(0, grantDelayMs-delayMs)/delayMs)
		maxHeadroom = max(maxHeadroom, uplink.grant.headroom)
	}
	for index := range uplinkCount {
		grant := &d.uplinks[index].grant
		grant.withheldPercent = 100 * (1 - (grant.headroom+1)/(maxHeadroom+1))
	}
}
