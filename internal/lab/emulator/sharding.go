package emulator

import (
	"slices"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// Sharding assigns each tunnel to a shard. All packets to a branch go through one shard, which keeps
// the kernel's state of that branch's sockets in one CPU's caches. A hub can receive more packets
// than a shard can carry, so those are assigned by their sender.
type Sharding struct {
	ShardCount int
	HubCount   int // the sites with IDs from 1 to HubCount are hubs
}

func (s Sharding) selectShard(tunnel underlay.Tunnel) int {
	site := tunnel.To.Site
	if int(site) <= s.HubCount {
		site = tunnel.From.Site
	}
	return int(site-1) % s.ShardCount
}

// compileSelector returns selectShard as a classic BPF program.
func (s Sharding) compileSelector() []unix.SockFilter {
	const (
		ipHeaderOffset    = 0xfff00000 // SKF_NET_OFF
		sourceOffset      = ipHeaderOffset + 12
		destinationOffset = ipHeaderOffset + 16
	)
	loadSiteIndex := func(addressOffset uint32) []unix.SockFilter {
		return []unix.SockFilter{
			{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: addressOffset},
			{Code: unix.BPF_ALU | unix.BPF_DIV | unix.BPF_K, K: mesh.MaxUplinks},
			{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: underlay.MaxSites},
		}
	}
	loadSender := loadSiteIndex(sourceOffset)
	return slices.Concat(
		loadSiteIndex(destinationOffset),
		[]unix.SockFilter{{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: uint32(s.HubCount), Jt: uint8(len(loadSender))}},
		loadSender,
		[]unix.SockFilter{{Code: unix.BPF_ALU | unix.BPF_MOD | unix.BPF_K, K: uint32(s.ShardCount)}, {Code: unix.BPF_RET | unix.BPF_A}},
	)
}
