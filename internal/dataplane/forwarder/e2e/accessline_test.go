package e2e

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/units"
)

// lineConditions apply to each direction of an accessLine.
type lineConditions struct {
	roundTrip time.Duration
	loss      float64 // 0 to 1
}

// accessLine delays and drops the IPv4 packets of one uplink in the underlay. It is a TUN device, because netem is optional in a kernel.
type accessLine struct {
	underlay    *namespace
	deviceNames []string // towards the site, and from it

	mutex      sync.Mutex
	conditions lineConditions
}

func (l *accessLine) setConditions(conditions lineConditions) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.conditions = conditions
}

func (l *accessLine) getConditions() lineConditions {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.conditions
}

// lineRates are the rates of the modem's queues, each of which holds bufferDuration. A rate of 0 is no limit.
type lineRates struct {
	download, upload units.Rate
	bufferDuration   time.Duration
}

// insertLine routes the packets from and to the "isp" uplink of site through a new accessLine.
func (m *testMesh) insertLine(site *testSite, rates lineRates, conditions lineConditions) *accessLine {
	return m.insertUplinkLine(site, slices.Index(uplinkNames, "isp"), rates, conditions)
}

// uplinkNames are those of a site with both uplinks, by index.
var uplinkNames = []string{"mpls", "isp"}

func (m *testMesh) insertUplinkLine(site *testSite, uplinkIndex int, rates lineRates, conditions lineConditions) *accessLine {
	line := &accessLine{underlay: m.underlay, conditions: conditions}
	selectors := []string{fmt.Sprintf("to 198.%d.%d.2", 18+uplinkIndex, site.id), fmt.Sprintf("iif %s%d", uplinkNames[uplinkIndex], site.id)}
	for index, selector := range selectors {
		number := 1000*(len(uplinkNames)-uplinkIndex) + 2*int(site.id) + index
		name := fmt.Sprint("line", number)
		go line.relayPackets(m.underlay.createTUN(name), uint64(number))
		// The reverse path filter drops the packets of a device without an address.
		m.underlay.runScript(`ip link set dev %[1]s up txqueuelen 10000; ip address add 192.0.2.1/32 dev %[1]s
			ip route add default dev %[1]s table %[2]d
			ip rule add priority 1 iif %[1]s lookup main; ip rule add priority 2 %[3]s lookup %[2]d`, name, number, selector)
		line.deviceNames = append(line.deviceNames, name)
	}
	line.setRates(rates)
	return line
}

func (l *accessLine) setRates(rates lineRates) {
	for index, rate := range []units.Rate{rates.download, rates.upload} {
		if rate != 0 {
			l.underlay.runScript("tc qdisc replace dev %s root tbf rate %d burst %d latency %dms",
				l.deviceNames[index], rate, max(5000, rate/8/500), rates.bufferDuration.Milliseconds())
		}
	}
}

func (n *namespace) createTUN(name string) (device *os.File) {
	n.runInside(func() error {
		request, requestErr := unix.NewIfreq(name)
		descriptor, openErr := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
		if err := cmp.Or(requestErr, openErr); err != nil {
			return err
		}
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
		device = os.NewFile(uintptr(descriptor), name)
		return err
	})
	n.tb.Cleanup(func() { _ = device.Close() })
	return device
}

// relayPackets returns the packets of device to it, in their order, until it is closed.
func (l *accessLine) relayPackets(device *os.File, seed uint64) {
	type delayedPacket struct {
		data     []byte
		deadline time.Time
	}
	queue := make(chan delayedPacket, 1<<14)
	defer close(queue)
	go func() {
		for packet := range queue {
			time.Sleep(time.Until(packet.deadline))
			_, _ = device.Write(packet.data) // fails only once the test has ended
		}
	}()
	for buffer, random := make([]byte, 1<<16), rand.New(rand.NewPCG(seed, 0)); ; {
		size, err := device.Read(buffer)
		if err != nil {
			return
		}
		if conditions := l.getConditions(); random.Float64() >= conditions.loss {
			queue <- delayedPacket{slices.Clone(buffer[:size]), time.Now().Add(conditions.roundTrip / 2)}
		}
	}
}

// newLineMesh returns a mesh with branchCount branches from clientSite on, whose only uplink is "isp".
// editUplink sets the capacity of the branch with index. The other sites have 10 Gbit/s.
func newLineMesh(tb testing.TB, options meshOptions, branchCount int, editUplink func(index int, uplink *config.UplinkSpec)) *testMesh {
	options.extraSiteCount = branchCount - 1
	options.editInventory = func(inventory *config.InventorySpec) {
		for index := range inventory.Sites {
			site := &inventory.Sites[index]
			for uplink := range site.Uplinks {
				site.Uplinks[uplink].Capacity = 10 * units.Gbit
			}
			if index+1 >= clientSite {
				site.Uplinks = site.Uplinks[1:]
				editUplink(index+1-clientSite, &site.Uplinks[0])
			}
		}
	}
	m := newMesh(tb, options)
	m.disableSegmentationOffload()
	return m
}

// startBranches starts every gateway, and returns when the host of every branch reaches the server's.
func (m *testMesh) startBranches() {
	m.startDaemons()
	for _, branch := range m.sites[clientSite:] {
		m.waitForPing(branch.host, serverIPv4)
	}
}

// meterPrivateUplinks is an inventory edit that makes the "mpls" uplink of every branch metered.
func meterPrivateUplinks(inventory *config.InventorySpec) {
	for index := clientSite - 1; index < len(inventory.Sites); index++ {
		inventory.Sites[index].Uplinks[0].Metered = true
	}
}
