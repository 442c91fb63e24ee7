// Package dnswatch reads the DNS answers that the gateway passes to its LANs, each before its client gets it.
package dnswatch

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/daemon/kernelfilter"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/dnsnames"
	"pathmesh.example/pathmesh/internal/sys/nfqueue"
	"pathmesh.example/pathmesh/internal/sys/wakeup"
)

const (
	// The file is written at most each minSaveInterval, and for at most one part in saveCostFactor of the time.
	minSaveInterval = time.Second
	saveCostFactor  = 100
)

// Options configures a Watcher.
type Options struct {
	Names *dnsnames.Table
	// Path is a file that keeps Names across a restart, after which clients do not ask again. Its times are valid until a reboot.
	Path   string
	Logger *slog.Logger
	// SetProblem receives why no name can be learned, or nil.
	SetProblem func(err error)
}

// Watcher is idle while no application has a domain. It is safe for concurrent use.
type Watcher struct {
	options  Options
	input    atomic.Pointer[input]
	changes  chan struct{} // of Names
	reader   sync.WaitGroup
	streams  dnsnames.Streams // belongs to the reader
	restorer sync.WaitGroup

	mutex       sync.Mutex
	table       kernelfilter.DNSTable
	queue       *nfqueue.Queue // nil until it is needed
	isInstalled bool           // table has the rules for input
	isClosed    bool
}

type input struct {
	applications  *policy.Applications
	segmentByLink map[int]mesh.SegmentID
}

// New begins to restore the names of the previous process, which a planned restart must not wait for. The caller must call Close.
func New(options Options) *Watcher {
	w := &Watcher{options: options, changes: make(chan struct{}, 1), isInstalled: true}
	w.input.Store(new(input))
	w.restorer.Go(func() { restoreNames(options) })
	return w
}

func restoreNames(options Options) {
	var entries []dnsnames.Entry
	content, err := os.ReadFile(options.Path)
	if err == nil {
		err = json.Unmarshal(content, &entries)
	}
	if err == nil {
		options.Names.Restore(entries)
	} else if !errors.Is(err, fs.ErrNotExist) {
		options.Logger.Warn("the learned addresses of the applications are lost", "path", options.Path, "error", err)
	}
}

// SetInput takes the segment of each LAN by the index of its interface. It returns once the kernel passes their answers to the Watcher.
func (w *Watcher) SetInput(applications *policy.Applications, segmentByLink map[int]mesh.SegmentID) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	previous, resolvers := w.input.Swap(&input{applications, segmentByLink}), applications.ListResolvers()
	isSame := slices.Equal(resolvers, previous.applications.ListResolvers()) && maps.Equal(segmentByLink, previous.segmentByLink)
	if w.isClosed || w.isInstalled && isSame {
		return
	}
	var err error
	if len(resolvers) == 0 {
		w.table.Remove()
	} else if err = w.openQueueLocked(); err == nil {
		err = w.table.Install(resolvers, slices.Sorted(maps.Keys(segmentByLink)))
	}
	w.isInstalled = err == nil
	w.options.SetProblem(err)
}

func (w *Watcher) openQueueLocked() (err error) {
	if w.queue != nil {
		return nil
	}
	if w.queue, err = nfqueue.Open(nfqueue.Options{Number: kernelfilter.DNSQueue, FailsOpen: true, KeepsOffloads: true}); err == nil {
		w.reader.Go(w.readAnswers)
	}
	return err
}

func (w *Watcher) readAnswers() {
	verdicts := w.queue.NewVerdicts()
	for w.queue.Read(time.Time{}, func(packet *nfqueue.Packet) {
		w.learnNames(packet)
		verdicts.AcceptPacket(packet.ID)
	}) {
		verdicts.Flush()
	}
}

func (w *Watcher) learnNames(packet *nfqueue.Packet) {
	var header ippacket.Header
	current := w.input.Load()
	segment, isToLAN := current.segmentByLink[packet.OutputLink]
	// A host can send a packet with the resolver's address to the gateway, for another host of its LAN.
	if !isToLAN || packet.InputLink == packet.OutputLink || !header.Parse(packet.Data) {
		return
	}
	messages := [][]byte{header.GetTransportPayload(packet.Data)}
	if tuple := header.Tuple; tuple.Protocol == policy.ProtocolTCP {
		key := mesh.NewConnectionKey(segment, uint8(tuple.Protocol), tuple.Destination, tuple.Source)
		if header.TCPFlags&ippacket.FlagSYN != 0 {
			header.TCPSequence++
			w.streams.Open(key, header.TCPSequence)
		}
		if messages = w.streams.ListMessages(key, header.TCPSequence, messages[0]); header.TCPFlags&(ippacket.FlagFIN|ippacket.FlagRST) != 0 {
			w.streams.Close(key)
		}
	}
	for _, message := range messages {
		if w.options.Names.Learn(segment, header.Tuple.Source.Addr(), dnsnames.ParseAnswer(message), current.applications) {
			wakeup.Send(w.changes)
		}
	}
}

// Run saves the names after each change, until ctx is done.
func (w *Watcher) Run(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-w.changes:
			startTime := time.Now()
			w.saveNames()
			select {
			case <-ctx.Done():
			case <-time.After(max(minSaveInterval, saveCostFactor*time.Since(startTime))):
			}
		}
	}
}

// saveNames does not wait for a disk, because the file need not outlast a reboot.
func (w *Watcher) saveNames() {
	w.restorer.Wait()
	content, err := json.Marshal(w.options.Names.ListEntries())
	if err == nil {
		err = os.WriteFile(w.options.Path+".new", content, 0o600)
	}
	if err == nil {
		err = os.Rename(w.options.Path+".new", w.options.Path)
	}
	if err != nil {
		w.options.Logger.Warn("a restart would lose learned addresses of the applications", "error", err)
	}
}

// Close lets the answers pass unread, and saves the names. Run must have returned.
func (w *Watcher) Close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isClosed = true
	if w.table.Remove(); w.queue != nil {
		w.queue.Close()
	}
	if w.reader.Wait(); len(w.changes) > 0 {
		w.saveNames()
	}
}
