package flow_test

import (
	"testing"
	"time"
	"unsafe"

	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/wire"
)

func TestFlowFitsItsSizeClass(t *testing.T) {
	if size := unsafe.Sizeof(flow.Flow{}); size > 128 {
		t.Errorf("a Flow takes %d bytes, expected at most 128", size)
	}
}

func TestFullTableIsRestoredWhole(t *testing.T) {
	t.Parallel()
	const flowCount = 64
	for _, isReboot := range []bool{false, true} {
		f := newFixture(t, func(options *gateway.Options) { options.MaxFlows = flowCount })
		openAll := func() {
			for port := range uint16(flowCount) {
				f.startOpen(f.owner, newRequest(f.owner, getHostAddress(f.Nodes[3+port%2]), port))
			}
		}
		openAll()
		f.RunFor(2 * time.Second)
		if f.events[f.owner] = nil; isReboot {
			f.owner.Reboot(t)
			openAll()
		} else {
			f.owner.Restart(t)
		}
		f.RunFor(2 * time.Second)
		restoredCount := 0
		for _, event := range f.events[f.owner] {
			if event.Kind == flow.EventRestored || event.IsRestored {
				restoredCount++
			}
		}
		expectEqual(t, "restored and owned flows", [2]int{restoredCount, f.owner.Flows().OwnedCount()}, [2]int{flowCount, flowCount})
	}
}

func TestMirrorOfADeadOwnerExpiresAndReturnsWithIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	id := f.openFlow(f.newRequest(1)).ID
	setCutOff(f.owner, true)
	for range 20 {
		f.expectNoError(f.owner.Flows().Renew(f.Now, id, flow.Lease{}))
		f.RunFor(16 * time.Second)
	}
	expectEqual(t, "cause", f.getOnlyEvent(f.remote, flow.EventUnbound).Cause, flow.CauseExpired)
	setCutOff(f.owner, false)
	f.RunFor(time.Second)
	f.expectSymmetry(id)
}

func TestSiteThatHeldATupleCapturesNoFlowToItsAddressOwnerAfterAReboot(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	addressOwner := f.Nodes[4]
	request := newRequest(f.owner, getHostAddress(addressOwner), 1)
	overriding := request
	overriding.Destination = mesh.Destination{Site: f.remote.Site.ID}
	f.openFlow(overriding)
	f.owner.Reboot(t)
	f.RunFor(2 * time.Second)
	expectEqual(t, "site", f.openFlow(request).Decision.Path.Site, addressOwner.Site.ID)
}

func TestRestartedSiteContactsAnOwnerThatItHasNotHeard(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.openFlow(f.newRequest(1))
	f.owner.IsPaused = true
	f.remote.Restart(t)
	f.owner.TakeDatagrams()
	f.RunFor(100 * time.Millisecond)
	isContacted := false
	for _, datagram := range f.owner.TakeDatagrams() {
		header, _ := wire.ParsePacketHeader(datagram.Payload)
		isContacted = isContacted || header.Sender == f.remote.Site.ID
	}
	expectEqual(t, "contact", isContacted, true)
}
