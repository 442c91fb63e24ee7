package gateway

// SetAcceptsCopies states whether the local data plane sends copies on a flow's second path and delivers only
// the first to arrive. A flow gets a second path only if the gateways at both ends accept copies.
func (g *Gateway) SetAcceptsCopies(acceptsCopies bool) {
	g.steering.SetAcceptsCopies(acceptsCopies && g.hasRedundancy)
}
