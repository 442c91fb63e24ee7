package replication

import (
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/replication/gossip"
	"pathmesh.example/pathmesh/internal/replication/replica"
)

// ReadNewestVersion returns the newest version in a gateway's logs, including one that its replica has not certified.
// A genesis file that is ahead of the replica's log counts only if it can be a repair of that: it may lack the log's last edits.
// It writes nothing if the runtime directory of storage is empty.
func ReadNewestVersion(storage Storage, genesis *config.Config) (*config.Config, error) {
	certified, err := gossip.ReadVersion(storage, genesis)
	if err != nil {
		return nil, err
	}
	logged, err := replica.ReadVersion(storage, genesis)
	if err != nil {
		return nil, err
	}
	if logged.Version > certified.Version || certified == genesis && !config.CanBeRepairOf(genesis.Version, logged.Version) {
		return logged, nil
	}
	return certified, nil
}
