package pathgroup_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
)

// BenchmarkFailover times a move with its record, the mirror's update and the acknowledgement, and counts their bytes.
func BenchmarkFailover(b *testing.B) {
	for _, flowCount := range []int{100, 1_000_000} {
		b.Run(fmt.Sprint(flowCount, " flows"), func(b *testing.B) {
			f := newFixture(b)
			group := f.openGroup(remoteClass, paths[0])
			for port := range flowCount {
				f.addMember(group, port)
			}
			f.Run(time.Minute)
			if _, inboundCount := f.remote.Table.CountMembers(); inboundCount != flowCount {
				b.Fatalf("%d inbound members, expected %d", inboundCount, flowCount)
			}
			f.Delay = 0
			var duration time.Duration
			previousBytes := f.owner.SentBytes + f.remote.SentBytes
			for b.Loop() {
				failed, target := group.Paths.Primary, paths[1-group.Paths.Primary.Local]
				f.SetPathDown(f.owner.Site, target, false)
				f.failPath(failed)
				f.Run(100 * time.Millisecond)
				f.owner.Events, f.remote.Events = nil, nil
				decision, startTime := f.NewDecision(mesh.ReasonPathFailed, target), time.Now()
				decision.IsUrgent = true
				err := f.owner.Table.MoveGroup(f.Now, group, decision)
				f.owner.Table.Advance(f.Now)
				f.Run(0)
				if duration += time.Since(startTime); err != nil || len(f.remote.Events) != 1 {
					b.Fatalf("the move returned %v with %d events at the mirror, expected one", err, len(f.remote.Events))
				}
			}
			b.ReportMetric(float64(duration)/float64(b.N), "ns/op")
			b.ReportMetric(float64(f.owner.SentBytes+f.remote.SentBytes-previousBytes)/float64(b.N), "wire-B/op")
		})
	}
}

// BenchmarkMemberLifetime opens and closes flows of the Flow API, with the work of both ends.
func BenchmarkMemberLifetime(b *testing.B) {
	f := newFixture(b)
	f.Delay = 0
	group, members := f.openGroup(remoteClass, paths[0]), make([]*pathgroup.Member, 100_000)
	for index := 0; b.Loop(); index++ {
		if member := members[index%len(members)]; member != nil {
			f.owner.Table.RemoveMember(f.Now, member, pathgroup.CauseClosed)
		}
		if members[index%len(members)] = f.addMember(group, index); index%1000 == 0 {
			f.Run(120 * time.Millisecond)
			f.owner.Events, f.remote.Events = f.owner.Events[:0], f.remote.Events[:0]
		}
	}
	b.ReportMetric(float64(f.owner.SentBytes+f.remote.SentBytes)/float64(b.N), "wire-B/op")
}
