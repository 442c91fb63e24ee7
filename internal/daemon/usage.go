package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/conntrack"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/server/history"
	"pathmesh.example/pathmesh/internal/server/ipfix"
	"pathmesh.example/pathmesh/internal/sys/clock"
)

const (
	ipfixCollectorSetting = "ipfix_collector"
	// ipfixErrorLifetime exceeds the interval between the records of a connection, so a collector that stays down stays reported.
	ipfixErrorLifetime = time.Minute
	// ipfixMessagesPerSecond is 100 Mbit/s, or 170,000 records. With ipfixBurst, it keeps a second's records from filling the collector's socket.
	ipfixMessagesPerSecond = 10_000
	ipfixBurst             = 64
	// ipfixWriteTimeout drops the messages that a slow line has no room for.
	ipfixWriteTimeout = 5 * time.Millisecond
	// maxFinalReportCount is the number of connections whose counters a stop can report within a few milliseconds.
	maxFinalReportCount = 10_000
)

// usageReporter passes the byte counts of the forwarder's connections to the history and to the IPFIX collector.
type usageReporter struct {
	daemon *daemon
	meter  *history.TrafficMeter

	// The core's state, as of the last report.
	config           *config.Config
	interfaceIndexes [mesh.MaxUplinks]int

	collector  netip.AddrPort
	connection net.Conn      // nil without a collector, or a route to it
	writer     *ipfix.Writer // likewise
	hasError   bool
	errorTime  time.Time
	lossLog    rate.Sometimes
}

// reportUsage returns the meter that it feeds, or nil without a forwarder.
func (d *daemon) reportUsage() *history.TrafficMeter {
	if d.dataPlane == nil {
		return nil
	}
	r := &usageReporter{daemon: d, meter: new(history.TrafficMeter), lossLog: rate.Sometimes{Interval: time.Minute}}
	d.addTask(func(ctx context.Context) error {
		defer r.disconnect()
		for ticks := time.Tick(time.Second); ctx.Err() == nil; {
			select {
			case <-ticks:
				_ = d.loop.Call(ctx, r.readCore) // It fails only at the stop.
			case <-ctx.Done():
			}
			if r.config != nil && (ctx.Err() == nil || d.dataPlane.Connections().CountConnections() <= maxFinalReportCount) {
				r.report(ctx)
			}
		}
		return nil
	})
	return r.meter
}

func (r *usageReporter) readCore(_ mesh.Time, g *gateway.Gateway) {
	r.config = g.Config()
	for index := range r.interfaceIndexes {
		r.interfaceIndexes[index] = r.daemon.ports.GetLinkIndex(mesh.UplinkIndex(index))
	}
}

func (r *usageReporter) report(ctx context.Context) {
	now, wallTime := clock.Read(), time.Now()
	err := r.connect(ctx)
	addRecords := func(records []conntrack.Usage) {
		for index := range records {
			usage := &records[index]
			r.meter.AddTraffic(usage.Uplink, usage.Key.Segment, usage.Key.LocalEndpoint().Addr(), usage.Policy, usage.Sent.Bytes, usage.Received.Bytes)
			if r.writer != nil {
				r.exportUsage(now, wallTime, usage)
			}
		}
	}
	addRecords(r.daemon.breakout.TakeUsages())
	lostCount := r.daemon.dataPlane.Connections().CollectUsage(now, ctx.Err() != nil, addRecords)
	if lostCount > 0 {
		r.lossLog.Do(func() {
			r.daemon.logger.Warn("the history and IPFIX omit the bytes of some connections", "lost_record_count", lostCount)
		})
	}
	if r.writer != nil {
		err = r.writer.Flush(wallTime)
	}
	r.reportError(wallTime, err)
}

// reportError takes the result of a report, which may be nil.
func (r *usageReporter) reportError(wallTime time.Time, err error) {
	if err == nil {
		if r.hasError && wallTime.Sub(r.errorTime) >= ipfixErrorLifetime {
			r.hasError = false
			r.daemon.live.setError(ipfixCollectorSetting, nil)
		}
		return
	}
	if !errors.Is(err, syscall.ECONNREFUSED) { // The socket's source address may be gone.
		r.disconnect()
	}
	r.hasError, r.errorTime = true, wallTime
	// The outer error names the local port, so that each would be logged as a new one.
	r.daemon.live.setError(ipfixCollectorSetting, fmt.Errorf("send to %v: %w", r.collector, cmp.Or(errors.Unwrap(err), err)))
}

// connect follows the setting.
func (r *usageReporter) connect(ctx context.Context) error {
	if collector := r.daemon.live.get().IPFIXCollector; collector != r.collector {
		r.disconnect()
		r.collector, r.errorTime = collector, time.Time{}
	}
	if r.connection != nil || !r.collector.IsValid() {
		return nil
	}
	connection, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(r.collector))
	if err != nil {
		return err
	}
	limiter := rate.NewLimiter(ipfixMessagesPerSecond, ipfixBurst)
	r.connection, r.writer = connection, ipfix.NewWriter(writerFunc(func(message []byte) (int, error) {
		_ = limiter.Wait(ctx) // A stop does not wait.
		_ = connection.SetWriteDeadline(time.Now().Add(ipfixWriteTimeout))
		return connection.Write(message)
	}), uint32(r.daemon.site))
	return nil
}

func (r *usageReporter) disconnect() {
	if r.connection != nil {
		_ = r.connection.Close()
	}
	r.connection, r.writer = nil, nil
}

func (r *usageReporter) exportUsage(now mesh.Time, wallTime time.Time, usage *conntrack.Usage) {
	convertSecond := func(second uint32) time.Time {
		return wallTime.Add(min(time.Duration(second)*time.Second-time.Duration(now), 0))
	}
	record := ipfix.Record{
		Tuple: policy.FiveTuple{Protocol: policy.Protocol(usage.Key.Protocol), Source: usage.Key.LocalEndpoint(), Destination: usage.Key.RemoteEndpoint()},
		Start: convertSecond(usage.FirstSecond), End: convertSecond(usage.LastSecond + 1),
		InterfaceIndex: uint32(r.interfaceIndexes[usage.Uplink]), IsEgress: true, SegmentID: uint32(usage.Key.Segment),
	}
	if flowPolicy := r.config.Policies.ByID(usage.Policy); flowPolicy != nil {
		record.PolicyName = flowPolicy.Name
	}
	for _, counts := range [...]conntrack.Counts{usage.Sent, usage.Received} {
		if record.Bytes, record.Packets = counts.Bytes, counts.Packets; counts.Packets > 0 {
			r.writer.WriteRecord(wallTime, &record)
		}
		record.Tuple, record.IsEgress = record.Tuple.Reverse(), false
	}
}

// writerFunc implements io.Writer.
type writerFunc func(message []byte) (int, error)

func (f writerFunc) Write(message []byte) (int, error) { return f(message) }
