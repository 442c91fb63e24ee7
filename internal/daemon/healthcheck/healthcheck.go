// Package healthcheck tests whether a site's servers can serve a service.
package healthcheck

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

const (
	// DefaultInterval withdraws a site about as fast as a failed link does.
	DefaultInterval = time.Second
	// One lost packet or slow response must not withdraw a site, nor one lucky response restore it.
	failureThreshold = 3
	successThreshold = 2
)

// client opens a connection for each attempt, as a new flow would. It uses no proxy and follows no redirect.
var client = &http.Client{
	Transport:     &http.Transport{DisableKeepAlives: true},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// Check is a periodic test of one server.
type Check struct {
	URL *url.URL // from ParseURL
	// Interval is the time between the starts of two attempts, and the timeout of each.
	Interval time.Duration
}

// ParseURL accepts tcp://HOST:PORT, and HTTP and HTTPS URLs.
func ParseURL(text string) (*url.URL, error) {
	target, err := url.Parse(strings.TrimSpace(text))
	if err == nil && target.Hostname() != "" {
		port, portErr := strconv.ParseUint(target.Port(), 10, 16)
		hasPort, isHTTP := portErr == nil && port != 0, target.Scheme == "http" || target.Scheme == "https"
		if isHTTP && (hasPort || target.Port() == "") || target.Scheme == "tcp" && hasPort && strings.Trim(target.Path, "/") == "" {
			return target, nil
		}
	}
	return nil, fmt.Errorf("invalid health check %.200q, expected a URL such as tcp://10.200.0.5:443 or http://10.200.0.5/healthz", text)
}

// Run repeats the check until ctx is done. The server starts as healthy, so that a
// restart moves no flow. onChange receives the last error when it becomes unhealthy, and nil when it recovers.
func (c Check) Run(ctx context.Context, onChange func(err error)) {
	ticker := time.NewTicker(c.Interval)
	defer ticker.Stop()
	var state hysteresis
	for ctx.Err() == nil {
		err := c.runAttempt(ctx)
		if ctx.Err() == nil && state.recordResult(err == nil) {
			onChange(err)
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
}

func (c Check) runAttempt(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.Interval)
	defer cancel()
	if c.URL.Scheme == "tcp" {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", c.URL.Host)
		if err != nil {
			return err
		}
		return connection.Close()
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.URL.String(), nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	// The URL can hold credentials, and the error appears on the live page.
	if urlErr, ok := errors.AsType[*url.Error](err); ok {
		return urlErr.Err
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusBadRequest {
		return fmt.Errorf("HTTP status %d from %s", response.StatusCode, c.URL.Host)
	}
	return nil
}

// hysteresis turns single results into a state. The zero value is healthy.
type hysteresis struct {
	isUnhealthy   bool
	contraryCount int // consecutive results that contradict the state
}

// recordResult reports whether the state changed.
func (h *hysteresis) recordResult(isSuccess bool) bool {
	if isSuccess != h.isUnhealthy {
		h.contraryCount = 0
		return false
	}
	h.contraryCount++
	if h.isUnhealthy && h.contraryCount < successThreshold || !h.isUnhealthy && h.contraryCount < failureThreshold {
		return false
	}
	*h = hysteresis{isUnhealthy: !h.isUnhealthy}
	return true
}
