package history

import (
	"net/netip"
	"sync"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// Recorder collects the records of one site. The zero value is ready for use.
// It is safe for concurrent use, and recorders of different sites share nothing.
// The caller passes the records of each type, and the deliveries of each tunnel, in time order.
type Recorder struct {
	mutex      sync.Mutex
	deliveries deliveryLog
	site       Site
	flowCount  uint32               // includes discarded flows
	openRoutes map[netip.Prefix]int // the index of each prefix's last period, if that is of the running process
}

// RecordDelivery records a packet that reached the site. In the steady state it allocates only for a new DeliveryPeriod.
func (r *Recorder) RecordDelivery(delivery Delivery) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.deliveries.addDelivery(delivery)
}

// RecordSenderRestart makes the first packet that sender sends after restartTime begin a DeliveryPeriod, because P6 counts from that packet.
func (r *Recorder) RecordSenderRestart(sender mesh.SiteID, restartTime time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.deliveries.addRestart(sender, restartTime)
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
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.site.ProcessChanges = append(r.site.ProcessChanges, change); change.State == ProcessStopped {
		r.openRoutes = nil
	}
}

// RecordTraffic records the site's byte counters.
func (r *Recorder) RecordTraffic(sample TrafficSample) { appendRecord(r, &r.site.Traffic, sample) }

// RecordUsage records the CPU time and memory of the gateway's process.
func (r *Recorder) RecordUsage(sample UsageSample) { appendRecord(r, &r.site.Usage, sample) }

// RecordScheduler records the kernel's account of the gateway's process.
func (r *Recorder) RecordScheduler(sample SchedulerSample) {
	appendRecord(r, &r.site.Scheduler, sample)
}

func appendRecord[Record any](r *Recorder, records *[]Record, record Record) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	*records = append(*records, record)
}

// Finish returns the records and removes them from the recorder, so later calls do not change the result.
func (r *Recorder) Finish() Site {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	site := r.site
	site.Deliveries, r.site, r.openRoutes = r.deliveries.drainPeriods(), Site{}, nil
	return site
}

// Discard frees the records so far, for a cluster that runs without a report. Flow numbers keep counting.
func (r *Recorder) Discard() { r.Finish() }
