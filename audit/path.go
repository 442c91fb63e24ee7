package main

import (
	"fmt"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
)

// endpoint is a site index and an uplink index.
type endpoint struct{ Site, Uplink int32 }

type tunnel [2]endpoint

// path is seen from the gateway at Local. The zero value is no path.
type path struct {
	Local, Remote     endpoint
	IsRelayed         bool
	RelayIn, RelayOut endpoint
}

func decodePath(siteIndex int, message *pathmeshv1.Path) path {
	if message == nil {
		return path{}
	}
	p := path{
		Local:     endpoint{int32(siteIndex), int32(message.LocalUplinkIndex)},
		Remote:    endpoint{int32(message.SiteId) - 1, int32(message.RemoteUplinkIndex)},
		IsRelayed: message.RelayId != 0,
	}
	if p.IsRelayed {
		p.RelayIn = endpoint{int32(message.RelayId) - 1, int32(message.RelayInUplinkIndex)}
		p.RelayOut = endpoint{int32(message.RelayId) - 1, int32(message.RelayOutUplinkIndex)}
	}
	return p
}

func (p path) isZero() bool { return p == path{} }

func (p path) reverse() path {
	return path{Local: p.Remote, Remote: p.Local, IsRelayed: p.IsRelayed, RelayIn: p.RelayOut, RelayOut: p.RelayIn}
}

func (p path) listTunnels() []tunnel {
	if p.IsRelayed {
		return []tunnel{{p.Local, p.RelayIn}, {p.RelayOut, p.Remote}}
	}
	return []tunnel{{p.Local, p.Remote}}
}

func (r *record) getUplink(e endpoint) uplink { return r.Sites[e.Site].Uplinks[e.Uplink] }

// listDirectPaths returns the tunnels between two sites. In scenario.yaml, the private uplinks form one network and all others a second.
func (r *record) listDirectPaths(source, destination int) (paths []path) {
	for localIndex, local := range r.Sites[source].Uplinks {
		for remoteIndex, remote := range r.Sites[destination].Uplinks {
			if source != destination && (local.Transport == "private") == (remote.Transport == "private") {
				paths = append(paths, path{Local: endpoint{int32(source), int32(localIndex)}, Remote: endpoint{int32(destination), int32(remoteIndex)}})
			}
		}
	}
	return paths
}

func (r *record) formatPath(p path) (text string) {
	if p.isZero() {
		return "no path"
	}
	for _, t := range p.listTunnels() {
		text += fmt.Sprintf("[%s:%s > %s:%s]", r.Sites[t[0].Site].Name,
			r.getUplink(t[0]).Carrier, r.Sites[t[1].Site].Name, r.getUplink(t[1]).Carrier)
	}
	return text
}
