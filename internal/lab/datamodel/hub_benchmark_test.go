package datamodel

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// BenchmarkHubSecond measures one second of a data center, to which each of 3,000 sites sends 450 packets on up to three paths.
func BenchmarkHubSecond(b *testing.B) {
	const hub, stepInterval = 1, 20 * time.Millisecond
	s, err := scenario.Load("veltora", scenario.Options{Scale: 1})
	if err != nil {
		b.Fatal(err)
	}
	for name, drawsOncePerStep := range map[string]bool{"packet": false, "step": true} {
		b.Run(name, func(b *testing.B) {
			network := underlay.NewNetwork(s.Topology)
			plane := NewPlane(Options{
				Site: hub, Environment: NewEnvironment(network), Random: s.NewRandom("test", 0),
				StepInterval: stepInterval, DrawsOncePerStep: drawsOncePerStep,
			}, 0)
			for _, site := range s.Topology.Sites[hub:] {
				for index, packetRate := range []float64{250, 150, 50}[:min(len(site.Uplinks), 3)] {
					path := mesh.Path{Site: hub, Local: mesh.UplinkIndex(index), Remote: mesh.UplinkIndex(index)}
					plane.ReceiveSchedule(Schedule{Sender: site.ID, Path: path, PacketRate: packetRate})
				}
			}
			var now time.Duration
			for b.Loop() {
				for endTime := now + time.Second; now < endTime; now += stepInterval {
					plane.Step(now)
				}
			}
		})
	}
}
