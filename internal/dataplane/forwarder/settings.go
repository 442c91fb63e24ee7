package forwarder

import (
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/config"
)

// liveSettings may change while the Forwarder runs.
type liveSettings struct {
	mtu       atomic.Int32
	dscpRules []config.DSCPRule // only for the core's goroutine
}

// SetDSCPRules overrides the outer DSCP, which is otherwise that of the inner packet. The first rule that matches
// a packet applies. It must be called on the core's goroutine.
func (f *Forwarder) SetDSCPRules(rules []config.DSCPRule) {
	f.settings.dscpRules = rules
	f.configureUplinks(f.config.Load())
}

// SetMTU replaces Options.MTU, which limits the segments of the TCP connections that open from now on. It is safe for concurrent use.
func (f *Forwarder) SetMTU(mtu int) { f.settings.mtu.Store(int32(mtu)) }

func (f *Forwarder) getMTU() int { return int(f.settings.mtu.Load()) }
