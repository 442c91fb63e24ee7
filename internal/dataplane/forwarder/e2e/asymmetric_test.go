package e2e

import (
	"io"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/units"
)

// measureDownload returns the time that size bytes take from the server to branch on a new connection.
func (m *testMesh) measureDownload(branch *testSite, size int) time.Duration {
	client, server := m.connectToServer(branch)
	startTime := time.Now()
	go func() { _, _ = server.Write(make([]byte, size)) }()
	_ = client.SetReadDeadline(startTime.Add(time.Minute))
	if _, err := io.CopyN(io.Discard, client, int64(size)); err != nil {
		m.tb.Fatal(err)
	}
	return time.Since(startTime)
}

func TestCallDoesNotSlowDownloadsOnAnAsymmetricLine(t *testing.T) {
	t.Parallel()
	const download, upload, downloadCount = 50 * units.Mbit, 2 * units.Mbit, 15
	names := []string{"no call", "a call", "a call and download_capacity"}
	m := newLineMesh(t, meshOptions{}, len(names), func(index int, uplink *config.UplinkSpec) {
		uplink.Capacity = upload
		if index == 2 && *featureLevel >= 4 {
			uplink.DownloadCapacity = download
		}
	})
	branches := m.sites[clientSite:]
	for _, branch := range branches {
		m.insertLine(branch, lineRates{download, upload, lineBuffer}, lineConditions{roundTrip: lineRoundTrip})
	}
	m.server.host.serveEcho(voicePort)
	m.startBranches()
	for _, branch := range branches[1:] {
		stream := branch.host.startStream(streamOptions{address: serverIPv4, port: voicePort, size: 160, interval: 100 * time.Millisecond})
		waitUntil(t, "a reply of the call", func() bool { return stream.countReplies() > 0 })
	}
	durations := make([][]time.Duration, len(branches))
	for range downloadCount {
		for index, branch := range branches {
			durations[index] = append(durations[index], m.measureDownload(branch, 1e6).Round(time.Millisecond))
		}
	}
	getMedian := func(index int) time.Duration { return slices.Sorted(slices.Values(durations[index]))[downloadCount/2] }
	for index, name := range names {
		t.Logf("%s: %v", name, durations[index])
		if limit := getMedian(0) * 3 / 2; getMedian(index) > limit {
			t.Errorf("%s: 1 MB took %v, expected at most %v", name, getMedian(index), limit)
		}
	}
}
