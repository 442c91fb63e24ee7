package daemon

import (
	"context"
	"runtime"

	"pathmesh.example/pathmesh/internal/daemon/loop"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/shard"
	"pathmesh.example/pathmesh/internal/mesh"
)

// createPorts also creates the loops of the shards, each of which reads sockets of its own.
func (d *daemon) createPorts() (err error) {
	options := d.portOptions
	options.FirstShardedSite, options.Inherited = mesh.SelectFirstShardedSite(d.genesis.SiteCount()), d.inherited.ports
	for range shard.SelectThreadCount(d.genesis, d.site, runtime.GOMAXPROCS(0)) {
		shardLoop, err := loop.NewShardLoop()
		if err != nil {
			return err
		}
		d.addCleanup(shardLoop.Close)
		d.shardLoops, options.Readers = append(d.shardLoops, shardLoop), append(options.Readers, shardLoop)
	}
	if len(d.shardLoops) == 0 {
		options.Readers = []uplink.Reader{d.loop}
	}
	if d.ports, err = uplink.NewPorts(options); err != nil {
		return err
	}
	d.addCleanup(d.ports.Close)
	d.addCleanup(d.stopReading)
	return nil
}

// connectThreads sets how the gateway of options sends datagrams and wakes its threads.
func (d *daemon) connectThreads(options *gateway.Options) {
	if len(d.shardLoops) == 0 {
		options.Sender = d.ports.GetSocketSet(0)
		return
	}
	options.Threads = shard.Threads{FirstSite: mesh.SelectFirstShardedSite(d.genesis.SiteCount()), WakeCore: d.loop.Wake}
	for index, shardLoop := range d.shardLoops {
		options.Threads.Shards = append(options.Threads.Shards, shard.Thread{Sender: d.ports.GetSocketSet(index), Wake: shardLoop.Wake})
	}
}

// addLoopTasks runs the core and the shards of the gateway.
func (d *daemon) addLoopTasks() {
	for index := range max(len(d.shardLoops), 1) {
		d.ports.GetSocketSet(index).SetPrefetcher(d.gateway.Shards().GetShard(index).Prefetch)
	}
	var network loop.Network = loop.NoNetwork{}
	if len(d.shardLoops) == 0 {
		network = d.ports.GetSocketSet(0)
	}
	d.addTask(func(ctx context.Context) error { return d.loop.Run(ctx, d.gateway, network) })
	for index, shardLoop := range d.shardLoops {
		d.addTask(func(ctx context.Context) error {
			return shardLoop.Run(ctx, d.gateway.Shards().GetShard(index), d.ports.GetSocketSet(index))
		})
	}
}
