package replication

import (
	"fmt"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/replication/gossip"
	"pathmesh.example/pathmesh/internal/replication/replica"
)

// ReadNewestVersion returns the newest version in a gateway's logs, including one that its replica has not certified.
// A genesis file that is ahead of the replica's log may be a later export, or a repair that lacks the log's last edits.
// Where that is undecidable, baseVersion must be the number of one of the two. It may be 0 otherwise.
// It writes nothing if the runtime directory of storage is empty.
func ReadNewestVersion(storage Storage, genesis *config.Config, baseVersion uint64) (*config.Config, error) {
	certified, err := gossip.ReadVersion(storage, genesis)
	if err != nil {
		return nil, err
	}
	logged, err := replica.ReadVersion(storage, genesis)
	if err != nil {
		return nil, err
	}
	undoesRevocation := certified == genesis && replica.CheckRevocations(logged, genesis) != nil
	switch {
	case baseVersion == certified.Version:
		return certified, nil
	case baseVersion == logged.Version:
		return logged, nil
	case baseVersion != 0:
		return nil, fmt.Errorf("--base-version is %d, expected %d or %d", baseVersion, logged.Version, certified.Version)
	case logged.Version > certified.Version || undoesRevocation:
		return logged, nil
	case certified == genesis && config.CanBeStaleRepair(genesis.Version, logged.Version):
		return nil, fmt.Errorf("the genesis file has version %d and %s has version %d, and either may hold edits that the other lacks: "+
			"give --base-version %[1]d if the file is an export of a later version than %[3]d or a repair of one, "+
			"or --base-version %[3]d if it is a repair of an earlier version",
			genesis.Version, replica.LogName, logged.Version)
	}
	return certified, nil
}
