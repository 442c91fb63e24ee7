package history

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

func TestTrafficNamesTheLargestUsersAndKeepsTheTotal(t *testing.T) {
	t.Parallel()
	const smallHostCount, minuteCount = 10_000, 3
	f := newFixture(t, 7)
	meter := new(TrafficMeter)
	f.source.recorder.options.Traffic = meter
	for range minuteCount {
		for index := range smallHostCount {
			host := netip.AddrFrom4([4]byte{10, 1, byte(index >> 8), byte(index)})
			meter.AddTraffic(mesh.UplinkIndex(index%2), mesh.DefaultSegment, host, policy.ID(index%200), 100, 0)
			meter.AddTraffic(lte, mesh.DefaultSegment, callerAddress, policy.DefaultID, 1, 5)
		}
		f.RunFor(time.Minute + minRoundInterval)
	}
	query := Query{Period: Period{testEpoch, f.getWallTime(f.Now)}}
	result := searchStore(t, f.source.store, query, f.source.recorder.CopyInterval(f.Now))
	for expectedUser, records := range map[TrafficUser][]TrafficRecord{
		{Uplink: lte, Host: callerAddress}: result.HostTraffic, {Uplink: lte, HasPolicy: true, Policy: policy.DefaultID}: result.PolicyTraffic,
	} {
		records = KeepLargestTraffic(records, 2)
		var total uint64
		for _, record := range records {
			total += record.SentBytes
		}
		expected := TrafficRecord{User: expectedUser, SentBytes: minuteCount * smallHostCount, ReceivedBytes: 5 * minuteCount * smallHostCount}
		if len(records) != 7 || !records[2].User.IsRest() || records[6] != expected || total != 101*minuteCount*smallHostCount {
			t.Errorf("records %+v with %d bytes sent, expected two users and the rest on two uplinks, and then %+v", records, total, expected)
		}
	}
	query.Prefix = netip.PrefixFrom(callerAddress, 32)
	result = searchStore(t, f.source.store, query, f.source.recorder.CopyInterval(f.Now))
	if len(result.HostTraffic) != 1 || len(result.PolicyTraffic) != 0 {
		t.Errorf("hosts %+v and policies %+v, expected only %v", result.HostTraffic, result.PolicyTraffic, callerAddress)
	}
}

func TestFrequentPaymentsDoNotOverflow(t *testing.T) {
	t.Parallel()
	const tillCount, paymentsPerSecond, duration = 20, 20, 130
	f := newFixture(t, 7)
	f.startCall("voice")
	var open []flow.ID
	getTill := func(number int) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, 6, byte(100 + number%tillCount)}) }
	for number := range paymentsPerSecond * duration {
		opened, err := f.source.Flows().Open(f.Now, flow.Request{
			Destination: mesh.Destination{Site: f.target.Site.ID}, Policy: f.source.Config().Policies.ByName("private"),
			Tuple: policy.FiveTuple{
				Protocol: policy.ProtocolTCP, Source: netip.AddrPortFrom(getTill(number), uint16(10_000+number)),
				Destination: netip.MustParseAddrPort("10.0.7.9:443"),
			},
		})
		if err != nil {
			t.Fatal(err)
		}
		if open = append(open, opened.ID); len(open) > 3*paymentsPerSecond { // Each lasts long enough to be sampled.
			f.source.Flows().Close(f.Now, open[0])
			open = open[1:]
		}
		f.RunFor(time.Second / paymentsPerSecond)
	}
	for _, node := range []*recordedNode{f.source, f.target} {
		if result := f.searchPort(node, 5004); len(result.Flows) != 1 || result.Incomplete != 0 {
			t.Errorf("site %d has %d stays of the call and lacks %v, expected 1 and nothing", node.Site.ID, len(result.Flows), result.Incomplete.ListNames())
		}
		const number = 1500
		query := Query{Period: Period{testEpoch, f.getWallTime(f.Now)}, Prefix: netip.PrefixFrom(getTill(number), 32), Port: 10_000 + number}
		stays := searchStore(t, node.store, query, node.recorder.CopyInterval(f.Now)).Flows
		if !slices.ContainsFunc(stays, func(stay *Stay) bool { return stay.PeakFlowCount >= 55 && stay.PeakFlowCount <= 65 }) {
			t.Errorf("site %d has the stays %+v for one payment, expected the summary of its till's 60 a minute", node.Site.ID, stays)
		}
	}
}
