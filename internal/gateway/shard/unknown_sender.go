package shard

import "pathmesh.example/pathmesh/internal/mesh"

// FindUnknownSender returns the result of any shard that has one, and prefers a sender of this mesh.
func (t *Transport) FindUnknownSender(now mesh.Time) (found mesh.UnknownSender) {
	for shard := range t.getSet().lockEach {
		if sender := shard.transport.FindUnknownSender(now); found.Site == 0 || sender.IsOfMesh {
			found = sender
		}
	}
	return found
}
