package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
)

const (
	windowSampleInterval = 50 * time.Millisecond
	usageSampleInterval  = 30 * time.Second
	sampleTimeout        = 300 * time.Millisecond
	scrapeTimeout        = 2 * time.Second

	metricMemory      = "process_resident_memory_bytes"
	metricHeapGoal    = "go_memstats_next_gc_bytes"
	metricGoroutines  = "go_goroutines"
	metricDescriptors = "process_open_fds"
	metricHandshakes  = "pathmesh_transport_handshakes_total"
	metricDisk        = "data_directory_bytes"  // measured by the audit, without the quality history
	metricHistory     = "quality_history_bytes" // measured by the audit
)

type usageSample struct {
	Time   time.Duration
	Values map[string]float64 // by metric name
}

// sampleWindows reads the measurements of random gateways during the fault phase.
func (l *lab) sampleWindows(r *record, random *rand.Rand) {
	sleep(l.ctx, r.FaultPhase.Start-readClock())
	for sleep(l.ctx, windowSampleInterval) && readClock() < r.FaultPhase.End {
		index, start := random.IntN(len(r.Sites)), readClock()
		ctx, cancel := context.WithTimeout(l.ctx, sampleTimeout)
		response, _ := l.clients[index].Status.ListPaths(ctx, &pathmeshv1.ListPathsRequest{}) // A stopped gateway gives no sample.
		cancel()
		l.clients[index].Close()
		call := interval{start, readClock()}
		for _, status := range response.GetPaths() {
			if status.Path.RelayId == 0 {
				maxLatency := time.Duration(status.Measurements.GetLatencyMaxMs() * float64(time.Millisecond))
				sample := windowSample{call, decodePath(index, status.Path), maxLatency, status.Measurements.GetSampleCount()}
				r.Sites[index].Windows = append(r.Sites[index].Windows, sample)
			}
		}
	}
}

// sampleUsage reads each gateway's resource usage once per usageSampleInterval, outside the fault phase.
func (l *lab) sampleUsage(r *record) {
	urls := map[*site]string{}
	for index := 0; sleep(l.ctx, usageSampleInterval/time.Duration(len(r.Sites))) && readClock() < r.Load.End; index++ {
		if r.FaultPhase.overlaps(lookBack(readClock(), usageSampleInterval)) {
			clear(urls) // A killed gateway's port is no longer its own.
			continue
		}
		s := r.Sites[index%len(r.Sites)]
		if urls[s] == "" {
			urls[s] = l.findMetricsURL(s.Name)
		}
		if values, err := scrapeMetrics(urls[s]); err == nil { // checkResources reports missing samples.
			values[metricDisk], values[metricHistory] = measureDataDirectory(filepath.Join(l.getSiteDirectory(s.Name), "data"))
			s.Usage = append(s.Usage, usageSample{readClock(), values})
		}
	}
}

// findMetricsURL returns the last loopback URL in a gateway's log, or "" if it has none.
func (l *lab) findMetricsURL(siteName string) string {
	log := l.readSiteLog(siteName)
	var url string
	if _, err := fmt.Fscanf(bytes.NewReader(log[max(0, bytes.LastIndex(log, []byte(" url=http://127."))):]), " url=%s", &url); err != nil {
		return ""
	}
	return url + "/metrics"
}

func scrapeMetrics(url string) (map[string]float64, error) {
	httpClient := http.Client{Timeout: scrapeTimeout, Transport: &http.Transport{DisableKeepAlives: true, DisableCompression: true}}
	response, err := httpClient.Get(url)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	values := map[string]float64{}
	for _, name := range []string{metricMemory, metricHeapGoal, metricGoroutines, metricDescriptors, metricHandshakes} {
		_, rest, _ := strings.Cut(string(text), "\n"+name+" ")
		value, _, _ := strings.Cut(rest, "\n")
		if values[name], err = strconv.ParseFloat(value, 64); err != nil {
			return nil, fmt.Errorf("metric %s of %s: %w", name, url, err)
		}
	}
	return values, nil
}

// measureDataDirectory returns the sizes of the files outside and inside history/. It skips those that the gateway renames meanwhile.
func measureDataDirectory(directory string) (stateByteCount, historyByteCount float64) {
	historyPrefix := filepath.Join(directory, "history") + string(filepath.Separator)
	_ = filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			if strings.HasPrefix(path, historyPrefix) {
				historyByteCount += float64(info.Size())
			} else {
				stateByteCount += float64(info.Size())
			}
		}
		return nil
	})
	return stateByteCount, historyByteCount
}
