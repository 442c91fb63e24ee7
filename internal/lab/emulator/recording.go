package emulator

import (
	"context"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/mesh"
)

// recordInterval is how often deliveries move from the shards to the recorders.
const recordInterval = 50 * time.Millisecond

// siteDelivery is a delivery and the site that received it.
type siteDelivery struct {
	site mesh.SiteID
	history.Delivery
}

func (p *packet) describeDelivery(arrivalTime time.Duration) siteDelivery {
	return siteDelivery{site: p.tunnel.To.Site, Delivery: history.Delivery{
		From: p.tunnel.From, To: p.tunnel.To.Index, Addresses: history.NewPublicAddresses(p.source, p.destination),
		SendTime: p.sendTime, ArrivalTime: arrivalTime,
	}}
}

// runRecorder records deliveries until ctx is canceled, so that no packet waits for a recorder.
func (e *Emulator) runRecorder(ctx context.Context) {
	for ticks := time.Tick(recordInterval); ; {
		select {
		case <-ticks:
			e.RecordDeliveries()
		case <-ctx.Done():
			return
		}
	}
}

// RecordDeliveries calls Options.RecordDelivery for all packets so far. Those of a tunnel are in order, because one shard delivers them all.
func (e *Emulator) RecordDeliveries() {
	e.recordMutex.Lock()
	defer e.recordMutex.Unlock()
	for _, shard := range e.shards {
		shard.mutex.Lock()
		e.deliveries, shard.deliveries = shard.deliveries, e.deliveries[:0]
		shard.mutex.Unlock()
		if e.options.RecordDelivery == nil {
			continue
		}
		for index := range e.deliveries {
			e.options.RecordDelivery(e.deliveries[index].site, e.deliveries[index].Delivery)
		}
	}
}
