package daemon

import (
	"bytes"
	"io"
	"log/slog"
	"math"
	"sync/atomic"
	"time"
)

const (
	logQueueLength  = 256
	logFlushTimeout = time.Second
)

// logFormat holds the level of the text and of the JSON handler, one of which is always off.
type logFormat struct{ textLevel, jsonLevel slog.LevelVar }

func (f *logFormat) set(level slog.Level, isJSON bool) {
	enabled, disabled := &f.textLevel, &f.jsonLevel
	if isJSON {
		enabled, disabled = disabled, enabled
	}
	enabled.Set(level)
	disabled.Set(math.MaxInt32)
}

// newLogger returns a logger that never blocks, so a full pipe or a slow disk behind
// output cannot stall routing. stop writes the queued lines; later ones are discarded.
func newLogger(output io.Writer, format *logFormat) (logger *slog.Logger, stop func()) {
	newDirectLogger := func(writer io.Writer) *slog.Logger {
		return slog.New(slog.NewMultiHandler(
			slog.NewTextHandler(writer, &slog.HandlerOptions{Level: &format.textLevel}),
			slog.NewJSONHandler(writer, &slog.HandlerOptions{Level: &format.jsonLevel})))
	}
	queue := &logQueue{lines: make(chan []byte, logQueueLength)}
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		queue.copyLines(output, newDirectLogger(output), stopping)
	}()
	return newDirectLogger(queue), func() {
		close(stopping)
		select {
		case <-stopped:
		case <-time.After(logFlushTimeout):
		}
	}
}

// logQueue is an io.Writer that queues each write as one line, or drops it if the queue is full.
type logQueue struct {
	lines     chan []byte
	dropCount atomic.Uint64
}

func (q *logQueue) Write(line []byte) (int, error) {
	select {
	case q.lines <- bytes.Clone(line):
	default:
		q.dropCount.Add(1)
	}
	return len(line), nil
}

// copyLines returns once stopping is closed and the queue is empty.
func (q *logQueue) copyLines(output io.Writer, directLogger *slog.Logger, stopping <-chan struct{}) {
	for {
		select {
		case line := <-q.lines:
			for range len(q.lines) { // one system call for a burst of lines
				line = append(line, <-q.lines...)
			}
			_, _ = output.Write(line)
			if dropCount := q.dropCount.Swap(0); dropCount > 0 {
				directLogger.Warn("log output is too slow", "dropped_line_count", dropCount)
			}
		case <-stopping:
			if len(q.lines) == 0 {
				return
			}
		}
	}
}
