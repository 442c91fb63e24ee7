package web

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"golang.org/x/time/rate"
)

const (
	// requestTimeout is how long a request waits for the routing core before it fails with status 503.
	requestTimeout = 3 * time.Second
	// maxRequestRate limits each endpoint, per second, because requests are unauthenticated
	// and take time from the routing core. An open page makes one request per second to each.
	maxRequestRate = 20
)

// guardRequests applies the security headers, the Host check and the timeout.
func guardRequests(listenAddress netip.Addr, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy", "default-src 'self'; img-src data:; base-uri 'none'; frame-ancestors 'none'")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-store")
		// A DNS name that resolves to a loopback listener is how another website would read it (DNS rebinding).
		if listenAddress.IsLoopback() && !isAddressOrLocalhost(request.Host) {
			http.Error(writer, fmt.Sprintf("host %q is not served, expected localhost or an IP address", request.Host),
				http.StatusMisdirectedRequest)
			return
		}
		ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
		defer cancel()
		next.ServeHTTP(writer, request.WithContext(ctx))
	})
}

func isAddressOrLocalhost(hostAndPort string) bool {
	host := (&url.URL{Host: hostAndPort}).Hostname()
	_, err := netip.ParseAddr(host)
	return err == nil || strings.EqualFold(host, "localhost")
}

func limitRate(next http.Handler) http.Handler {
	limiter := rate.NewLimiter(maxRequestRate, maxRequestRate)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !limiter.Allow() {
			http.Error(writer, fmt.Sprintf("more than %d requests per second to this endpoint", maxRequestRate), http.StatusTooManyRequests)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// limitConcurrency serves one request at a time, for an endpoint whose work grows with the disk or the mesh. The others wait until their timeout.
func limitConcurrency(next http.Handler) http.Handler {
	slot := make(chan struct{}, 1)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		select {
		case slot <- struct{}{}:
			defer func() { <-slot }()
			next.ServeHTTP(writer, request)
		case <-request.Context().Done():
			http.Error(writer, "another request to this endpoint is still running", http.StatusTooManyRequests)
		}
	})
}
