package kernelfilter

import (
	"errors"
	"fmt"
	"reflect"
	"sync"

	"github.com/google/nftables"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

var (
	// ownTable outlasts the process, and has the counters.
	ownTable = &nftables.Table{Family: nftables.TableFamilyINet, Name: "pathmesh"}
	// lockedTable has the same verdicts. No other program can change or flush it, and the kernel deletes it with its socket.
	// One table with the flags owner and persist would need Linux 6.9, and the previous release could not replace it.
	lockedTable = &nftables.Table{Family: nftables.TableFamilyINet, Name: "pathmesh_locked", Flags: nftables.TableFlagOwner}
)

// Table is the table of the calling thread's network namespace. The zero value is ready for use, and safe for concurrent use.
type Table struct {
	mutex sync.Mutex
	spec  Spec
	// content is that of ownTable after the last installation, and zero if it is unknown.
	content digest
	// generation is the kernel's count of the changes to all tables, as of the last comparison with content.
	generation uint32
	monitor    monitor

	lockConn   *nftables.Conn // owns lockedTable; nil before the first call of Lock
	lockSocket *netlink.Conn  // of lockConn
	lockedSpec *Spec
}

// Install atomically replaces the table, unless it already has the content for spec.
// A replacement resets the counters, and makes the kernel drop the packets that wait in any NFQUEUE.
func (t *Table) Install(spec Spec) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	conn, err := nftables.New(nftables.AsLasting())
	if err == nil {
		defer func() { _ = conn.CloseLasting() }()
		err = t.install(conn, spec)
	}
	if err != nil {
		return fmt.Errorf("install the nftables table inet %s: %w", ownTable.Name, err)
	}
	return nil
}

func (t *Table) install(conn *nftables.Conn, spec Spec) error {
	current, err := conn.GetGen()
	if err != nil {
		return err
	}
	isSameSpec := t.content != digest{} && reflect.DeepEqual(spec, t.spec)
	if isSameSpec && current.ID == t.generation {
		return nil
	}
	t.monitor.followFirewalls(conn)
	if isSameSpec && digestTable(conn, spec) == t.content {
		t.generation = current.ID
		return nil
	}
	t.content = digest{}
	replaceTable(conn, ownTable, spec)
	if err := conn.Flush(); err != nil {
		return err
	}
	t.spec, t.generation = spec, current.ID+1
	if zones := spec.listZoneChains(); len(zones) > 0 {
		socket, err := netlink.Dial(unix.NETLINK_NETFILTER, nil)
		if err != nil {
			return err
		}
		defer socket.Close()
		if err := addZoneRules(socket, ownTable, zones); err != nil {
			return err
		}
		t.generation++
	}
	t.monitor.resetCounts()
	// After a concurrent change the digest may not be that of spec. Its notification then causes another installation.
	content := digestTable(conn, spec)
	if later, err := conn.GetGen(); err == nil && later.ID == t.generation {
		t.content = content
	}
	return nil
}

// Lock also enforces spec in a table that other programs cannot change, until Unlock is called or the process ends.
// It does nothing on a kernel before 5.12, whose tables have no owner.
func (t *Table) Lock(spec Spec) (err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.lockedSpec != nil && reflect.DeepEqual(spec, *t.lockedSpec) {
		return nil
	}
	if t.lockConn == nil {
		t.lockConn, err = nftables.New(nftables.AsLasting(), nftables.WithSockOptions(func(conn *netlink.Conn) error {
			// With an option, package nftables no longer fits the buffers to each batch. These are limits, and allocate nothing.
			const bufferSize = 256 << 20
			t.lockSocket = conn
			return errors.Join(conn.SetWriteBuffer(bufferSize), conn.SetReadBuffer(bufferSize))
		}))
	}
	if err == nil {
		replaceTable(t.lockConn, lockedTable, spec)
		if err = t.lockConn.Flush(); err == nil {
			err = addZoneRules(t.lockSocket, lockedTable, spec.listZoneChains())
		}
	}
	if err != nil && !errors.Is(err, unix.EOPNOTSUPP) {
		return fmt.Errorf("install the nftables table inet %s: %w", lockedTable.Name, err)
	}
	t.lockedSpec = &spec
	return nil
}

// VisitLockDescriptor calls visit with the socket that owns the table of Lock, if there is one. The table lasts while any copy of that is open.
func (t *Table) VisitLockDescriptor(visit func(descriptor uintptr)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.lockConn == nil {
		return
	}
	if socket, err := t.lockSocket.SyscallConn(); err == nil {
		_ = socket.Control(visit) // It fails only for a closed socket.
	}
}

// Unlock deletes the table of Lock.
func (t *Table) Unlock() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.lockConn != nil {
		_ = t.lockConn.CloseLasting()
	}
	t.lockConn, t.lockedSpec = nil, nil
}

// Remove deletes the table of Install if it exists.
func Remove() error {
	conn := new(nftables.Conn)
	queueDeletion(conn, ownTable)
	// A kernel without netfilter, or without nftables, has no table.
	if err := conn.Flush(); err != nil && !errors.Is(err, unix.EPROTONOSUPPORT) && !errors.Is(err, unix.EOPNOTSUPP) {
		return fmt.Errorf("delete the nftables table inet %s: %w", ownTable.Name, err)
	}
	return nil
}

func replaceTable(conn *nftables.Conn, table *nftables.Table, spec Spec) {
	queueDeletion(conn, table)
	addRuleset(conn, conn.AddTable(table), spec)
}

// queueDeletion first adds the table, because deleting one that does not exist would fail the batch.
func queueDeletion(conn *nftables.Conn, table *nftables.Table) { conn.DelTable(conn.AddTable(table)) }
