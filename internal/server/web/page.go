package web

import (
	"net/http"
	"net/netip"
)

// NewPageServer returns a server for another read-only page, such as the lab's. It has the limits and
// guards of the gateway's server, and serves the shared style sheet and scripts under /shared/.
func NewPageServer(listenAddress netip.Addr, page http.Handler) *http.Server {
	mux := http.NewServeMux()
	mux.Handle("GET /", page)
	mux.Handle("GET /shared/", http.StripPrefix("/shared", newStaticFileHandler()))
	return newGuardedServer(listenAddress, mux)
}
