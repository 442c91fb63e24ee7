package daemon

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/tundevice"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/systemd"
	"pathmesh.example/pathmesh/internal/transport"
)

// A planned restart hands the next program a set of descriptors: the queues of the TUN devices, the UDP sockets, the socket that owns the
// locked filter, the present executable, and a file in memory with a handoverState. The kernel queues the packets that arrive meanwhile.

const (
	// descriptorsVariable lists the descriptors that the previous program has left open. Later releases read it too.
	descriptorsVariable = "PATHMESH_INHERITED_DESCRIPTORS"
	stateFileName       = "pathmesh-handover"
	// drainTimeout bounds the wait for the packets that are queued for a saturated uplink, because calls wait too.
	drainTimeout = 5 * time.Millisecond
)

// handoverState is encoded with gob, which lets a later release add fields. Existing ones keep their names and types.
type handoverState struct {
	LocalKey     [32]byte // the public key to which Sessions belong
	Ports        []uplink.ExportedPort
	Sessions     []transport.ExportedSession
	Counters     map[mesh.SiteID]*datapath.SessionCounters
	ExportTables []uint32
}

// handover is what this program collects for the next one while it stops.
type handover struct {
	state       handoverState
	descriptors []int
}

// keepDescriptor ignores a failure, because the next program creates what it lacks.
func (h *handover) keepDescriptor(descriptor uintptr) {
	if copied, err := unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, unix.Stderr+1); err == nil {
		h.descriptors = append(h.descriptors, copied)
	}
}

// stopReading is the cleanup that precedes the closing of the ports. Packets pass until then.
func (d *daemon) stopReading() {
	h := d.handover
	if h == nil {
		return
	}
	if d.devices != nil {
		d.devices.VisitDescriptors(h.keepDescriptor)
		d.routeInstaller.VisitLockDescriptor(h.keepDescriptor)
		d.devices.StopReading()
	}
	h.state.Ports = d.ports.ExportPorts(h.keepDescriptor)
	if d.dataPlane != nil {
		d.dataPlane.Drain(drainTimeout)
	}
}

// finishHandover returns the descriptors for the next program. It must follow all cleanups, so that no counter advances afterwards.
func (d *daemon) finishHandover() []int {
	h := d.handover
	if d.codec != nil {
		h.state.LocalKey = d.key.Public().Exchange
		h.state.Sessions, h.state.Counters = d.gateway.Transport().ExportSessions(), d.codec.ExportCounters()
	}
	for _, tables := range d.live.get().Routes {
		h.state.ExportTables = append(h.state.ExportTables, tables.ExportTable)
	}
	if err := errors.Join(h.keepState(), h.keepFile("/proc/self/exe")); err != nil {
		d.logger.Warn("the handover is incomplete", "error", err)
	}
	return h.descriptors
}

func (h *handover) keepFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	h.keepDescriptor(file.Fd())
	return file.Close()
}

func (h *handover) keepState() error {
	descriptor, err := unix.MemfdCreate(stateFileName, unix.MFD_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), stateFileName)
	defer file.Close()
	if err := gob.NewEncoder(file).Encode(&h.state); err != nil {
		return err
	}
	h.keepDescriptor(file.Fd())
	return nil
}

// Inheritance is what the previous program has left, if anything.
type Inheritance struct {
	state  handoverState
	queues *tundevice.InheritedQueues
	ports  *uplink.InheritedPorts
	// previousProgram is nil once this program has started.
	previousProgram *os.File
	// hasGuard means that the kernel still has the previous program's guard and routes, so forwarding need not wait for them.
	hasGuard bool
	// waitForFilter returns once the previous program's locked filter is gone. The kernel needs tens of milliseconds for that.
	waitForFilter func()
	err           error // costs only time, so Run logs it
}

// TakeInheritance takes the descriptors of a restart in place or through systemd. It must precede the start of any other program.
func TakeInheritance() *Inheritance {
	descriptors, err := systemd.TakeStoredDescriptors()
	for text := range strings.FieldsSeq(os.Getenv(descriptorsVariable)) {
		if descriptor, err := strconv.Atoi(text); err == nil && descriptor > unix.Stderr {
			descriptors = append(descriptors, descriptor)
		}
	}
	_ = os.Unsetenv(descriptorsVariable) // fails only for an invalid name
	inherited := newInheritance(descriptors)
	inherited.err = errors.Join(err, inherited.err)
	return inherited
}

func newInheritance(descriptors []int) *Inheritance {
	inherited := new(Inheritance)
	descriptors = slices.DeleteFunc(descriptors, func(descriptor int) bool {
		unix.CloseOnExec(descriptor)
		return inherited.takeRegularFile(descriptor)
	})
	inherited.ports, descriptors = uplink.NewInheritedPorts(inherited.state.Ports, descriptors)
	queues, others := tundevice.NewInheritedQueues(descriptors)
	var closing sync.WaitGroup
	for _, descriptor := range others {
		closing.Go(func() { _ = unix.Close(descriptor) })
	}
	inherited.queues, inherited.hasGuard, inherited.waitForFilter = queues, len(others) < len(descriptors), closing.Wait
	return inherited
}

// takeRegularFile reports whether descriptor is the executable or the state's file.
func (i *Inheritance) takeRegularFile(descriptor int) bool {
	var status unix.Stat_t
	if unix.Fstat(descriptor, &status) != nil || status.Mode&unix.S_IFMT != unix.S_IFREG {
		return false
	}
	path := getDescriptorPath(descriptor)
	file := os.NewFile(uintptr(descriptor), path)
	if target, _ := os.Readlink(path); !strings.HasPrefix(target, "/memfd:"+stateFileName) {
		i.previousProgram = file
		return true
	}
	defer file.Close()
	if i.state, i.err = consumeState(file); i.err != nil {
		i.state = handoverState{}
	}
	return true
}

func getDescriptorPath(descriptor int) string { return "/proc/self/fd/" + strconv.Itoa(descriptor) }

// consumeState empties file before any key is used. systemd may pass it to another process after a crash, which would repeat nonces.
func consumeState(file *os.File) (state handoverState, err error) {
	err = gob.NewDecoder(bufio.NewReader(io.NewSectionReader(file, 0, math.MaxInt64))).Decode(&state)
	if err = errors.Join(err, file.Truncate(0)); err != nil {
		return state, fmt.Errorf("read the previous program's state: %w", err)
	}
	return state, nil
}

// adoptSessions must precede the first packet.
func (d *daemon) adoptSessions(now mesh.Time) {
	state := &d.inherited.state
	if d.codec == nil || state.LocalKey != d.key.Public().Exchange {
		state.Sessions, state.Counters = nil, nil
		return
	}
	state.Sessions = slices.DeleteFunc(state.Sessions, func(session transport.ExportedSession) bool { return state.Counters[session.Site] == nil })
	d.codec.InheritCounters(state.Counters)
	d.gateway.Transport().AdoptSessions(now, state.Sessions)
	clear(state.Sessions)
	state.Sessions, state.Counters = nil, nil
}
