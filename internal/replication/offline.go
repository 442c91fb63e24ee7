package replication

import (
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/replication/gossip"
	"pathmesh.example/pathmesh/internal/replication/replica"
)

// ReadNewestVersion returns the newest version in a gateway's logs, including one that its replica has not certified.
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
	if logged.Version > certified.Version {
		return logged, nil
	}
	return certified, nil
}
