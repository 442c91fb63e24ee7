package daemon

import (
	"path/filepath"

	"pathmesh.example/pathmesh/internal/daemon/loop"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

const runtimeFlowLogName = "flows-runtime.log"

// openRuntimeFlowLog returns the flow log's copy in the runtime directory. It has its own executor, so that a stalled disk does not delay it.
func (d *daemon) openRuntimeFlowLog() (flow.LogCopy, error) {
	directory := d.settings.RuntimeDirectory
	storage, err := store.OpenDisk(directory, directory, filepath.Join(directory, store.VersionFileName)) // It never writes that file.
	if err != nil {
		return flow.LogCopy{}, err
	}
	executor := loop.NewExecutor(d.loop)
	d.addCleanup(storage.Close)
	d.addCleanup(executor.Wait)
	return flow.LogCopy{Storage: store.NewRecordFile(storage, runtimeFlowLogName), Executor: executor}, nil
}
