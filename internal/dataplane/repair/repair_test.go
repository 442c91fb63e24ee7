package repair

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const startTime = mesh.Time(time.Hour)

func listLabels(history *History[int]) (labels []int) {
	history.VisitPackets(func(_ mesh.Time, label *int, _ []byte) { labels = append(labels, *label) })
	return labels
}

func TestHistoryHoldsEveryPacketOfTheResendDuration(t *testing.T) {
	const packetCount, interval = 5000, time.Millisecond
	var history History[int]
	newPacket := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, 1+index%1400) }
	for index := range packetCount {
		now, packet := startTime.Add(time.Duration(index)*interval), newPacket(index)
		if !history.HasRoom(now, len(packet)) {
			t.Fatalf("no room for packet %d", index)
		}
		history.AddPacket(now, &index, packet)
	}
	recentCount, totalCount := 0, 0
	history.VisitPackets(func(sendTime mesh.Time, index *int, packet []byte) {
		if sendTime != startTime.Add(time.Duration(*index)*interval) || !bytes.Equal(packet, newPacket(*index)) {
			t.Errorf("packet %d has the time %v and the bytes %x", *index, sendTime, packet)
		}
		if totalCount++; time.Duration(packetCount-*index)*interval <= mesh.MaxResendDuration {
			recentCount++
		}
	})
	if expected := int(mesh.MaxResendDuration / interval); recentCount != expected || totalCount > 3*expected {
		t.Errorf("%d recent packets of %d, expected %d and few older ones", recentCount, totalCount, expected)
	}
}

func TestTransferFillsTheHistoryWithoutDisplacingSmallPackets(t *testing.T) {
	var history History[int]
	history.AddPacket(startTime, new(-1), make([]byte, 60))
	largeCount := 0
	for ; history.HasRoom(startTime, 1400); largeCount++ {
		history.AddPacket(startTime, &largeCount, make([]byte, 1400))
	}
	if largeCount != maxLargeChunkCount*chunkPacketCount || !slices.Contains(listLabels(&history), -1) || !history.HasRoom(startTime, 60) {
		t.Errorf("%d large packets fit, expected %d, and the small ones to be unaffected", largeCount, maxLargeChunkCount*chunkPacketCount)
	}
	if history.HasRoom(startTime.Add(mesh.MaxResendDuration), 1400) || !history.HasRoom(startTime.Add(mesh.MaxResendDuration+1), 1400) {
		t.Errorf("expected room after exactly %v", mesh.MaxResendDuration)
	}
}

func TestResendCoversOnlyFlowsThatGainAStandby(t *testing.T) {
	path, tunnel := mesh.Path{Site: 1}, mesh.Path{Site: 1, Local: 1}
	first := mesh.Standby{Path: tunnel, Policies: []uint32{2}, ResendTime: startTime}
	second := mesh.Standby{Path: tunnel, Policies: []uint32{3}, ResendTime: startTime}
	var standbys Standbys
	standbys.SetStandbys(path, []mesh.Standby{first})
	standbys.TakeResends()
	standbys.SetStandbys(path, []mesh.Standby{first, second})
	standbys.SetStandbys(path, []mesh.Standby{first, second})
	resends := standbys.TakeResends()
	for name, testCase := range map[string]struct {
		policyID uint32
		sendTime mesh.Time
		expected mesh.Path
	}{
		"new standby":        {3, startTime, tunnel},
		"before the silence": {3, startTime - 1, mesh.Path{}},
		"repeated standby":   {2, startTime, mesh.Path{}},
		"unlisted policy":    {4, startTime, mesh.Path{}},
	} {
		if selected := resends.SelectTunnel(path, testCase.policyID, testCase.sendTime); selected != testCase.expected {
			t.Errorf("%s: tunnel %+v, expected %+v", name, selected, testCase.expected)
		}
	}
	standbys.SetStandbys(path, []mesh.Standby{first})
	standbys.SetStandbys(path, nil)
	if resends := standbys.TakeResends(); len(resends) != 0 || standbys.FindStandby(path, 2) != (mesh.Path{}) {
		t.Errorf("resends %+v after the standbys ended, expected none and no standby", resends)
	}
}

func BenchmarkAddPacket(b *testing.B) {
	var history History[[160]byte]
	packet, now := make([]byte, 1372), startTime
	for b.Loop() {
		now = now.Add(250 * time.Microsecond)
		history.AddPacket(now, new([160]byte), packet)
	}
}
