package gateway_test

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/replication/replica"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/testing/slowtest"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

const ipAndUDPHeaderSize = 28

// sizeRecorder gives a gatewaytest.Impairment the size of its datagram, with the IP and UDP headers.
type sizeRecorder struct {
	mesh.DatagramSender
	lastSize *int
}

func (r sizeRecorder) SendDatagram(datagram mesh.Datagram) {
	*r.lastSize = len(datagram.Payload) + ipAndUDPHeaderSize
	r.DatagramSender.SendDatagram(datagram)
}

// linkRates holds the rate of each direction of a link, or 0 if it is unlimited.
type linkRates struct{ down, up units.Rate }

func getTransmissionTime(size int, rate units.Rate) time.Duration {
	if rate == 0 {
		return 0
	}
	return time.Duration(float64(8*size) / float64(rate) * float64(time.Second))
}

// limitRates gives each direction a tail-drop queue of 200 ms.
func limitRates(network *gatewaytest.Mesh, rates linkRates, size *int) gatewaytest.Impairment {
	idleTimes := map[bool]mesh.Time{}
	return func(isOutbound bool) (time.Duration, bool) {
		rate, startTime := rates.down, max(idleTimes[isOutbound], network.Now)
		if isOutbound {
			rate = rates.up
		}
		if startTime.Sub(network.Now) > 200*time.Millisecond {
			return 0, true
		}
		idleTimes[isOutbound] = startTime.Add(getTransmissionTime(*size, rate))
		return idleTimes[isOutbound].Sub(network.Now), false
	}
}

// growLog commits incompressible edits until the replicas' state has about size bytes.
func (f *fixture) growLog(size int) {
	const labelCount, valueSize = 500, 150
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, valueSize)
	for range size / (2 * labelCount * valueSize) { // the history has the old and the new values
		var labels strings.Builder
		for index := range labelCount {
			_, _ = random.Read(value)
			fmt.Fprintf(&labels, " labels.key-%d=%s", index, base64.RawURLEncoding.EncodeToString(value))
		}
		f.expectEdit("set policy padding"+labels.String(), replication.OutcomeAcknowledged, "")
	}
	f.RunFor(2 * time.Second)
}

func TestReplicasFormAGroupAfterARebootOnSlowLinks(t *testing.T) {
	slowtest.SkipIfShort(t)
	const kbit = units.Mbit / 1000
	type links = [config.ReplicaCount]linkRates
	slow := linkRates{1000 * kbit, 1000 * kbit}
	unequal := links{2: {down: 4700 * kbit}, {down: 2300 * kbit}, {down: 1600 * kbit}}
	for name, testCase := range map[string]struct {
		logSize int
		links   links
		// isOnOneDisk leaves the last edit on the first replica alone: two others miss it, and two lose their disks.
		isOnOneDisk bool
	}{
		"intact disks":         {15 << 20, unequal, false},
		"unequal downlinks":    {15 << 20, unequal, true},
		"slower downlinks":     {4 << 20, links{2: {down: 1800 * kbit}, {down: 900 * kbit}, {down: 600 * kbit}}, true},
		"one fast follower":    {4 << 20, links{1: {down: 600 * kbit}, {down: 600 * kbit}, {down: 600 * kbit}}, true},
		"slow founder":         {8 << 20, links{0: {up: 1000 * kbit}}, true},
		"every link both ways": {8 << 20, links{slow, slow, slow, slow, slow}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			genesis, err := config.NewGenesis(newModifiedInventory(func(site *config.SiteSpec) { site.Uplinks = site.Uplinks[:isp] }), nil)
			if err != nil {
				t.Fatal(err)
			}
			var datagramSize int
			var disks []*store.Memory
			f := startFixture(t, genesis, func(options *gateway.Options) {
				options.Sender, disks = sizeRecorder{options.Sender, &datagramSize}, append(disks, options.Storage.(*store.Memory))
			})
			f.RunFor(5 * time.Second)
			f.growLog(testCase.logSize)
			if testCase.isOnOneDisk {
				f.Nodes[3].IsUplinkFailed[mpls], f.Nodes[4].IsUplinkFailed[mpls] = true, true
				f.RunFor(3 * time.Second)
				f.expectEdit("set policy last priority=3", replication.OutcomeAcknowledged, "")
				f.Nodes[3].IsUplinkFailed[mpls], f.Nodes[4].IsUplinkFailed[mpls] = false, false
				*disks[1], *disks[2] = *store.NewMemory(), *store.NewMemory()
			}
			for index, rates := range testCase.links {
				disks[index].ClearRuntime()
				f.Nodes[index].Restart(t)
				f.Nodes[index].Impairments[mpls] = limitRates(f.Mesh, rates, &datagramSize)
			}
			startTime := f.Now
			f.RunFor(5 * time.Second)
			log, _ := disks[0].ReadFile(replica.LogName) // the founder has replaced it by one checkpoint
			size := len(log) / wire.FragmentSize * (wire.MaxPacketSize + ipAndUDPHeaderSize)
			var transferTime time.Duration
			for _, rates := range testCase.links {
				transferTime = max(transferTime, getTransmissionTime(size, rates.down), getTransmissionTime(size, rates.up))
			}
			bound := 30 * time.Second
			if testCase.isOnOneDisk {
				bound += 2 * transferTime
			}
			for f.submitDraft(config.Edit{}, "set policy probe priority=3").Outcome != replication.OutcomeAcknowledged {
				if f.Now.Sub(startTime) > bound {
					break
				}
			}
			t.Logf("a log of %d bytes takes %v on the slowest link; edits resumed after %v", len(log), transferTime, f.Now.Sub(startTime))
			if f.Now.Sub(startTime) > bound {
				t.Fatalf("no edit was acknowledged within %v", bound)
			}
			f.editUntilAllVote(startTime.Add(2 * bound))
		})
	}
}

// editUntilAllVote expects that the remaining transfers end by deadline, and hold up no edit.
func (f *fixture) editUntilAllVote(deadline mesh.Time) {
	for f.countVoters() < config.ReplicaCount {
		if f.Now > deadline {
			f.tb.Fatalf("%d voters at the deadline, expected %d", f.countVoters(), config.ReplicaCount)
		}
		f.expectEdit("update policy last priority=4", replication.OutcomeAcknowledged, "")
		f.RunFor(5 * time.Second)
	}
}

func (f *fixture) countVoters() (count int) {
	var statuses []replication.ReplicaStatus
	f.source.ConfigPlane().QueryReplicas(f.Now, func(_ mesh.Time, result []replication.ReplicaStatus) { statuses = result })
	f.waitUntil(5*time.Second, "the replicas' statuses", func() bool { return statuses != nil })
	for _, status := range statuses {
		if status.Phase == replication.ReplicaVoter {
			count++
		}
	}
	return count
}
