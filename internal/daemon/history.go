package daemon

import (
	"context"
	"path/filepath"

	"pathmesh.example/pathmesh/internal/server/history"
)

// openHistory returns the store of the history, which writes in a task of its own.
// Its cleanup saves what the cleanups that are added later have enqueued.
func (d *daemon) openHistory() *history.Store {
	store := history.NewStore(filepath.Join(d.settings.DataDirectory, history.DirectoryName), d.logger)
	d.addCleanup(store.Flush)
	d.addTask(func(ctx context.Context) error {
		store.Run(ctx)
		return nil
	})
	return store
}
