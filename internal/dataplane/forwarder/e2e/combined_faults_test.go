package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// combinedFault injects a fault at gateway, states its effect in the episode, and returns what undoes it, or nil.
type combinedFault func(r *combinedRun, gateway *testSite) (undo func())

var combinedFaults = map[string]combinedFault{
	"uplink":     (*combinedRun).failOneUplink,
	"interface":  (*combinedRun).changeUplinkInterface,
	"mtu":        (*combinedRun).shrinkUnderlayMTU,
	"flap":       (*combinedRun).flapUplink,
	"loss":       (*combinedRun).addLoss,
	"split":      (*combinedRun).splitMesh,
	"drain":      (*combinedRun).drainUplink,
	"kill":       func(r *combinedRun, gateway *testSite) func() { return r.stopGateway(gateway, os.Kill) },
	"stop":       func(r *combinedRun, gateway *testSite) func() { return r.stopGateway(gateway, syscall.SIGTERM) },
	"reboot":     func(r *combinedRun, gateway *testSite) func() { return r.rebootGateway(gateway, "run") },
	"lost-disk":  func(r *combinedRun, gateway *testSite) func() { return r.rebootGateway(gateway, "run", "data") },
	"swap":       (*combinedRun).replaceHardware,
	"pause":      (*combinedRun).pauseGateway,
	"in-place":   func(r *combinedRun, gateway *testSite) func() { return r.signalGateway(gateway, syscall.SIGUSR2) },
	"reload":     func(r *combinedRun, gateway *testSite) func() { return r.signalGateway(gateway, syscall.SIGHUP) },
	"denial":     (*combinedRun).denyToggledPort,
	"edit":       (*combinedRun).submitHarmlessEdit,
	"segment":    (*combinedRun).removeSegment,
	"withdrawal": (*combinedRun).withdrawRoutes,
	"lan":        (*combinedRun).failLAN,
	"host":       (*combinedRun).disturbHost,
	"route":      (*combinedRun).addCarrierRoutes,
}

func (r *combinedRun) drawUplink(gateway *testSite) string {
	if gateway.id == internetOnlySite || r.random.IntN(2) == 0 {
		return "isp"
	}
	return "mpls"
}

// dropInUnderlay drops the packets that match one of expressions, including those for the Internet.
func (r *combinedRun) dropInUnderlay(expressions ...string) (undo func()) {
	r.tableCount++
	table := fmt.Sprint("inet fault", r.tableCount)
	script := "add table " + table
	for _, hook := range []string{"prerouting", "postrouting"} {
		script += fmt.Sprintf("\nadd chain %s %s { type filter hook %[2]s priority 0; }\nadd rule %[1]s %[2]s icmpv6 type { 135, 136 } accept", table, hook)
	}
	for _, expression := range expressions {
		hook := map[bool]string{true: "postrouting", false: "prerouting"}[strings.HasPrefix(expression, "oifname")]
		script += fmt.Sprintf("\nadd rule %s %s %s drop", table, hook, expression)
	}
	r.underlay.runScript("nft '%s'", script)
	return func() { r.underlay.runScript("nft delete table %s", table) }
}

func (r *combinedRun) failOneUplink(gateway *testSite) func() {
	uplink := r.drawUplink(gateway)
	expressions := []string{fmt.Sprint("iifname ", uplink, gateway.id), fmt.Sprint("oifname ", uplink, gateway.id)}
	expressions = [][]string{expressions, expressions, expressions[:1], expressions[1:]}[r.random.IntN(4)]
	r.logStep("drop %v", expressions)
	r.episode.failedUplinks[gateway] = append(r.episode.failedUplinks[gateway], uplink)
	return r.dropInUnderlay(expressions...)
}

func (r *combinedRun) flapUplink(gateway *testSite) func() {
	for range 4 {
		undo := r.failOneUplink(gateway)
		time.Sleep(time.Duration(50+r.random.IntN(500)) * time.Millisecond)
		undo()
		time.Sleep(time.Duration(r.random.IntN(300)) * time.Millisecond)
	}
	return nil
}

// changeUplinkInterface takes an uplink's interface down, renames it or takes its addresses, at a site without a NAT.
func (r *combinedRun) changeUplinkInterface(gateway *testSite) func() {
	if gateway.id == internetOnlySite || len(r.episode.failedUplinks[gateway]) > 0 {
		return nil
	}
	index := r.random.IntN(2)
	name := []string{"mpls", "isp"}[index]
	script := []string{
		"ip link set dev NAME down", "ip link set dev NAME down; ip link set dev NAME name other up", "ip address flush dev NAME scope global",
	}
	step := strings.ReplaceAll(script[r.random.IntN(len(script))], "NAME", name)
	r.logStep("%s", step)
	r.episode.failedUplinks[gateway] = append(r.episode.failedUplinks[gateway], name)
	gateway.gateway.runScript("%s", step)
	return func() {
		gateway.gateway.runScript(`! ip link set dev other down || ip link set dev other name %[1]s; ip link set dev %[1]s up
			ip address replace 198.%[2]d.%[3]d.2/24 dev %[1]s; ip route replace default via 198.%[2]d.%[3]d.1 metric %[4]d
			ip address replace 2001:db8:%[2]d:%[3]d::2/64 dev %[1]s; ip route replace default via 2001:db8:%[2]d:%[3]d::1 metric %[4]d`,
			name, 18+index, gateway.id, 101+index)
	}
}

// shrinkUnderlayMTU silently drops an uplink's large tunnel packets, so that the gateways must split them.
func (r *combinedRun) shrinkUnderlayMTU(gateway *testSite) func() {
	port := fmt.Sprint(r.drawUplink(gateway), gateway.id)
	return r.dropInUnderlay("oifname " + port + " udp sport 7470 udp length > 1290")
}

func (r *combinedRun) addLoss(*testSite) func() {
	setLoss := func(loss float64) {
		for _, line := range r.lines {
			line.setConditions(lineConditions{roundTrip: combinedLineRoundTrip, loss: loss})
		}
	}
	setLoss([]float64{0.01, 0.03, 0.06}[r.random.IntN(3)])
	return func() { setLoss(0) }
}

// splitMesh separates one hub, the server's site and site 4 from the rest, which keeps the other hub and no quorum.
func (r *combinedRun) splitMesh(*testSite) func() {
	sides := [2][]mesh.SiteID{{1, serverSite, internetOnlySite}, {2, privateOnlySite, clientSite, 7, 8, 9, restrictedSite}}
	var expressions []string
	for index, side := range sides {
		var ports, ipv4, ipv6 []string
		for _, id := range side {
			ports = append(ports, fmt.Sprintf("mpls%d, isp%[1]d", id))
		}
		for _, id := range sides[1-index] {
			ipv4 = append(ipv4, fmt.Sprintf("198.18.%d.2, 198.19.%[1]d.2", id))
			ipv6 = append(ipv6, fmt.Sprintf("2001:db8:18:%d::2, 2001:db8:19:%[1]d::2", id))
		}
		expressions = append(expressions, fmt.Sprintf("iifname { %s } ip daddr { %s }", strings.Join(ports, ", "), strings.Join(ipv4, ", ")),
			fmt.Sprintf("iifname { %s } ip6 daddr { %s }", strings.Join(ports, ", "), strings.Join(ipv6, ", ")))
	}
	r.episode.splitSide = sides[0]
	return r.dropInUnderlay(expressions...)
}

func (r *combinedRun) drainUplink(gateway *testSite) func() {
	uplink := r.drawUplink(gateway)
	r.tryCommand(gateway, "uplink drain --force "+uplink)
	r.episode.drainedUplinks[gateway] = append(r.episode.drainedUplinks[gateway], uplink)
	return func() {
		r.episode.finalSteps = append(r.episode.finalSteps, func() {
			waitUntil(r.tb, "the end of a drain", func() bool { _, isSuccess := r.tryCommand(gateway, "uplink undrain "+uplink); return isSuccess })
		})
	}
}

func (r *combinedRun) stopGateway(gateway *testSite, signal os.Signal) func() {
	_ = gateway.daemon.command.Process.Signal(syscall.SIGCONT)
	_ = gateway.daemon.stopWithSignal(signal)
	r.episode.stopped[gateway], r.isStopped[gateway] = true, true
	start := func() {
		if r.isStopped[gateway] {
			r.logStep("start %s", gateway.getName())
			r.startDaemon(gateway)
			r.isStopped[gateway], r.processes[gateway] = false, append(r.processes[gateway], gateway.daemon)
		}
	}
	if r.random.IntN(2) == 0 {
		return start
	}
	r.episode.nextSteps = append(r.episode.nextSteps, start)
	return nil
}

// rebootGateway also deletes directories.
func (r *combinedRun) rebootGateway(gateway *testSite, directories ...string) func() {
	start := r.stopGateway(gateway, os.Kill)
	r.episode.rebooted[gateway] = true
	r.deleteFiles(gateway, directories...)
	r.resetKernel(gateway)
	return start
}

// resetKernel takes from the kernel what a reboot does, with the LANs silent, and installs the guard as the package does at boot.
func (m combinedMesh) resetKernel(gateway *testSite) {
	gateway.gateway.runScript(`nft add table netdev boot
		for name in lan cards guest; do nft "add chain netdev boot $name { type filter hook ingress device $name priority 0; policy drop; }"; done
		for name in $(ip -brief link | grep -o '^pmseg[0-9]*'); do ip link delete $name; done
		ip neighbor flush all nud incomplete; nft delete table inet pathmesh || true; %s
		%q guard install --config %q`, deleteRoutingLayer, m.program, m.writeSettings(gateway))
	gateway.gateway.forgetConnections()
	gateway.gateway.runScript("nft delete table netdev boot")
}

func (r *combinedRun) deleteFiles(gateway *testSite, names ...string) {
	for _, name := range names {
		if err := os.RemoveAll(filepath.Join(gateway.directory, name)); err != nil {
			r.tb.Fatal(err)
		}
	}
}

// replaceHardware follows docs/guide/rollout.md once the other faults have ended, because it needs a quorum.
// A replica only loses its disk. So does restrictedSite, whose hosts follow a new machine's own routes until that has the denial.
func (r *combinedRun) replaceHardware(gateway *testSite) func() {
	if gateway.id <= privateOnlySite || gateway.id == restrictedSite {
		return r.rebootGateway(gateway, "run", "data")
	}
	pendingSteps := r.episode.nextSteps
	r.rebootGateway(gateway, "run", "data")
	r.episode.nextSteps, r.isStopped[gateway] = pendingSteps, false // No other step may start it.
	r.episode.finalSteps = slices.Insert(r.episode.finalSteps, 0, func() {
		_ = gateway.daemon.stopWithSignal(os.Kill)
		r.deleteFiles(gateway, "run", "data", "data-guard", "site.key", "genesis.bin")
		gateway.settings["genesis_file"] = "genesis.bin"
		var token string
		waitUntil(r.tb, "a token", func() (isSuccess bool) {
			token, isSuccess = r.tryCommand(r.sites[privateOnlySite], fmt.Sprintf("site token %s --key %q/operator.key", gateway.getName(), r.directory))
			return isSuccess
		})
		tokenPath := filepath.Join(gateway.directory, "token")
		if err := os.WriteFile(tokenPath, []byte(token), 0o600); err != nil {
			r.tb.Fatal(err)
		}
		gateway.gateway.runScript("%q enroll %q --config %q --no-start --timeout 40s", r.program, tokenPath, r.writeSettings(gateway))
		r.logStep("start %s with its new key", gateway.getName())
		r.startDaemon(gateway)
		r.isStopped[gateway], r.processes[gateway] = false, append(r.processes[gateway], gateway.daemon)
	})
	return nil
}

func (r *combinedRun) pauseGateway(gateway *testSite) func() {
	process := gateway.daemon.command.Process
	_ = process.Signal(syscall.SIGSTOP)
	r.episode.paused[gateway] = true
	return func() { _ = process.Signal(syscall.SIGCONT) }
}

// signalGateway spares a process that has only just started, and has no handler yet.
func (r *combinedRun) signalGateway(gateway *testSite, signal os.Signal) func() {
	if strings.Contains(gateway.daemon.readOutput(), "gateway started") {
		_ = gateway.daemon.command.Process.Signal(signal)
	}
	return nil
}

// tryEdit returns the version of an edit, or 0 unless it was acknowledged. Site 5 never has a fault of its own.
func (r *combinedRun) tryEdit(command string) (version int) {
	output, _ := r.tryCommand(r.sites[privateOnlySite], fmt.Sprintf("%s --allow all --key %q/operator.key", command, r.directory))
	if match := regexp.MustCompile(`acknowledged: edit \S+ is version (\d+)`).FindStringSubmatch(output); match != nil {
		version, _ = strconv.Atoi(match[1])
	} else if !strings.Contains(output, "refused") && !strings.Contains(output, "unknown") {
		r.tb.Logf("pathmesh %s: %s", command, output)
	}
	r.logStep("pathmesh %s: version %d", command, version)
	return version
}

// undoEdit returns what submits command once the other faults have ended.
func (r *combinedRun) undoEdit(command string) func() {
	return func() {
		r.episode.finalSteps = append(r.episode.finalSteps, func() {
			if strings.Contains(command, "cutoff") {
				r.episode.denialEndTime = time.Now()
			}
			r.submitEdit(r.sites[privateOnlySite], command+" --allow all")
		})
	}
}

func (r *combinedRun) denyToggledPort(*testSite) func() {
	if r.episode.hasDenial {
		return nil
	}
	r.episode.hasDenial = true
	r.episode.denialVersion = r.tryEdit(fmt.Sprintf("policy set cutoff match.dst_ports=%d", toggledPort))
	return r.undoEdit("policy set cutoff match.dst_ports=1")
}

// submitHarmlessEdit changes something that no flow depends on, or that the guide says keeps the flows.
func (r *combinedRun) submitHarmlessEdit(gateway *testSite) func() {
	r.tableCount++
	number := r.tableCount
	r.tryEdit([]string{
		fmt.Sprintf("site set site-5 prefixes=10.0.5.0/24,fd00:5::/64,10.9.%d.0/24", number%256),
		fmt.Sprintf("segment add spare-%d", number),
		fmt.Sprintf("policy add spare-%d --before restricted match.dst_ports=%d", number, 30000+number),
		fmt.Sprintf("policy set repaired sla.latency=%dms", []int{60, 300}[number%2]),
		fmt.Sprintf("settings set forwarder.mtu=%d", 1300+number%72),
		fmt.Sprintf("settings set --site %s standby=%v", gateway.getName(), number%3 != 0),
		fmt.Sprintf("site set %s uplinks.isp.capacity=%dMbit", gateway.getName(), 100+number),
		fmt.Sprintf("site set site-3 route_preference=%d", number%2*100),
		fmt.Sprintf("application add spare-%d domains=spare%[1]d.example resolvers=10.0.3.2", number),
		fmt.Sprintf("policy set internet prefer=%s", []string{"private", "broadband"}[number%2]),
	}[r.random.IntN(10)])
	return nil
}

func (r *combinedRun) removeSegment(*testSite) func() {
	id, segment := []mesh.SiteID{internetOnlySite, clientSite, restrictedSite}[r.random.IntN(3)], segmentNames[1+r.random.IntN(2)]
	r.episode.lostLANs[r.sites[id]] = append(r.episode.lostLANs[r.sites[id]], segment)
	r.tryEdit(fmt.Sprintf("site set site-%d --unset segments.%s", id, segment))
	return r.undoEdit(fmt.Sprintf("site set site-%[1]d segments.%[2]s.prefixes=10.0.%[1]d.0/24,fd00:%[1]d::/64", id, segment))
}

// withdrawRoutes takes the learned routes from one member, from the server's site, or else from the whole cluster.
func (r *combinedRun) withdrawRoutes(gateway *testSite) func() {
	gateways := r.listGateways(clusterSite)
	if gateway == r.server || slices.Contains(gateways, gateway) {
		gateways = []*testSite{gateway}
	}
	for _, gateway = range gateways {
		r.logStep("withdraw at %s", gateway.getName())
		r.episode.withdrawn[gateway] = true
		r.changeLearnedRoutes(gateway, "delete")
	}
	return func() {
		for _, gateway := range gateways {
			r.changeLearnedRoutes(gateway, "replace")
		}
	}
}

// failLAN takes the carrier from one LAN of gateway, or from all.
func (r *combinedRun) failLAN(gateway *testSite) func() {
	segments := [][]string{segmentNames, segmentNames[:1], segmentNames[1:2], segmentNames[2:]}[r.random.IntN(4)]
	r.logStep("no carrier in %v", segments)
	setPorts := func(state string) {
		for _, host := range r.hosts {
			if host.site.id == getSiteID(gateway) && slices.Contains(segments, host.segment) {
				host.runScript("ip link set dev port%d %s", gateway.id, state)
			}
		}
	}
	r.episode.lostLANs[gateway] = append(r.episode.lostLANs[gateway], segments...)
	setPorts("down")
	return func() { setPorts("up") }
}

// disturbHost does what the guide says that a running gateway undoes within seconds.
func (r *combinedRun) disturbHost(gateway *testSite) func() {
	if r.isStopped[gateway] || r.episode.paused[gateway] || !gateway.gateway.tryScript("nft list table inet pathmesh_locked") {
		return nil
	}
	script := []string{
		deleteRoutingLayer, "nft flush ruleset", "ip link set dev pathmesh0 down", "ip link delete pathmesh0",
		"ip link delete pmseg1", "ip link set dev pmseg2 down",
	}[r.random.IntN(6)]
	r.logStep("%.40s", script)
	r.episode.disturbed[gateway] = true
	gateway.gateway.tryScript("%s", script)
	waitUntil(r.tb, "the restored table", func() bool { return gateway.gateway.tryScript("nft list table inet pathmesh") })
	return nil
}

// addCarrierRoutes sends the address space to a carrier, by routes or by a rule that precedes the gateway's.
func (r *combinedRun) addCarrierRoutes(gateway *testSite) func() {
	table, rule := "main", ""
	if r.random.IntN(2) == 0 {
		table, rule = "999", "for family in -4 -6; do ip $family rule VERB priority 1 lookup 999 || true; done"
		r.episode.paused[gateway] = true // Its packets are dropped, and it still attracts them.
	}
	r.logStep("routes in table %s", table)
	script := rule
	for _, id := range combinedSites {
		script += fmt.Sprintf("\nip route VERB 10.0.%[1]d.0/25 dev isp table %[2]s || true", id, table)
		script += fmt.Sprintf("\nip route VERB fd00:%[1]d::/65 dev isp table %[2]s || true", id, table)
	}
	r.episode.disturbed[gateway] = true
	gateway.gateway.runScript("%s", strings.ReplaceAll(script, "VERB", "add"))
	return func() { gateway.gateway.runScript("%s", strings.ReplaceAll(script, "VERB", "delete")) }
}
