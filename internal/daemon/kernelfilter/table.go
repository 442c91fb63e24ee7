package kernelfilter

import (
	"errors"
	"fmt"
	"reflect"
	"sync"

	"github.com/google/nftables"
	"golang.org/x/sys/unix"
)

var ownTable = &nftables.Table{Family: nftables.TableFamilyINet, Name: "pathmesh"}

// Table is the table of the calling thread's network namespace. The zero value is ready for use, and safe for concurrent use.
type Table struct {
	mutex sync.Mutex
	spec  Spec
	// generation is the kernel's count of the changes to all tables, as of the last installation.
	generation uint32
	monitor    monitor
}

// Install atomically replaces the table, unless neither spec nor any table has changed since the last call.
func (t *Table) Install(spec Spec) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	conn := new(nftables.Conn)
	current, err := conn.GetGen()
	if err == nil && (current.ID != t.generation || !reflect.DeepEqual(spec, t.spec)) {
		queueDeletion(conn)
		conn.AddTable(ownTable)
		addRuleset(conn, spec)
		if err = conn.Flush(); err == nil {
			// After a concurrent change the kernel's count is higher, so the next call installs the table again.
			t.spec, t.generation, t.monitor = spec, current.ID+1, monitor{}
		}
	}
	if err != nil {
		return fmt.Errorf("install the nftables table inet %s: %w", ownTable.Name, err)
	}
	return nil
}

// Remove deletes the table if it exists.
func Remove() error {
	conn := new(nftables.Conn)
	queueDeletion(conn)
	// A kernel without netfilter, or without nftables, has no table.
	if err := conn.Flush(); err != nil && !errors.Is(err, unix.EPROTONOSUPPORT) && !errors.Is(err, unix.EOPNOTSUPP) {
		return fmt.Errorf("delete the nftables table inet %s: %w", ownTable.Name, err)
	}
	return nil
}

// queueDeletion first adds the table, because deleting one that does not exist would fail the batch.
func queueDeletion(conn *nftables.Conn) { conn.DelTable(conn.AddTable(ownTable)) }
