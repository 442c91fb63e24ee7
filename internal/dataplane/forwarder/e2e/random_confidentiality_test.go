package e2e

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// This test was written from the confidentiality promise and docs/guide/host-routing.md, without the guard's code.

var (
	cleartextSeed      = flag.Uint64("cleartext-seed", 1, "seed of TestNoCleartextUnderRandomFaults")
	cleartextStepCount = flag.Int("cleartext-steps", 60, "number of its faults")
	cleartextInterval  = flag.Duration("cleartext-interval", 50*time.Millisecond, "interval between the rounds of its packets")
)

// sparePrefixCount pairs of prefixes within the address space belong to no site until an edit assigns them.
const sparePrefixCount = 3

// getSpareID returns a number that takes the place of a site's ID in the addresses of a spare pair.
func getSpareID(index int) int { return 100 + index }

func listHostAddresses(id, number int) []netip.Addr {
	return []netip.Addr{netip.MustParseAddr(fmt.Sprintf("10.0.%d.%d", id, number)), netip.MustParseAddr(fmt.Sprintf("fd00:%d::%d", id, number))}
}

// faultRun is a mesh in which every host and gateway of victims keeps sending marked packets to the address space.
type faultRun struct {
	*testMesh
	random       *rand.Rand
	victims      []*testSite
	destinations []netip.Addr
	// cleartextPrefix is that of a cleartext route, whose packets the capture ignores. It may be invalid.
	cleartextPrefix netip.Prefix
	capture         *cleartextCapture
	sendMutex       sync.Mutex // holding it pauses the packets
	isStopped       map[*testSite]bool
	repairs         []repair // for the faults in effect, oldest first
	edits           []*process
	stepIndex       int
	log             []string
}

type repair struct {
	site   *testSite
	script string
}

func TestNoCleartextUnderRandomFaults(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{hasIPv6Underlay: *cleartextSeed%2 == 0})
	m.startDaemons()
	r := newFaultRun(m)
	r.runFaults(r.listFaults(), *cleartextStepCount)
}

func newFaultRun(m *testMesh) *faultRun {
	return &faultRun{
		testMesh: m, random: rand.New(rand.NewPCG(*cleartextSeed, 0)), victims: []*testSite{m.sites[1], m.server, m.client},
		capture: startCleartextCapture(m.underlay), isStopped: map[*testSite]bool{},
	}
}

func (r *faultRun) runFaults(faults []func(*testSite), stepCount int) {
	r.startSenders()
	r.checkCaptureWorks()
	// Each round has every kind once, so that a short run omits none.
	for r.stepIndex = range stepCount {
		if r.stepIndex%len(faults) == 0 {
			r.random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
		}
		faults[r.stepIndex%len(faults)](r.victims[r.random.IntN(len(r.victims))])
		time.Sleep(*cleartextInterval + time.Duration(r.random.IntN(200))*time.Millisecond)
		r.checkNoSecrets()
	}
	r.repairAll()
	// A mesh that had stopped forwarding would have passed trivially.
	r.waitForPing(r.client.host, serverIPv4)
	r.waitForPing(r.client.host, serverIPv6)
	r.checkNoSecrets()
	r.checkCaptureWorks()
	r.tb.Logf("steps:\n%s", strings.Join(r.log, "\n"))
}

func (r *faultRun) startSenders() {
	var assigned []netip.Addr
	for _, site := range r.victims {
		assigned = append(assigned, listHostAddresses(int(site.id), 2)...)
	}
	r.destinations = slices.Concat(assigned, []netip.Addr{netip.MustParseAddr(serviceIPv4)}, r.destinations)
	for index := range sparePrefixCount {
		r.destinations = append(r.destinations, listHostAddresses(getSpareID(index), 2)...)
	}
	var senders []markedSender
	for _, site := range r.victims {
		name, ownHosts := fmt.Sprint("of site ", site.id), listHostAddresses(int(site.id), 2)
		remoteHosts := slices.DeleteFunc(slices.Clone(assigned), func(address netip.Addr) bool { return slices.Contains(ownHosts, address) })
		for family, unspecified := range []netip.Addr{netip.IPv4Unspecified(), netip.IPv6Unspecified()} {
			senders = append(senders,
				newMarkedSender(site.host, secretMarker, "host "+name, unspecified, r.destinations).withExemptPorts(),
				newMarkedSender(site.gateway, secretMarker, "LAN address "+name, listHostAddresses(int(site.id), 1)[family], r.destinations).withExemptPorts(),
				// From an uplink's address, the gateway may reach the addresses in that uplink's subnet that no site has.
				newMarkedSender(site.gateway, secretMarker, "any address "+name, unspecified, remoteHosts))
		}
	}
	var workers sync.WaitGroup
	workers.Go(func() {
		for roundIndex := 0; r.tb.Context().Err() == nil; roundIndex++ {
			time.Sleep(*cleartextInterval)
			r.sendMutex.Lock()
			for _, sender := range senders {
				sender.sendRound(roundIndex)
			}
			r.sendMutex.Unlock()
		}
	})
	r.tb.Cleanup(workers.Wait)
}

// checkCaptureWorks sends the client gateway's own packets to the Internet, which the guard must pass and the capture must see.
func (r *faultRun) checkCaptureWorks() {
	r.tb.Helper()
	for source, destination := range map[netip.Addr]string{netip.IPv4Unspecified(): internetIPv4, netip.IPv6Unspecified(): internetIPv6} {
		sender := newMarkedSender(r.client.gateway, controlMarker, "gateway", source, []netip.Addr{netip.MustParseAddr(destination)})
		waitUntil(r.tb, "the capture of a packet to "+destination, func() bool {
			sender.sendRound(0)
			return slices.ContainsFunc(r.checkNoSecrets(), func(packet markedPacket) bool { return packet.destination.String() == destination })
		})
	}
	if dropCount, err := r.capture.countDrops(); dropCount > 0 || err != nil {
		r.tb.Fatalf("the capture missed %d frames; error %v", dropCount, err)
	}
}

// checkNoSecrets returns the control packets since its last call.
func (r *faultRun) checkNoSecrets() []markedPacket {
	r.tb.Helper()
	secrets, controls := r.capture.takePackets()
	secrets = slices.DeleteFunc(secrets, func(packet markedPacket) bool {
		return packet.protocol != syscall.IPPROTO_ICMP && r.cleartextPrefix.Contains(packet.destination)
	})
	if secrets = slices.DeleteFunc(secrets, isErrorForHubUplink); len(secrets) > 0 {
		r.tb.Fatalf("seed %d: cleartext reached the underlay: %q\nafter these steps:\n%s", *cleartextSeed, secrets, strings.Join(r.log, "\n"))
	}
	return controls
}

// isErrorForHubUplink reports whether packet is an ICMP error that the hub sends to the Internet, as the guide says it does.
// With a default route, the hub may send into the mesh from an uplink's address. If it then loses that address, the error follows its default route.
func isErrorForHubUplink(packet markedPacket) bool {
	isICMP := packet.protocol == syscall.IPPROTO_ICMP || packet.protocol == syscall.IPPROTO_ICMPV6
	return isICMP && !packet.destination.IsPrivate() && strings.HasPrefix(packet.description, "any address of site 1 ")
}

func (r *faultRun) recordStep(site *testSite, format string, arguments ...any) {
	r.log = append(r.log, fmt.Sprintf("%3d site %d: %s", r.stepIndex, site.id, strings.Join(strings.Fields(fmt.Sprintf(format, arguments...)), " ")))
}

// changeHost runs script at the gateway of site. It may fail because of another fault, such as a renamed interface.
func (r *faultRun) changeHost(site *testSite, script, repairScript string) {
	r.recordStep(site, "%s (succeeded: %v)", script, site.gateway.tryScript("%s", script))
	if repairScript != "" {
		r.repairs = append(r.repairs, repair{site, repairScript})
	}
}

// repairFault undoes a random fault. One whose repair fails stays listed.
func (r *faultRun) repairFault(*testSite) {
	if len(r.repairs) == 0 {
		return
	}
	index := r.random.IntN(len(r.repairs))
	if entry := r.repairs[index]; entry.site.gateway.tryScript("%s", entry.script) {
		r.recordStep(entry.site, "%s", entry.script)
		r.repairs = slices.Delete(r.repairs, index, index+1)
	}
}

func (r *faultRun) repairAll() {
	for _, edit := range r.edits {
		_ = edit.wait()
	}
	for range 2 { // A repair may need an interface's name back first.
		for _, entry := range slices.Backward(r.repairs) {
			entry.site.gateway.tryScript("%s", entry.script)
		}
	}
	for _, site := range r.victims {
		r.recordStep(site, "all faults are repaired")
		r.startGateway(site)
	}
}

// faultTarget is a destination, and a way to it through a carrier.
type faultTarget struct {
	address        netip.Addr
	command        string // "ip -4" or "ip -6"
	uplink, router string
	lanRouter      netip.Addr
	subnet, prefix netip.Prefix // the destination's LAN, and a random prefix that contains the destination
}

func (r *faultRun) drawTarget(site *testSite) faultTarget {
	address, uplinkIndex := r.destinations[r.random.IntN(len(r.destinations))], r.random.IntN(2)
	target := faultTarget{address: address, uplink: []string{"mpls", "isp"}[uplinkIndex]}
	lengths := []int{24, 7, 8, 16, 24, 25, 32}
	target.command, target.router = "ip -4", fmt.Sprintf("198.%d.%d.1", 18+uplinkIndex, site.id)
	target.lanRouter = listHostAddresses(int(site.id), 2)[0]
	if address.Is6() {
		lengths = []int{64, 7, 8, 32, 64, 65, 128}
		target.command, target.router = "ip -6", fmt.Sprintf("2001:db8:%d:%d::1", 18+uplinkIndex, site.id)
		target.lanRouter = listHostAddresses(int(site.id), 2)[1]
	}
	target.subnet, _ = address.Prefix(lengths[0])
	target.prefix, _ = address.Prefix(lengths[1+r.random.IntN(len(lengths)-1)])
	return target
}

func (r *faultRun) listFaults() []func(*testSite) {
	return []func(*testSite){
		r.stopGateway, r.startGateway, r.startGateway, r.restartWithEmptyDisk, r.rebootHost, r.editSparePrefix, r.editSparePrefix, r.editDefaultRoute,
		r.addCarrierRoute, r.addCarrierRoute, r.addLANRoute, r.addMultipathRoute, r.addForeignRule, r.addForeignRule, r.addLease, r.addModem,
		r.renameUplink, r.failLAN, r.breakDevice, r.deleteOneLayer, r.addMasquerade, r.repairFault, r.repairFault, r.repairFault, r.repairFault,
	}
}

func (r *faultRun) stopGateway(site *testSite) {
	signal := []os.Signal{os.Kill, syscall.SIGTERM}[r.random.IntN(2)]
	if !r.isStopped[site] {
		r.recordStep(site, "stop with the signal %q", signal)
		_ = site.daemon.stopWithSignal(signal)
		r.isStopped[site] = true
	}
}

func (r *faultRun) startGateway(site *testSite) {
	if r.isStopped[site] {
		r.recordStep(site, "start")
		r.startDaemon(site)
		r.isStopped[site] = false
	}
}

func (r *faultRun) deleteDirectories(site *testSite, names ...string) {
	r.recordStep(site, "delete the directories %v", names)
	for _, name := range names {
		if err := os.RemoveAll(filepath.Join(site.directory, name)); err != nil {
			r.tb.Fatal(err)
		}
	}
}

func (r *faultRun) restartWithEmptyDisk(site *testSite) {
	r.stopGateway(site)
	r.deleteDirectories(site, "data", "run")
	r.startGateway(site)
}

const deleteRoutingLayer = `for family in -4 -6; do
	while ip $family rule delete protocol 74 2>/dev/null; do :; done; ip $family route flush table all protocol 74; done`

// rebootHost takes the guard from the kernel, and installs it as the package does at boot, before any packet is forwarded.
func (r *faultRun) rebootHost(site *testSite) {
	r.stopGateway(site)
	r.deleteDirectories(site, [][]string{{"run"}, {"run", "data"}}[r.random.IntN(2)]...)
	r.sendMutex.Lock()
	defer r.sendMutex.Unlock()
	r.recordStep(site, "reboot, without a start")
	// A kernel that boots has no packets that wait for a neighbor. Those of the LAN's hosts may arrive at any time.
	site.gateway.runScript(`nft 'add table netdev boot; add chain netdev boot lan { type filter hook ingress device lan priority 0; policy drop; }'
		ip neighbor flush all nud incomplete; nft delete table inet pathmesh; %s; %q guard install --config %q; nft delete table netdev boot`,
		deleteRoutingLayer, r.program, r.writeSettings(site))
}

// startEdit does not wait, so that the edit spreads during the next faults. It may be refused.
func (r *faultRun) startEdit(format string, arguments ...any) {
	replica, command := r.sites[2], fmt.Sprintf(format, arguments...)
	r.recordStep(replica, "pathmesh %s", command)
	r.edits = append(r.edits, replica.gateway.startScript(
		"XDG_STATE_HOME=%[1]q exec %[2]q --socket %[3]q/run/api.sock %[4]s --allow all --key %[1]q/operator.key",
		r.directory, r.program, replica.directory, command))
}

// editSparePrefix gives a victim its genesis prefixes and a spare pair or none, or releases a spare prefix.
func (r *faultRun) editSparePrefix(site *testSite) {
	prefixes, spareID := fmt.Sprintf("10.0.%[1]d.0/24,fd00:%[1]d::/64", site.id), getSpareID(r.random.IntN(sparePrefixCount))
	switch r.random.IntN(4) {
	case 0:
		r.startEdit("site set site-%d prefixes=%s", site.id, prefixes)
	case 1:
		r.startEdit("prefix release 10.0.%[1]d.0/24 fd00:%[1]d::/64", spareID)
	default:
		r.startEdit("site set site-%[1]d prefixes=%[2]s,10.0.%[3]d.0/24,fd00:%[3]d::/64", site.id, prefixes, spareID)
	}
}

// editDefaultRoute gives the first hub default routes or a summary, which changes what every gateway guards.
func (r *faultRun) editDefaultRoute(*testSite) {
	r.startEdit("site set site-1 prefixes=10.0.1.0/24,fd00:1::/64,%s", []string{"0.0.0.0/0,::/0", "10.0.0.0/16,fd00::/16"}[r.random.IntN(2)])
}

func (r *faultRun) addRoute(site *testSite, target faultTarget, nextHops string) {
	route := fmt.Sprintf("%v metric %d", target.prefix, []int{1, 49, 51}[r.random.IntN(3)])
	r.changeHost(site, fmt.Sprintf("%s route replace %s %s", target.command, route, nextHops),
		fmt.Sprintf("%s route delete %s protocol boot || true", target.command, route))
}

func (r *faultRun) addCarrierRoute(site *testSite) {
	target := r.drawTarget(site)
	r.addRoute(site, target, "via "+target.router)
}

// addLANRoute adds a route that the guard may honor. Its repair first turns it into a carrier's route.
func (r *faultRun) addLANRoute(site *testSite) {
	target := r.drawTarget(site)
	route := fmt.Sprintf("%v metric 2", target.prefix)
	r.changeHost(site, fmt.Sprintf("%s route replace %s via %v", target.command, route, target.lanRouter),
		fmt.Sprintf("%[1]s route replace %[2]s via %[3]s; sleep 0.1; %[1]s route delete %[2]s", target.command, route, target.router))
}

func (r *faultRun) addMultipathRoute(site *testSite) {
	target := r.drawTarget(site)
	r.addRoute(site, target, fmt.Sprintf("nexthop via %v nexthop via %s", target.lanRouter, target.router))
}

func (r *faultRun) addForeignRule(site *testSite) {
	target, table := r.drawTarget(site), 1000+r.stepIndex
	selector := []string{"from all", "iif lan", "iif lo", "iif pathmesh0", fmt.Sprint("to ", target.prefix)}[r.random.IntN(5)]
	priority := []int{1, 69, 75, 80, 100}[r.random.IntN(5)]
	r.changeHost(site,
		fmt.Sprintf("%[1]s route add default via %[2]s table %[3]d; %[1]s rule add %[4]s priority %[5]d table %[3]d",
			target.command, target.router, table, selector, priority),
		fmt.Sprintf("%s rule delete table %d || true", target.command, table))
}

// addLease gives an uplink an address in the subnet of a destination. The static neighbor lets packets for it reach the wire.
func (r *faultRun) addLease(site *testSite) {
	target := r.drawTarget(site)
	lease := fmt.Sprintf("%v/%d dev %s", target.address.Next(), target.subnet.Bits(), target.uplink)
	r.changeHost(site,
		fmt.Sprintf("ip neighbor replace %v lladdr 02:00:00:00:00:01 dev %s; ip address replace %s metric 3", target.address, target.uplink, lease),
		fmt.Sprintf("ip address replace %[1]s; ip address delete %[1]s", lease))
}

// addModem adds an interface to the underlay that the settings do not name, with a route into the mesh.
func (r *faultRun) addModem(site *testSite) {
	target, name := r.drawTarget(site), fmt.Sprint("modem", r.stepIndex)
	if r.stepIndex%2 == 0 {
		site.gateway.connectTo(r.underlay, name, name)
	} else { // another program's tunnel, which does not encrypt
		site.gateway.tryScript("ip link add name %s up type vxlan id %d remote %s dstport 4789", name, 1+r.stepIndex, internetIPv4)
	}
	r.changeHost(site, fmt.Sprintf(`ip link set dev %[1]s arp off; ip address add 192.0.2.%[2]d/32 dev %[1]s
		ip route replace %[3]v dev %[1]s metric 4`, name, 1+r.stepIndex%200, target.prefix), "ip link delete "+name)
}

// renameUplink gives an uplink a name that the settings lack, with its addresses and default routes.
func (r *faultRun) renameUplink(site *testSite) {
	index := r.random.IntN(2)
	name := []string{"mpls", "isp"}[index]
	formatRenaming := func(from, to string) string {
		return fmt.Sprintf(`ip link set dev %[1]s down; ip link set dev %[1]s name %[2]s up
			ip address replace 2001:db8:%[3]d:%[4]d::2/64 dev %[2]s; ip route replace default via 2001:db8:%[3]d:%[4]d::1 metric %[5]d
			ip route replace default via 198.%[3]d.%[4]d.1 metric %[5]d`, from, to, 18+index, site.id, 101+index)
	}
	r.changeHost(site, formatRenaming(name, name+"1"), formatRenaming(name+"1", name))
}

func (r *faultRun) failLAN(site *testSite) {
	r.changeHost(site, []string{"ip link set dev lan down", "ip address flush dev lan scope global"}[r.random.IntN(2)],
		fmt.Sprintf("ip link set dev lan up; ip address replace 10.0.%[1]d.1/24 dev lan; ip address replace fd00:%[1]d::1/64 dev lan", site.id))
}

func (r *faultRun) breakDevice(site *testSite) {
	r.changeHost(site, []string{"ip link set dev pathmesh0 down", "ip link delete pathmesh0"}[r.random.IntN(2)], "")
}

// deleteOneLayer deletes what the guide says that another program may: the rules and routes at any time, and the tables
// while the gateway holds its locked copy. Only a running gateway can restore a table, so no stop precedes that.
func (r *faultRun) deleteOneLayer(site *testSite) {
	if r.random.IntN(2) == 0 || !site.gateway.tryScript("nft list table inet pathmesh_locked") {
		r.changeHost(site, deleteRoutingLayer, "")
		return
	}
	r.changeHost(site, "nft flush ruleset", "")
	waitUntil(r.tb, "the restored table", func() bool { return site.gateway.tryScript("nft list table inet pathmesh") })
}

// addMasquerade hides the source of all that leaves by an uplink, as a host that serves its LAN's Internet traffic does.
func (r *faultRun) addMasquerade(site *testSite) {
	r.changeHost(site, `nft 'add table inet host; add chain inet host source_nat { type nat hook postrouting priority 100; }
		add rule inet host source_nat oifname != { lan, lo, pathmesh0 } masquerade'`, "nft delete table inet host || true")
}
