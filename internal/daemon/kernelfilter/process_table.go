package kernelfilter

import (
	"encoding/binary"
	"fmt"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/google/nftables/xt"
)

// The numbers of the netfilter queues that the gateway reads.
const (
	// CandidateQueue gets the first packet of each connection that may break out.
	CandidateQueue uint16 = 7470
	// DNSQueue gets the answers of the applications' resolvers.
	DNSQueue         uint16 = 7471
	firstUplinkQueue uint16 = 7472
)

// queuePacket passes the packet to the process that reads the queue with number, or to the next chain if none does.
// It is the target of iptables, which kernels without CONFIG_NFT_QUEUE have too.
func queuePacket(number uint16) clause {
	const revision, queueCount, flagBypass = 3, 1, 1
	var info xt.Unknown
	for _, field := range []uint16{number, queueCount, flagBypass, 0} { // The last one is padding.
		info = binary.NativeEndian.AppendUint16(info, field)
	}
	return clause{&expr.Target{Name: "NFQUEUE", Rev: revision, Info: &info}}
}

// newProcessTable returns a table that ends with the process, and that no other program can change.
func newProcessTable(suffix string) *nftables.Table {
	return &nftables.Table{Family: nftables.TableFamilyINet, Name: lockedTable.Name + "_" + suffix, Flags: nftables.TableFlagOwner}
}

// processTable holds the socket that owns a result of newProcessTable.
type processTable struct{ conn *nftables.Conn }

// update makes the changes of build in one transaction.
func (t *processTable) update(table *nftables.Table, build func(*rulesetBuilder)) (err error) {
	if t.conn == nil {
		t.conn, err = nftables.New(nftables.AsLasting())
	}
	if err == nil {
		build(&rulesetBuilder{conn: t.conn, table: table})
		err = t.conn.Flush()
	}
	if err != nil {
		return fmt.Errorf("install the nftables table inet %s, which requires CONFIG_NFT_COMPAT and CONFIG_NETFILTER_XT_TARGET_NFQUEUE: %w",
			table.Name, err)
	}
	return nil
}

// Remove deletes the table, if it exists.
func (t *processTable) Remove() {
	if t.conn != nil {
		_ = t.conn.CloseLasting()
	}
	t.conn = nil
}
