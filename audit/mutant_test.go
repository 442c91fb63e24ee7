package main

import (
	"encoding/json"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// maxMutantSeeds allows for a short schedule that lacks the situation in which a mutant misbehaves.
const maxMutantSeeds = 4

var runsMutants = flag.Bool("mutants", false, "audit the deliberately broken gateway builds; see docs/lab/audit.md")

// mutant is a gateway in which one string of one file under internal/ is replaced.
type mutant struct {
	name, file, original, replacement string
	expectedFailures                  []check
}

var mutants = []mutant{
	{"acknowledges_without_quorum", "replication/edit.go", "result.Outcome = OutcomeRefused", "result.Outcome = OutcomeAcknowledged",
		[]check{checkEditDurability, checkEditMajority}},
	{"never_refuses_without_quorum", "replication/edit.go", "result.Outcome = OutcomeRefused", "result.Outcome = OutcomeUnknown",
		[]check{checkMinorityRefusal}},
	{"refuses_committed_edit", "replication/edit.go", "Outcome: OutcomeAcknowledged,", "Outcome: OutcomeAcknowledged + Outcome(reply.Version%2),",
		[]check{checkEditRefusal}},
	{"waits_for_quorum", "replication/client.go", "requestTimeout = ", "requestTimeout = 4*time.Second + ",
		[]check{checkEditDeadline}},
	{"trusts_old_disk", "replication/gossip/confirm.go", `c.lossReason == "" && g.hasAskedPeers(now)`, "g.hasAskedPeers(now)",
		[]check{checkVersionOrder, checkLostDisk}},
	{"reports_site_dependent_digest", "server/apiserver/flow_subscriber.go", "Digest: digest[:]", "Digest: digest[s.localSite%2:]",
		[]check{checkVersionContent}},
	{"applies_part_of_edit", "config/apply.go", "range edit.Operations {", "range edit.Operations[:len(edit.Operations)-min(1, len(edit.encoded))] {",
		[]check{checkEditOrder}},
	{"never_confirms_after_restart", "replication/gossip/confirm.go", "if c.quorumVersion != 0 &&", "if c.quorumVersion == 1 &&",
		[]check{checkConvergence, checkProvisional}},
	{"skips_check_of_default_path", "routing/steering/place.go", "s.prober.ConfirmIsolation(now, requestTime)", "true",
		[]check{checkFailedLink, checkUncheckedDefault}},
	{"has_no_default_path", "routing/steering/place.go", "s.prober.ConfirmIsolation(now, requestTime)", "false",
		[]check{checkDefaultPath}},
	{"keeps_samples_for_30s", "mesh/time.go", "MaxMeasurementAge = 10", "MaxMeasurementAge = 30",
		[]check{checkMeasurementAge, checkHardWindow}},
	{"forgets_flows_at_restart", "routing/pathgroup/restore.go", "if group == nil || record.Member.IsForwarded && parent == nil {", "if true {",
		[]check{checkFlowRetention}},
	{"joins_group_on_stale_evidence", "routing/pathgroup/placement.go", "group := t.reusableGroups[key]",
		"group := t.reusableGroups[key]; for other, open := range t.reusableGroups { if other.class == class && other.reason == key.reason { group = open } }",
		[]check{checkFailedLink}},
	{"drops_moved_flows", "routing/flow/change.go", "event.Kind = EventMoved", "event.Kind = EventMoved; flow.limitLifetime(group.changeTime)",
		[]check{checkFlowRetention}},
	{"dwells_for_20s", "mesh/time.go", "MinDwellTime = 30", "MinDwellTime = 20",
		[]check{checkOwnerDwell, checkPeerDwell}},
	{"takes_standby_as_path_on_suspicion", "routing/probe/verdict.go", "return m.state == StateFailed &&",
		"if m.state == StateAlive && m.IsOverdue(now) { m.state, m.verdict.expiryTime = StateFailed, now.Add(verdictLifetime) }; return m.state == StateFailed &&",
		[]check{checkOwnerDwell}},
	{"mirrors_under_own_version", "routing/flow/expand.go", "member.Version(), now", "member.Version(), now; if !group.IsOwned { flow.version = t.config.Version }",
		[]check{checkSymmetry}},
	{"ignores_epoch_of_peer", "routing/pathgroup/directory.go", "(current.Epoch.IsAfter(state.Epoch) ||", "(current.Epoch != state.Epoch ||",
		[]check{checkSymmetry}},
	{"ignores_moves_of_peer", "routing/flow/expand.go", "case pathgroup.EventChanged:", "case pathgroup.EventChanged: if !group.IsOwned { break }",
		[]check{checkSymmetry}},
	{"refuses_out_of_sla", "routing/selector/place.go", "case len(ranked.candidates) == 0:", "case !ranked.isWithinSLA():",
		[]check{checkAvailability}},
	{"waits_6s_for_path", "routing/steering/place.go", "placementTimeout = 4", "placementTimeout = 6",
		[]check{checkOpenDeadline}},
	{"probes_every_2s", "routing/probe/schedule.go", "interval, tickInterval := p.getInterval(monitor, rate), p.options.TickInterval",
		"interval, tickInterval := p.getInterval(monitor, rate), p.options.TickInterval; if rate == RateNormal { interval = 2 * time.Second }",
		[]check{checkProbeRate}},
	{"prefers_slow_paths", "routing/selector/rank.go", "estimate := path.Estimate",
		"estimate := path.Estimate; if estimate.Mean.LatencyMs > 260 { estimate.Mean, estimate.Upper = policy.Metrics{}, policy.Metrics{} }",
		[]check{checkSLAVerdict}},
	{"dwells_on_failed_path", "routing/pathgroup/move.go", " && (!isFailover && !isUncheckedDefault || !present.HasFailed):", ":",
		[]check{checkFailover}},
	{"has_no_failover_delay", "config/site.go", "DefaultFailoverDelay = 3", "DefaultFailoverDelay = 0",
		[]check{checkServiceAffinity}},
	{"ignores_closes_of_peer", "routing/pathgroup/receive.go", "t.dropMember(now, member, CauseClosed)", "",
		[]check{checkFlowCleanup}},
	{"crashes_on_restore", "routing/flow/change.go", "t.emitEvent(now, flow, Event{Kind: EventRestored}", "t.emitEvent(now, nil, Event{Kind: EventRestored}",
		[]check{checkUptime}},
	{"backdates_events", "server/apiserver/flow_subscriber.go", "subscriber.publishBatches(", "for _, b := range subscriber.openBatches { for i := range b.notifications { b.notifications[i].Time -= 1e9 } }; subscriber.publishBatches(",
		[]check{checkTimestamps}},
	{"soak_stops_sending_at_rotation", "transport/send.go", "if p.current == nil || now >=", "if s := p.current; s != nil && s.hasReceived && now < s.rekeyTime && now+2e9 > s.rekeyTime { return false }; if p.current == nil || now >=",
		[]check{checkKeyRotation}},
	{"soak_never_rotates", "transport/session.go", "minRekeyAge = ", "minRekeyAge = time.Hour + ",
		[]check{checkKeyLifetime}},
	{"soak_leaks_goroutines", "server/apiserver/flow_subscriber.go", "subscriber.reportedVersion = active.Version", "subscriber.reportedVersion = active.Version; go func() { select {} }()",
		[]check{checkResources}},
}

// Without -mutants, this test only verifies that every substitution still matches the source.
func TestChecksFailOnMutants(t *testing.T) {
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			overlayFile := m.writeOverlay(t)
			if !*runsMutants {
				t.Skip("needs -mutants")
			}
			t.Parallel()
			o := shortRun
			if strings.HasPrefix(m.name, "soak_") {
				o.quietDuration = maxKeyAge + time.Minute
			}
			remaining := slices.Clone(m.expectedFailures)
			for o.seed = 1; o.seed <= maxMutantSeeds && len(remaining) > 0; o.seed++ {
				checks := buildAndAudit(t, o, "-overlay", overlayFile).Checks
				remaining = slices.DeleteFunc(remaining, func(name check) bool { return checks[name] != nil && checks[name].ViolationCount > 0 })
			}
			if len(remaining) > 0 {
				t.Errorf("checks %q found no violation in %d seeds", remaining, maxMutantSeeds)
			}
		})
	}
}

// writeOverlay returns the argument of "go build -overlay".
func (m mutant) writeOverlay(t *testing.T) string {
	t.Helper()
	sourceFile := filepath.Join("..", "internal", m.file)
	source, err := os.ReadFile(sourceFile)
	if err != nil {
		t.Fatal(err)
	}
	if count := strings.Count(string(source), m.original); count != 1 {
		t.Fatalf("%s contains %q %d times, expected once; update the mutant", sourceFile, m.original, count)
	}
	directory := t.TempDir()
	mutatedFile, overlayFile := filepath.Join(directory, "mutant.go"), filepath.Join(directory, "overlay.json")
	mutatedSource := strings.Replace(string(source), m.original, m.replacement, 1)
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {sourceFile: mutatedFile}})
	if err := errors.Join(err, os.WriteFile(mutatedFile, []byte(mutatedSource), 0o600), os.WriteFile(overlayFile, overlay, 0o600)); err != nil {
		t.Fatal(err)
	}
	return overlayFile
}
