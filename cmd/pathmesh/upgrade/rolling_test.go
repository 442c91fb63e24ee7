package upgrade

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
	"pathmesh.example/pathmesh/internal/testing/releasetest"
	"pathmesh.example/pathmesh/internal/testing/slowtest"
)

const workloadInterval = 100 * time.Millisecond

// workload submits edits and opens flows through every site in turn. Each edit adds a label of its own.
type workload struct {
	stop func()

	mutex       sync.Mutex
	exitCodes   map[string]int // by label
	ackedCount  int
	placedCount int
}

func startWorkload(t *testing.T, sites []*site) *workload {
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	w := &workload{exitCodes: map[string]int{}, stop: func() { cancel(); tasks.Wait() }}
	t.Cleanup(w.stop)
	for _, runStep := range []func(source, destination *site, step int){w.submitEdit, w.openFlow} {
		tasks.Go(func() {
			for step := 0; ctx.Err() == nil; step++ {
				runStep(sites[step%siteCount], sites[(step+1+step/siteCount%(siteCount-1))%siteCount], step)
				time.Sleep(workloadInterval)
			}
		})
	}
	return w
}

func (w *workload) submitEdit(source, _ *site, step int) {
	label := fmt.Sprintf("edit-%d-x", step)
	_, exitCode := source.runCommand("policy", "set", "payment", "labels."+label+"=x")
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.exitCodes[label] = exitCode
	if exitCode == 0 {
		w.ackedCount++
	}
}

func (w *workload) openFlow(source, destination *site, _ int) {
	if _, exitCode := source.runCommand("flow", "open", "--policy", "payment", "--site", destination.name, "--rate", "64kbit"); exitCode == 0 {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.placedCount++
	}
}

// waitForProgress waits for one more acknowledged edit and one more placed flow.
func (w *workload) waitForProgress(t *testing.T) {
	readCounts := func() (int, int) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		return w.ackedCount, w.placedCount
	}
	initialAcked, initialPlaced := readCounts()
	daemontest.WaitUntil(t, "an edit is acknowledged and a flow is placed", func() bool {
		acked, placed := readCounts()
		return acked > initialAcked && placed > initialPlaced
	})
}

// rollingUpgrade is the change from one release to the next.
type rollingUpgrade struct {
	from, to release
	// checkRefusal and useFeature try a feature of the new level, before and after the level is raised.
	checkRefusal, useFeature func(upgraded *site)
	expectedPolicyText       string // the effect of useFeature
}

// The first five sites are the replicas, and the first two the relays.
var (
	hubsFirst = []int{0, 1, 2, 3, 4, 5, 6}
	hubsLast  = []int{6, 5, 4, 3, 2, 1, 0}
)

func TestRollingUpgradeFromPreviousRelease(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	rollingUpgrade{
		from: release{program: releasetest.BuildPrevious(t), level: config.PreviousFeatureLevel},
		to:   release{program: requireValue(buildCurrentRelease())(t), level: config.MaxFeatureLevel},
		checkRefusal: func(upgraded *site) {
			upgraded.waitForCommand("address-space add 10.0.0.0/8 172.16.0.0/12", exitRefused, "feature level 5")
		},
		useFeature: func(upgraded *site) {
			upgraded.waitForCommand("address-space show", 0, "pathmesh address-space add 10.0.0.0/8 172.16.0.0/12")
			upgraded.waitForCommand("address-space add 10.0.0.0/8 172.16.0.0/12", 0)
			upgraded.waitForCommand("service set service-1 prefixes=192.168.0.0/24 --allow all", exitRefused, "outside the address_space")
		},
	}.run(t, map[string][]int{"hubs first": hubsFirst, "hubs last": hubsLast})
}

func TestRollingUpgradeToNextRelease(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	rollingUpgrade{
		from:               release{program: requireValue(buildCurrentRelease())(t), level: config.MaxFeatureLevel},
		to:                 release{program: requireValue(buildNextRelease())(t), level: nextLevel},
		checkRefusal:       checkGatedFieldIsRefused,
		useFeature:         func(upgraded *site) { upgraded.waitForCommand("policy set payment color=blue", 0) },
		expectedPolicyText: "color: blue",
	}.run(t, map[string][]int{"hubs first": hubsFirst, "hubs last": hubsLast, "interleaved": {2, 5, 0, 4, 1, 3, 6}})
}

func (u rollingUpgrade) run(t *testing.T, orders map[string][]int) {
	for name, order := range orders {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sites := startRelease(t, u.from)
			load := startWorkload(t, sites)
			u.upgradeSites(sites, order, load)
			load.stop()
			u.checkEditOutcomes(sites, load)
			u.checkDowngradedReplicaStops(sites)
		})
	}
}

func (u rollingUpgrade) upgradeSites(sites []*site, order []int, load *workload) {
	raise, isRaised := fmt.Sprint("feature-level raise ", u.to.level), false
	for step, index := range order {
		upgraded := sites[index]
		upgraded.stopProcess()
		upgraded.startProcess(u.to.program)
		upgraded.waitForCommand("status --wait 1s", 0)
		var oldReplicas, oldSites []string
		for _, oldIndex := range slices.Sorted(slices.Values(order[step+1:])) {
			oldSites = append(oldSites, sites[oldIndex].name)
			if oldIndex < config.ReplicaCount {
				oldReplicas = append(oldReplicas, sites[oldIndex].name)
			}
			sites[oldIndex].waitForCommand("flow open --policy payment --site "+upgraded.name, 0)
		}
		if len(oldReplicas) > 0 {
			upgraded.waitForCommand(raise, exitRefused, "do not answer: "+strings.Join(oldReplicas, ", ")+"\n")
			u.checkRefusal(upgraded)
		} else if !isRaised {
			isRaised = true
			u.checkDowngradeWorks(upgraded, load)
			upgraded.waitForCommand(raise+" --dry-run", 0, oldSites...)
			upgraded.waitForCommand(raise, 0)
			u.useFeature(upgraded)
			for _, oldIndex := range order[step+1:] {
				sites[oldIndex].waitForCommand("status", 0, "upgrade required")
				sites[oldIndex].waitForCommand("flow open --policy payment --site site-1", 0)
			}
		}
		load.waitForProgress(upgraded.t)
	}
}

// checkDowngradeWorks gives the older release the data that the newer one wrote before the level was raised.
func (u rollingUpgrade) checkDowngradeWorks(replica *site, load *workload) {
	for _, next := range []release{u.from, u.to} {
		load.waitForProgress(replica.t)
		replica.stopProcess()
		replica.startProcess(next.program)
		replica.waitForCommand("status --wait 1s", 0)
	}
}

// checkGatedFieldIsRefused also submits the edit past the gateway's own check, as a first attempt and as a retry.
func checkGatedFieldIsRefused(upgraded *site) {
	t := upgraded.t
	upgraded.waitForCommand("policy set payment color=red", exitRefused, "needs feature level")
	genesis := requireValue(config.ReadGenesisFile(upgraded.getPath("genesis.bin")))(t)
	for _, isRetry := range []bool{false, true} {
		operation := configtest.NewOperation(t, config.ActionUpdate, config.KindPolicy, "payment", "color=red", "labels.gated=x")
		edit := configtest.SignEdit(t, genesis, config.NewEditID(), operation)
		request := &pathmeshv1.SubmitEditRequest{Payload: edit.Payload(), Signature: edit.Signature(), Retry: isRetry}
		if result := requireValue(upgraded.client.Config.SubmitEdit(t.Context(), request))(t).Result; result.Version != 0 {
			t.Fatalf("edit of a field above the feature level: %v, expected no acknowledgement", result)
		}
	}
}

func (u rollingUpgrade) checkEditOutcomes(sites []*site, load *workload) {
	t := sites[0].t
	sites[0].waitForCommand("policy set payment labels.last=x", 0)
	waitUntilConverged(sites)
	policies, _ := sites[siteCount-1].runCommand("policy", "get", "payment")
	if !strings.Contains(policies, u.expectedPolicyText) || strings.Contains(policies, "gated") {
		t.Errorf("policy %s, expected %q and no label of a gated edit", policies, u.expectedPolicyText)
	}
	for label, exitCode := range load.exitCodes {
		if isApplied := strings.Contains(policies, label); exitCode == 0 && !isApplied || exitCode == exitRefused && isApplied {
			t.Errorf("edit %s: exit code %d, and applied is %t", label, exitCode, isApplied)
		}
	}
	t.Logf("%d of %d edits acknowledged, %d flows placed", load.ackedCount, len(load.exitCodes), load.placedCount)
}

func (u rollingUpgrade) checkDowngradedReplicaStops(sites []*site) {
	t, replica := sites[0].t, sites[2]
	replica.stopProcess()
	replica.startProcess(u.from.program)
	if err := replica.process.Wait(); err == nil || !strings.Contains(replica.readLog(), "a newer release wrote versions.log") {
		t.Errorf("downgraded process ended with %v, expected a refusal of its data", err)
	}
	checkNoError(t, os.RemoveAll(replica.getPath("data")))
	replica.startProcess(u.from.program)
	sites[0].waitForCommand("replica status", 0, "upgrade_required")
	replica.waitForCommand("status", 0, "not ready", "upgrade required")
	sites[0].waitForCommand("policy set payment labels.after-downgrade=x", 0)
}
