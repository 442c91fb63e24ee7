package forwarder

import (
	"encoding/binary"
	"slices"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

// The packets of a shared address can move to a gateway that never saw their flow, and the remote gateway may have missed its end.
// So while the hosts of a cut-off flow other than TCP go on sending, a gateway that has it tells every site of their addresses.

// maxQueuedNoticeCount bounds the notices that wait for Advance. Their senders repeat them.
const maxQueuedNoticeCount = 1 << 14

// cutOffNotice has the key of its sender.
type cutOffNotice struct {
	record cutOffRecord
	sender mesh.SiteID
}

func encodeCutOffNotice(record cutOffRecord) []byte {
	payload, _ := binary.Append([]byte{byte(kindCutOffNotice)}, binary.BigEndian, record) // fails only for a type without a fixed size
	return payload
}

func parseCutOffNotice(payload []byte) (record cutOffRecord, ok bool) {
	if len(payload) != cutOffNoticeSize || !hasKind(payload, kindCutOffNotice) {
		return cutOffRecord{}, false
	}
	_, err := binary.Decode(payload[1:], binary.BigEndian, &record)
	return record, err == nil
}

// announceCutOff takes an entry that has had packets since its last visit.
func (f *Forwarder) announceCutOff(now mesh.Time, e *entry) {
	active, tuple := f.config.Load(), e.key.FiveTuple()
	if !e.control.isCutOff || e.isTCP() || f.options.SelectPath == nil || !isSharedAddress(active, tuple) && !isSharedAddress(active, tuple.Reverse()) {
		return
	}
	if e.isUnconfirmed() && e.control.origin.state != originQueried && f.mayHaveOpenedElsewhere(e) { // The answer may admit the flow.
		return
	}
	for _, site := range slices.Concat(listSitesOfAddress(active, tuple.Source.Addr()), listSitesOfAddress(active, tuple.Destination.Addr())) {
		if site == f.options.Site || site == 0 {
			continue
		}
		if path, ok := f.options.SelectPath(now, site); ok {
			notice := encodeCutOffNotice(cutOffRecord{Key: e.key, Initiator: e.initiator})
			f.control.queries.sendPayload(datapath.Route{Path: path, IsProbe: true}, 0, notice)
		}
	}
}

// handleCutOffNotice ignores any other payload.
func (w *ingress) handleCutOffNotice(route datapath.Route, payload []byte) {
	record, ok := parseCutOffNotice(payload)
	if ok && w.cutOffNotices.countItems() < maxQueuedNoticeCount && w.cutOffNotices.pushItem(cutOffNotice{record, route.Path.Site}, false) {
		w.options.Wake()
	}
}

// applyCutOffNotice can only deny, and only a flow of the sender's addresses that the active version denies.
func (f *Forwarder) applyCutOffNotice(now mesh.Time, table *flow.Table, notice cutOffNotice) {
	active, record, tuple := f.config.Load(), notice.record, notice.record.Key.FiveTuple()
	if !f.isLANOpen.Load() || tuple.Protocol == policy.ProtocolTCP || !active.OwnsAddress(notice.sender, tuple.Source.Addr()) {
		return
	}
	switch {
	case active.OwnsAddress(f.options.Site, tuple.Source.Addr()): // The sender shares the LAN.
		if record.Initiator == notice.sender {
			record.Initiator = f.options.Site
		}
	case active.OwnsAddress(f.options.Site, tuple.Destination.Addr()):
		record.Key = flow.NewTupleKey(tuple.Reverse())
		if record.Initiator != notice.sender {
			record.Initiator = f.options.Site
		}
	default:
		return
	}
	if e := f.addCutOff(now, record); e != nil && e.control.isTracked {
		e.control.activityTime = now
		if !e.control.isCutOff {
			e.confirmInitiator(record.Initiator)
			f.copyDecision(now, table, e)
			f.control.cutOffs.setMember(e, e.isDenied)
		}
	}
}
