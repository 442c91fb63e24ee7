package rtnl

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

// Target is what a route without a router does with a packet. The zero value stands for no route.
type Target struct {
	Type      RouteType
	LinkIndex int        // only for RouteUnicast
	Source    netip.Addr // as in Route
}

// NewRoute returns the route for prefix with t as its target.
func (t Target) NewRoute(class RouteClass, prefix netip.Prefix) Route {
	route := Route{Table: class.Table, Prefix: prefix, Metric: class.Metric, Type: t.Type, Protocol: class.Protocol, Source: t.Source}
	if t.Type == RouteUnicast {
		route.NextHops = []NextHop{{LinkIndex: t.LinkIndex}}
	}
	return route
}

// RouteClass identifies the routes that one TableWriter owns.
type RouteClass struct {
	Table, Metric uint32
	Protocol      uint8
}

// Entry is a route of a known RouteClass, in half the memory of a Route.
type Entry struct {
	Prefix netip.Prefix
	Target Target
}

// NewEntry ignores the router of route.
func NewEntry(route Route) Entry {
	entry := Entry{route.Prefix, Target{Type: route.Type, Source: route.Source}}
	if len(route.NextHops) > 0 {
		entry.Target.LinkIndex = route.NextHops[0].LinkIndex
	}
	return entry
}

// Plan is an immutable description of the routes of a RouteClass. It computes them on demand, so a large table needs no copy.
type Plan interface {
	SelectTarget(prefix netip.Prefix) Target
	// IteratePrefixes yields at least the prefixes that have a target.
	IteratePrefixes(yield func(netip.Prefix) bool)
}

// TableWriter makes the kernel's routes of one class follow a series of plans. It is not safe for concurrent use.
// Its methods continue after a failure, and return the first error.
type TableWriter[P Plan] struct {
	Conn  *Conn
	Class RouteClass

	installed P
	isKnown   bool
}

// GetInstalledPlan reports false if the kernel's routes are unknown: before the first replacement, and after an error.
func (w *TableWriter[P]) GetInstalledPlan() (plan P, isKnown bool) { return w.installed, w.isKnown }

// UpdateRoutes installs next, which must differ from the installed plan only in prefixes. That plan must be known.
func (w *TableWriter[P]) UpdateRoutes(next P, prefixes iter.Seq[netip.Prefix]) (err error) {
	for prefix := range prefixes {
		err = cmp.Or(err, w.changeTarget(prefix, w.installed.SelectTarget(prefix), next.SelectTarget(prefix)))
	}
	w.installed, w.isKnown = next, err == nil
	return err
}

// ReplaceRoutes reads the table, and installs next.
func (w *TableWriter[P]) ReplaceRoutes(ctx context.Context, next P) error {
	var entries []Entry
	if _, err := w.Conn.ListMatchingRoutes(w.Class.Table, func(route Route) bool {
		if route.Protocol == w.Class.Protocol && route.Metric == w.Class.Metric {
			entries = append(entries, NewEntry(route))
		}
		return false
	}); err != nil {
		w.isKnown = false
		return err
	}
	return w.ReplaceEntries(ctx, entries, next)
}

// ReplaceEntries is ReplaceRoutes for a caller that has read the table. It sorts entries.
func (w *TableWriter[P]) ReplaceEntries(ctx context.Context, entries []Entry, next P) (err error) {
	slices.SortFunc(entries, func(a, b Entry) int { return a.Prefix.Compare(b.Prefix) })
	for _, entry := range entries {
		err = cmp.Or(err, w.changeTarget(entry.Prefix, entry.Target, next.SelectTarget(entry.Prefix)))
	}
	for prefix := range next.IteratePrefixes {
		if err = cmp.Or(err, ctx.Err()); ctx.Err() != nil {
			break
		}
		if _, isInstalled := slices.BinarySearchFunc(entries, prefix, func(entry Entry, prefix netip.Prefix) int {
			return entry.Prefix.Compare(prefix)
		}); !isInstalled {
			err = cmp.Or(err, w.changeTarget(prefix, Target{}, next.SelectTarget(prefix)))
		}
	}
	w.installed, w.isKnown = next, err == nil
	return err
}

// changeTarget leaves another program's route with the same prefix and metric. Repeating a call has no effect.
func (w *TableWriter[P]) changeTarget(prefix netip.Prefix, installed, next Target) error {
	var err error
	switch {
	case installed == next:
	case next == Target{}:
		err = w.Conn.DeleteRoute(installed.NewRoute(w.Class, prefix))
	case installed == Target{}:
		err = w.Conn.AddRoute(next.NewRoute(w.Class, prefix))
	default:
		err = w.Conn.ReplaceRoute(next.NewRoute(w.Class, prefix))
	}
	if errors.Is(err, unix.ESRCH) || errors.Is(err, unix.EEXIST) || IsMissingFamily(GetFamily(prefix), err) {
		return nil
	}
	return err
}

// IsMissingFamily reports whether err, the result of adding a rule or a route of family, means that the host has no IPv6.
func IsMissingFamily(family Family, err error) bool {
	return family == IPv6 && (errors.Is(err, unix.EAFNOSUPPORT) || errors.Is(err, unix.EOPNOTSUPP) || errors.Is(err, unix.EACCES))
}
