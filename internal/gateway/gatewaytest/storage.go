package gatewaytest

import "pathmesh.example/pathmesh/internal/replication"

// GetStorage returns the storage that outlives the node's restarts.
func (n *Node) GetStorage() replication.Storage { return n.options.Storage }
