package gatewaytest

import (
	"sort"

	"pathmesh.example/pathmesh/internal/mesh"
)

// TakeDatagrams removes and returns the datagrams that have arrived, so that a test can answer for a paused node.
func (n *Node) TakeDatagrams() []mesh.Datagram {
	count := sort.Search(len(n.inbox), func(index int) bool { return n.inbox[index].ArrivalTime > n.mesh.Now })
	arrived := n.inbox[:count]
	n.inbox = n.inbox[count:]
	return arrived
}
