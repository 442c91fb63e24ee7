// Package liveview serves a read-only page with the trunk loads and flow moves of a running lab.
package liveview

import (
	"cmp"
	"context"
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"time"

	"pathmesh.example/pathmesh/internal/lab/runner"
	"pathmesh.example/pathmesh/internal/server/web"
)

const (
	sampleInterval = 500 * time.Millisecond
	// maxSampleCount covers 4 minutes, which shows several periods of an oscillation with the 30 s dwell time.
	maxSampleCount = 480
)

//go:embed static
var embeddedFiles embed.FS

// View holds the recent samples, so that a page that opens late still shows them. The zero value is ready for use.
type View struct {
	mutex   sync.Mutex
	samples []runner.Status
}

// CollectSamples calls readStatus periodically until ctx is canceled.
func (v *View) CollectSamples(ctx context.Context, readStatus func() runner.Status) {
	for ticks := time.Tick(sampleInterval); ; {
		v.addSample(readStatus())
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

func (v *View) addSample(sample runner.Status) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.samples = append(v.samples[max(len(v.samples)+1-maxSampleCount, 0):], sample)
}

// NewServer returns the server for a listener at listenAddress.
func (v *View) NewServer(listenAddress netip.Addr) *http.Server {
	staticFiles, _ := fs.Sub(embeddedFiles, "static") // fails only for an invalid path
	mux := http.NewServeMux()
	mux.Handle("/", http.FileServerFS(staticFiles))
	mux.HandleFunc("/api/samples", v.serveSamples)
	return web.NewPageServer(listenAddress, mux)
}

// serveSamples returns the samples after the run time in the optional parameter "after", and always the newest.
func (v *View) serveSamples(writer http.ResponseWriter, request *http.Request) {
	afterSeconds, err := strconv.ParseFloat(cmp.Or(request.URL.Query().Get("after"), "-1"), 64)
	if err != nil {
		http.Error(writer, "parameter after: expected a number of seconds", http.StatusBadRequest)
		return
	}
	v.mutex.Lock()
	samples := append([]runner.Status{}, v.samples...)
	v.mutex.Unlock()
	firstIndex := slices.IndexFunc(samples, func(sample runner.Status) bool { return sample.Seconds > afterSeconds })
	if firstIndex < 0 {
		firstIndex = max(len(samples)-1, 0)
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(samples[firstIndex:]) // fails only if the client has disconnected
}
