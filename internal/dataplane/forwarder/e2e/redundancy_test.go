package e2e

import (
	"os"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
)

// faultDuration covers the detection of a fault and the change of paths that follows.
const faultDuration = 4 * time.Second

func TestCriticalFlowLosesNothingThroughAFault(t *testing.T) {
	t.Parallel()
	dropOneWay := func(selector string) func(*testMesh, *testSite, string) {
		return func(m *testMesh, site *testSite, uplink string) {
			m.underlay.runScript("nft add rule inet faults transit %s %s%d drop", selector, uplink, site.id)
		}
	}
	dropMatching := func(expression string) func(*testMesh, *testSite, string) {
		return func(m *testMesh, site *testSite, uplink string) { m.failUplink(site.id, uplink, expression) }
	}
	for name, injectFault := range map[string]func(m *testMesh, site *testSite, uplink string){
		"blackhole":          dropMatching(""),
		"outbound blackhole": dropOneWay("iifname"),
		"inbound blackhole":  dropOneWay("oifname"),
		"20 percent loss":    dropMatching("numgen random mod 5 == 0"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newTrialMesh(t, meshOptions{}, true)
			calls := m.startCalls("voice", newVoiceOptions(serverIPv4))
			defer m.logDrops()
			for _, c := range calls {
				injectFault(m, c.branch, c.waitForCopies().Path.LocalUplink)
			}
			time.Sleep(faultDuration)
			expectExactlyOnce(t, calls)
			if m.client.sumMetrics("copy_saved_packets_total")+m.server.sumMetrics("copy_saved_packets_total") == 0 {
				t.Error("no packet is counted as saved")
			}
		})
	}
}

// Under RedundancyAuto, a metered third uplink carries no copies while the first path is healthy, so it cannot cover this fault.
func TestCriticalFlowLosesNothingThroughASecondFailure(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		redundancy           policy.Redundancy
		isThirdUplinkMetered bool
	}{
		"auto unmetered": {policy.RedundancyAuto, false},
		"always metered": {policy.RedundancyAlways, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			spec, options := newPortPolicy("call", 1, echoPort), newVoiceOptions(serverIPv4)
			spec.Redundancy, options.port = &testCase.redundancy, echoPort
			m := newTrialMesh(t, meshOptions{policies: []policy.Spec{spec}}, testCase.isThirdUplinkMetered)
			calls := m.startCalls(spec.Name, options)
			defer m.logDrops()
			var failureTimes []time.Time
			for _, c := range calls {
				m.failUplink(c.branch.id, c.waitForCopies().Path.LocalUplink, "")
				failureTimes = append(failureTimes, time.Now())
			}
			for index, c := range calls {
				time.Sleep(time.Until(failureTimes[index].Add(10 * time.Second)))
				m.failUplink(c.branch.id, c.readFlow().Decision.Path.LocalUplink, "")
			}
			time.Sleep(faultDuration)
			expectExactlyOnce(t, calls)
		})
	}
}

func TestSplitCopiesCoverABlackhole(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{})
	m.disableSegmentationOffload()
	m.dropFragments()
	m.underlay.runScript("nft 'add rule inet faults transit meta length > 1280 drop'")
	options := newVoiceOptions(serverIPv4)
	options.size = fullIPv4PayloadSize
	options.interval *= 2
	calls := m.startCalls("voice", options)
	defer m.logDrops()
	m.failUplink(clientSite, calls[0].waitForCopies().Path.LocalUplink, "")
	time.Sleep(faultDuration)
	expectExactlyOnce(t, calls)
}

func TestCopiesResumeAfterARestartOfEitherEnd(t *testing.T) {
	t.Parallel()
	for name, id := range map[string]int{"owner": clientSite, "peer": serverSite} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, meshOptions{})
			c := m.startCalls("voice", newVoiceOptions(serverIPv4))[0]
			c.waitForCopies()
			_ = m.sites[id].daemon.stopWithSignal(os.Kill)
			m.startDaemon(m.sites[id])
			m.waitForPing(m.client.host, serverIPv4)
			uplink := c.waitForCopies().Path.LocalUplink
			replyCount := c.countReplies()
			m.failUplink(clientSite, uplink, "")
			waitUntil(t, "saved packets and further replies", func() bool {
				return c.readFlow().GetCopies().GetSavedPackets() > 0 && c.countReplies() > replyCount+100
			})
			if result := c.finishStream(); result.DuplicateCount != 0 {
				t.Errorf("%v, expected none duplicated", result)
			}
		})
	}
}

func TestCriticalTransferIsNotDoubled(t *testing.T) {
	t.Parallel()
	const iperfPort = 5201
	m := newMesh(t, meshOptions{policies: []policy.Spec{newPortPolicy("transfer", 0, iperfPort)}})
	m.startCalls("voice", newVoiceOptions(serverIPv4))[0].waitForCopies() // Both paths are measured when the transfer starts.
	result := m.finishTransfer(m.startTransfer("--bytes 20M --bitrate 80M"))
	copySize := int64(m.client.sumMetrics(`copy_bytes_total{direction="sent"}`))
	t.Logf("%d bytes of copies beside a transfer of %d bytes", copySize, result.ByteCount)
	if copySize == 0 || copySize > result.ByteCount/20 {
		t.Error("expected some copies, and at most 5%")
	}
}
