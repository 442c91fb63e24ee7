package store

import (
	"fmt"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// stallTimeout leaves an edit the time for an election and a second proposal.
const stallTimeout = 2 * time.Second

var errStalled = fmt.Errorf("a write to the disk has not completed within %v", stallTimeout)

// Monitor is a Storage and a mesh.Executor that detects a disk that hangs. Its jobs may compute for any time.
// They stall in a write, or behind a job that another user submitted to the underlying executor.
type Monitor struct {
	Storage
	executor mesh.Executor

	isComputing atomic.Bool
	stepCount   atomic.Uint64 // of the jobs and writes that have begun or ended

	pendingCount  atomic.Int64
	lastStepCount uint64
	progressTime  mesh.Time
	isStalled     bool
}

// NewMonitor wraps storage, and the executor on which it is written.
func NewMonitor(storage Storage, executor mesh.Executor) *Monitor {
	return &Monitor{Storage: storage, executor: executor}
}

// Advance samples the progress. Calls of Advance and CheckProgress must be serialized.
func (m *Monitor) Advance(now mesh.Time) {
	isWaiting := m.pendingCount.Load() > 0 && !m.isComputing.Load()
	switch stepCount := m.stepCount.Load(); {
	case !isWaiting:
		m.progressTime = 0
	case m.progressTime == 0 || stepCount != m.lastStepCount:
		m.progressTime, m.lastStepCount = now, stepCount
	}
	m.isStalled = isWaiting && now.Sub(m.progressTime) >= stallTimeout
}

// CheckProgress returns an error if the last Advance found the disk stalled.
func (m *Monitor) CheckProgress() error {
	if m.isStalled {
		return errStalled
	}
	return nil
}

// Submit implements mesh.Executor.
func (m *Monitor) Submit(job func() error, onDone func(now mesh.Time, err error)) {
	m.pendingCount.Add(1)
	m.executor.Submit(func() error {
		defer m.pendingCount.Add(-1)
		return m.runStep(true, job)
	}, onDone)
}

// RunWrite times a write that a job makes.
func (m *Monitor) RunWrite(write func() error) error { return m.runStep(false, write) }

func (m *Monitor) runStep(isComputing bool, step func() error) error {
	defer m.isComputing.Store(m.isComputing.Swap(isComputing))
	m.stepCount.Add(1)
	defer m.stepCount.Add(1)
	return step()
}

// ReplaceFile implements Storage.
func (m *Monitor) ReplaceFile(name string, data []byte) error {
	return m.RunWrite(func() error { return m.Storage.ReplaceFile(name, data) })
}

// AppendFile implements Storage.
func (m *Monitor) AppendFile(name string, offset int, data []byte) error {
	return m.RunWrite(func() error { return m.Storage.AppendFile(name, offset, data) })
}

// WriteBoundFile implements Storage.
func (m *Monitor) WriteBoundFile(name string, data []byte) error {
	return m.RunWrite(func() error { return m.Storage.WriteBoundFile(name, data) })
}
