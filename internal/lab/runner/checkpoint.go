package runner

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"pathmesh.example/pathmesh/internal/lab/emulator"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/hosts"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// checkpointInterval bounds the records that are lost with a host, and so the uncertainty of that loss's time.
	checkpointInterval   = 200 * time.Millisecond
	checkpointsPerSecond = int(time.Second / checkpointInterval)
	// restartCountSize is the size of the sender's restart count, which precedes the next part of its gob stream in a frame.
	restartCountSize = 2
)

// checkpoint is what a host's process has recorded since its previous one.
type checkpoint struct {
	// Time is the lab time until which the process's records are complete.
	Time         time.Duration
	IsFinal      bool
	HasLostDisks bool // the process is a restarted one, and found no data of its gateways
	Sites        map[mesh.SiteID]history.Batch
	Leaders      []history.LeaderSample
	// Disturbances are in lab time. Those without a Site apply to all of the host's.
	Disturbances     []history.Disturbance
	ObservationDelay time.Duration
	Health           *Health // since the process began to play; nil in most checkpoints
}

// checkpointWriter encodes the checkpoints of this process as one stream.
type checkpointWriter struct {
	buffer  bytes.Buffer
	encoder *gob.Encoder

	mutex   sync.Mutex
	leaders []history.LeaderSample // guarded by mutex; since the last checkpoint
}

// runCheckpoints samples the host's health, logs the progress and passes the records to the root, until the end of the run.
func (c *Cluster) runCheckpoints() error {
	// The hosts take turns, so that no clock probe waits at the root for all others.
	offset := checkpointInterval * time.Duration(c.group.Index()) / time.Duration(c.group.HostCount())
	progressTime := c.playbackStart.Truncate(progressInterval) + progressInterval
	var recentPackets emulator.Statistics // since the last progress line
	var settledHealth *Health
	for index := 0; c.Now() < c.scenario.EndTime(); index++ {
		dueTime := min((c.Now()-offset+checkpointInterval).Truncate(checkpointInterval)+offset, c.scenario.EndTime())
		if err := sleep(c.ctx, dueTime-c.Now()); err != nil {
			return err
		}
		packets, err := c.sampleHealth()
		if err != nil {
			return err
		}
		if recentPackets.Add(packets); c.Now() >= progressTime {
			c.logProgress(progressTime, recentPackets)
			recentPackets, progressTime = emulator.Statistics{}, c.Now().Truncate(progressInterval)+progressInterval
		}
		if c.group.IsRoot() {
			continue
		}
		next := c.takeCheckpoint(false)
		// A failure is reported a second late. A gateway that ends together with this process has not crashed.
		if index%checkpointsPerSecond == 0 {
			next.Health, settledHealth = settledHealth, new(c.monitor.readHealth())
		}
		if err := c.sendCheckpoint(next); err != nil {
			return err
		}
	}
	return nil
}

// takeCheckpoint drains the records. For the final one, all workers must have stopped.
func (c *Cluster) takeCheckpoint(isFinal bool) checkpoint {
	next := checkpoint{IsFinal: isFinal, HasLostDisks: c.hasLostDisks, Sites: map[mesh.SiteID]history.Batch{}}
	drainTime := scenario.Forever
	if isFinal {
		next.Health = new(c.monitor.readHealth())
	} else {
		drainTime = c.group.Now()
		c.emulator.RecordDeliveries() // A decision needs the packets on which it rests.
	}
	for id, site := range c.sites {
		next.Sites[id] = site.drainRecords(drainTime)
	}
	next.Disturbances, next.ObservationDelay = c.drainDisturbances(drainTime)
	w := &c.checkpoints
	w.mutex.Lock()
	defer w.mutex.Unlock()
	next.Leaders, w.leaders, next.Time = w.leaders, nil, c.group.Now()
	return next
}

func (w *checkpointWriter) addLeader(sample history.LeaderSample) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.leaders = append(w.leaders, sample)
}

// sendCheckpoint must not be called on the root. Calls must be serialized.
func (c *Cluster) sendCheckpoint(next checkpoint) error {
	w := &c.checkpoints
	if w.encoder == nil {
		w.encoder = gob.NewEncoder(&w.buffer)
	}
	w.buffer.Reset()
	w.buffer.Write(binary.BigEndian.AppendUint16(nil, uint16(c.group.RestartCount())))
	if err := w.encoder.Encode(next); err != nil {
		return fmt.Errorf("encode this host's records: %w", err)
	}
	c.group.QueueForRoot(hosts.KindRecords, w.buffer.Bytes())
	c.group.FlushToRoot()
	return nil
}

// hostProcess identifies one process of the lab.
type hostProcess struct {
	hostIndex, restartCount int
}

// checkpointStore holds the streams that the root has received. It decodes nothing during the run, when the root must keep time.
type checkpointStore struct {
	mutex   sync.Mutex
	streams map[hostProcess][]io.Reader
}

func (s *checkpointStore) handleFrame(hostIndex int, payload []byte) error {
	if len(payload) < restartCountSize {
		return fmt.Errorf("frame length %d, expected at least %d", len(payload), restartCountSize)
	}
	process := hostProcess{hostIndex: hostIndex, restartCount: int(binary.BigEndian.Uint16(payload))}
	part := bytes.NewReader(bytes.Clone(payload[restartCountSize:]))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.streams == nil {
		s.streams = map[hostProcess][]io.Reader{}
	}
	s.streams[process] = append(s.streams[process], part)
	return nil
}

// takeCheckpoints removes the stream of process and decodes it. It is safe for concurrent use.
func (s *checkpointStore) takeCheckpoints(process hostProcess) (checkpoints []checkpoint, err error) {
	s.mutex.Lock()
	decoder := gob.NewDecoder(io.MultiReader(s.streams[process]...))
	delete(s.streams, process)
	s.mutex.Unlock()
	for {
		var next checkpoint
		if err := decoder.Decode(&next); errors.Is(err, io.EOF) {
			return checkpoints, nil
		} else if err != nil {
			return checkpoints, fmt.Errorf("decode the records of host %d: %w", process.hostIndex, err)
		}
		checkpoints = append(checkpoints, next)
	}
}
