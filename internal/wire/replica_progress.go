package wire

import "cmp"

// Progress is a point in the life of a replica group. The zero value is unknown.
type Progress struct {
	_        struct{} `cbor:",toarray"`
	Term     uint64
	Interval uint64 // counts heartbeat intervals on the clock of the leader of Term
}

// IsBehind reports whether p precedes other.
func (p Progress) IsBehind(other Progress) bool {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Interval, other.Interval)) < 0
}
