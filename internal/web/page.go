package web

import (
	"io/fs"
	"net/http"
	"net/netip"
)

// NewPageServer returns a server for another read-only page, such as the lab's. It has the limits and
// guards of the gateway's server, and serves the shared style.css, table.js and chart.js under /shared/.
func NewPageServer(listenAddress netip.Addr, page http.Handler) *http.Server {
	staticFiles, _ := fs.Sub(embeddedFiles, "static") // fails only for an invalid path
	mux := http.NewServeMux()
	mux.Handle("GET /", page)
	mux.Handle("GET /shared/", http.StripPrefix("/shared", http.FileServerFS(staticFiles)))
	return newGuardedServer(listenAddress, mux)
}
