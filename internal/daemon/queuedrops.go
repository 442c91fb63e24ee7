package daemon

import (
	"context"

	"github.com/vishvananda/netlink"

	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
)

// readQueueDrops returns, by uplink name, the packets that the root queueing discipline of the uplink's interface
// has dropped. A socket cannot count those: a queue may drop a packet long after it has accepted it.
func (d *daemon) readQueueDrops(ctx context.Context) (map[string]uint64, error) {
	linkIndexes := make(map[string]int)
	err := d.loop.Call(ctx, func(_ mesh.Time, g *gateway.Gateway) {
		for index := range mesh.UplinkIndex(mesh.MaxUplinks) {
			if entry := g.Config().Site(d.site).Uplink(index); entry != nil && d.ports.GetLinkIndex(index) != 0 {
				linkIndexes[entry.Name] = d.ports.GetLinkIndex(index)
			}
		}
	})
	if err != nil || len(linkIndexes) == 0 {
		return nil, err
	}
	queues, err := netlink.QdiscList(nil)
	if err != nil {
		return nil, err
	}
	rootDropCounts := make(map[int]uint64)
	for _, queue := range queues {
		attributes := queue.Attrs()
		if attributes.Parent == netlink.HANDLE_ROOT && attributes.Statistics != nil && attributes.Statistics.Queue != nil {
			rootDropCounts[attributes.LinkIndex] = uint64(attributes.Statistics.Queue.Drops)
		}
	}
	dropCounts := make(map[string]uint64)
	for name, linkIndex := range linkIndexes {
		dropCounts[name] = rootDropCounts[linkIndex]
	}
	return dropCounts, nil
}
