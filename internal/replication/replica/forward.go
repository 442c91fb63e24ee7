package replica

import (
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// handleForwardedEdit serves both hops of an edit whose gateway gets no reply from the leader. The follower keeps no state.
func (r *Replica) handleForwardedEdit(now mesh.Time, site mesh.SiteID, message *wire.ForwardedEdit) {
	switch {
	case message.Origin == 0 && slices.Contains(r.sites, message.Leader):
		message.Origin = site
		r.options.Network.SendReliable(now, message.Leader, wire.EncodeConfigMessage(message))
	case message.Origin != 0 && slices.Contains(r.sites, site):
		r.handleEditRequest(now, requester{site: message.Origin, follower: site, requestID: message.Request.RequestID}, &message.Request)
	}
}

func (r *Replica) handleForwardedReply(now mesh.Time, message *wire.ForwardedReply) {
	r.options.Network.SendReliable(now, message.Origin, wire.EncodeConfigMessage(&message.Reply))
}
