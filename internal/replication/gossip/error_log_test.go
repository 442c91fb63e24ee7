package gossip

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

type inlineExecutor struct{ now mesh.Time }

func (e *inlineExecutor) Submit(job func() error, onDone func(mesh.Time, error)) {
	onDone(e.now, job())
}

func TestUnsignedUpdatesAreLoggedOnceASecond(t *testing.T) {
	var output strings.Builder
	executor := new(inlineExecutor)
	g := &Gossip{
		options: Options{Executor: executor, Logger: slog.New(slog.NewTextHandler(&output, nil))},
		current: &certifiedVersion{config: configtest.New(t, 5)},
	}
	for range 2000 {
		executor.now = executor.now.Add(time.Millisecond)
		g.SubmitUpdate(&wire.Update{Certificate: wire.Certificate{Version: 2}, Snapshot: []byte{0}})
	}
	if count := strings.Count(output.String(), "version not applied"); count != 2 || !strings.Contains(output.String(), "omitted=999") {
		t.Errorf("2,000 updates in 2 s logged %d lines, expected 2 with a count of the omitted ones", count)
	}
}
