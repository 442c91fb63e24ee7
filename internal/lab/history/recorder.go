package history

import (
	"sync"
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// MaxDeliveryGap is the longest interval between two packets of one DeliveryPeriod.
	MaxDeliveryGap = 2500 * time.Millisecond
	// maxDelayChange is the largest difference between a packet's delay and its period's MinDelay.
	maxDelayChange = time.Second
)

// Recorder collects the records of one site. The zero value is ready for use.
// It is safe for concurrent use, and recorders of different sites share nothing.
// The caller passes the records of each type in time order.
type Recorder struct {
	mutex     sync.Mutex
	tunnels   map[uint64]*tunnelState // by Delivery.getTunnelKey
	site      Site
	flowCount uint32 // includes discarded flows
}

// Delivery is a packet that passed the underlay and the receiver's NAT.
type Delivery struct {
	From scenario.UplinkID
	To   mesh.UplinkIndex
	// Ports are the public source and destination ports. A change reveals a NAT rebind.
	Ports                 [2]uint16
	SendTime, ArrivalTime time.Duration
}

func (d Delivery) getTunnelKey() uint64 {
	return uint64(d.From.Site)<<16 | uint64(d.From.Index)<<8 | uint64(d.To)
}

// tunnelState is the open DeliveryPeriod of one tunnel.
type tunnelState struct {
	periodIndex int32 // in Site.Deliveries
	ports       [2]uint16
	sendTime    time.Duration // of the newest packet
	arrivalTime time.Duration // of the newest packet
	minDelay    time.Duration
}

// RecordDelivery records a packet that reached the site. It allocates only for a new DeliveryPeriod.
func (r *Recorder) RecordDelivery(delivery Delivery) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delay := delivery.ArrivalTime - delivery.SendTime
	tunnel := r.tunnels[delivery.getTunnelKey()]
	switch {
	case tunnel == nil:
		if r.tunnels == nil {
			r.tunnels = map[uint64]*tunnelState{}
		}
		tunnel = &tunnelState{}
		r.tunnels[delivery.getTunnelKey()] = tunnel
	case delivery.SendTime < tunnel.sendTime:
		return // a reordered packet carries no newer measurement
	case delivery.Ports == tunnel.ports && delivery.ArrivalTime-tunnel.arrivalTime <= MaxDeliveryGap &&
		(delay-tunnel.minDelay).Abs() <= maxDelayChange:
		tunnel.sendTime, tunnel.arrivalTime, tunnel.minDelay = delivery.SendTime, delivery.ArrivalTime, min(tunnel.minDelay, delay)
		return
	default:
		r.closePeriod(tunnel)
	}
	*tunnel = tunnelState{
		periodIndex: int32(len(r.site.Deliveries)), ports: delivery.Ports,
		sendTime: delivery.SendTime, arrivalTime: delivery.ArrivalTime, minDelay: delay,
	}
	r.site.Deliveries = append(r.site.Deliveries, DeliveryPeriod{
		FromSite: delivery.From.Site, FromUplink: delivery.From.Index, ToUplink: delivery.To, Start: delivery.ArrivalTime,
	})
}

func (r *Recorder) closePeriod(tunnel *tunnelState) {
	period := &r.site.Deliveries[tunnel.periodIndex]
	period.End, period.MinDelay = tunnel.arrivalTime, tunnel.minDelay
}

// RecordFlow records a request and returns the Number that it assigned: 0 for the site's first flow, then 1, and so on.
func (r *Recorder) RecordFlow(flow Flow) uint32 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	flow.Number = r.flowCount
	r.flowCount++
	r.site.Flows = append(r.site.Flows, flow)
	return flow.Number
}

// RecordFlowEvent records an event of a flow that starts or ends at the site.
func (r *Recorder) RecordFlowEvent(event FlowEvent) { appendRecord(r, &r.site.FlowEvents, event) }

// RecordVersion records the gateway's applied version.
func (r *Recorder) RecordVersion(version AppliedVersion) { appendRecord(r, &r.site.Versions, version) }

// RecordEdit records an edit that has ended.
func (r *Recorder) RecordEdit(edit Edit) { appendRecord(r, &r.site.Edits, edit) }

// RecordConfig records the configuration that the gateway returned.
func (r *Recorder) RecordConfig(sample ConfigSample) { appendRecord(r, &r.site.Configs, sample) }

// RecordProcessChange records a new state of the gateway's process.
func (r *Recorder) RecordProcessChange(change ProcessChange) {
	appendRecord(r, &r.site.ProcessChanges, change)
}

// RecordTraffic records the site's byte counters.
func (r *Recorder) RecordTraffic(sample TrafficSample) { appendRecord(r, &r.site.Traffic, sample) }

// RecordUsage records the CPU time and memory of the gateway's process.
func (r *Recorder) RecordUsage(sample UsageSample) { appendRecord(r, &r.site.Usage, sample) }

func appendRecord[Record any](r *Recorder, records *[]Record, record Record) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	*records = append(*records, record)
}

// Finish returns the records and removes them from the recorder, so later calls do not change the result.
func (r *Recorder) Finish() Site {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, tunnel := range r.tunnels {
		r.closePeriod(tunnel)
	}
	site := r.site
	r.site, r.tunnels = Site{}, nil
	return site
}

// Discard frees the records so far, for a cluster that runs without a report. Flow numbers keep counting.
func (r *Recorder) Discard() { r.Finish() }
