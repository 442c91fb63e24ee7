package kernelroute

import (
	"context"
	"maps"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/sys/rtnl"
	"pathmesh.example/pathmesh/internal/sys/wakeup"
)

const (
	// settleDelay merges the notifications of one command, such as the address and the routes of a new lease.
	settleDelay = 20 * time.Millisecond
	// A pass is followed by a pause of idleRatio times its duration, so that a routing daemon's
	// churn takes a bounded share of a core. maxPause keeps the repair within seconds.
	idleRatio = 10
	maxPause  = 3 * time.Second
	// retryInterval covers failures that no notification ends, such as a full disk.
	retryInterval = time.Second
)

// pendingWork is what the next iteration of Run must do.
type pendingWork struct{ readsKernel, runsPass, repairsFilter bool }

// Run follows every change until ctx is done. It leaves the guard installed.
func (i *Installer) Run(ctx context.Context) {
	tables := slices.Concat([]uint32{rtnl.MainTable, learnedTable}, ownTables, listSegmentTables())
	routingChanges := rtnl.WatchRoutingChanges(ctx, tables, i.conn, i.learned.Conn)
	filterChanges := rtnl.WatchFilterChanges(ctx)
	work := pendingWork{readsKernel: true}
	var resumeTime time.Time
	for timer := time.After(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-routingChanges:
			work.readsKernel = true
		case <-i.importChanges:
			work.readsKernel = true
		case <-filterChanges:
			work.repairsFilter = true
		case <-i.peerChanges:
			work.runsPass = true
		case <-i.hostChanges:
			work.readsKernel, timer = true, time.After(0)
		case <-i.inputChanges: // It does not wait for the pause, and leaves the other work for afterwards.
			work.readsKernel = !i.followInput(ctx) || work.readsKernel
		case <-i.routeChanges:
			work.readsKernel = i.followRoutes(ctx) != nil || work.readsKernel
		case <-timer:
			startTime := time.Now()
			isComplete := i.doWork(ctx, work)
			resumeTime = time.Now().Add(min(idleRatio*time.Since(startTime), maxPause))
			if work, timer = (pendingWork{readsKernel: !isComplete}), nil; !isComplete {
				timer = time.After(max(retryInterval, time.Until(resumeTime)))
			}
		}
		if timer == nil && work != (pendingWork{}) {
			timer = time.After(max(settleDelay, time.Until(resumeTime)))
		}
	}
}

// WatchImportTables makes Run follow the changes of tables, the value of Options.ImportTables, until ctx is done.
func (i *Installer) WatchImportTables(ctx context.Context, tables map[string]uint32) {
	if len(tables) > 0 {
		changes := rtnl.WatchRoutingChanges(ctx, slices.Collect(maps.Values(tables)), i.conn, i.learned.Conn)
		wakeup.Send(i.importChanges) // for the changes before the watch
		for range changes {
			wakeup.Send(i.importChanges)
		}
	}
	<-ctx.Done()
}

// doWork returns whether it had no problem.
func (i *Installer) doWork(ctx context.Context, work pendingWork) bool {
	isComplete := true
	if work.readsKernel || work.runsPass {
		isComplete = i.reconcile(ctx, work.readsKernel)
	}
	return (!work.repairsFilter || i.repairFilter()) && isComplete
}
