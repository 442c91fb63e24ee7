// Package routeimport follows the kernel table in which a routing daemon lists the routes that the site should announce.
//
// It applies the kernel's notifications, so a change costs no reading of the table. Whenever a notification
// does not show all that remains of its prefix, it reads the table again instead of guessing: a false withdrawal resets connections.
package routeimport

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/sys/rtnl"
)

const (
	// settleDelay merges the notifications of one update, which may delete a route and add it with another router.
	settleDelay = 5 * time.Millisecond
	// A pause after each reading keeps a large table that needs many from taking a whole core.
	readPauseRatio = 3
	maxReadPause   = 300 * time.Millisecond
)

// Options configures Run.
type Options struct {
	Table uint32
	// AcceptsInterface selects the interfaces whose routes count.
	AcceptsInterface func(name string) bool
	// SetRoutes receives the prefixes of the unicast routes through such an interface that is up: at first, and after each change.
	SetRoutes func(routes rib.Set)
	// ReportError receives the failure of a reading, which is repeated. The last routes stay meanwhile.
	ReportError func(err error)
}

// Run returns when ctx is done.
func Run(ctx context.Context, options Options) {
	watcher := rtnl.WatchTable(ctx, options.Table)
	var current *table // nil if the table must be read
	var published *rib.Set
	for ctx.Err() == nil {
		var pause time.Duration
		if changes, isComplete := watcher.TakeChanges(); current == nil || !isComplete || !current.applyChanges(changes) {
			var err error
			startTime := time.Now()
			if current, err = readTable(options); err != nil {
				options.ReportError(err)
				sleep(ctx, rtnl.RetryInterval)
				continue
			}
			pause = min(readPauseRatio*time.Since(startTime), maxReadPause)
		}
		if published == nil || *published != current.routes {
			published = new(current.routes)
			options.SetRoutes(current.routes)
		}
		sleep(ctx, pause)
		<-watcher.Changes
		sleep(ctx, settleDelay)
	}
}

func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

// table is the state of the kernel's table.
type table struct {
	isAcceptedLink map[int]bool // by interface index
	entries        map[netip.Prefix]entry
	routes         rib.Set // the accepted prefixes
}

// entry stands for the routes of one prefix.
type entry struct {
	metric uint32
	// isAmbiguous is set if there are several routes or IPv6 next hops, of which a notification may concern only one.
	isAmbiguous bool
	isAccepted  bool
}

func readTable(options Options) (*table, error) {
	links, err := uplink.ReadLinks()
	if err != nil {
		return nil, err
	}
	t := &table{isAcceptedLink: map[int]bool{}, entries: map[netip.Prefix]entry{}}
	for _, link := range links {
		t.isAcceptedLink[link.Index] = link.IsUp && options.AcceptsInterface(link.Name)
	}
	conn, err := rtnl.Dial()
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	routes, err := conn.ListMatchingRoutes(options.Table, func(route rtnl.Route) bool { return route.Protocol != rtnl.OwnProtocol })
	if err != nil {
		return nil, fmt.Errorf("list routes: %w", err)
	}
	var accepted []netip.Prefix
	for _, route := range routes {
		next := t.newEntry(route)
		if next.isAccepted {
			accepted = append(accepted, route.Prefix)
		}
		if previous, exists := t.entries[route.Prefix]; exists {
			next.isAmbiguous, next.isAccepted = true, next.isAccepted || previous.isAccepted
		}
		t.entries[route.Prefix] = next
	}
	t.routes = rib.NewSet(accepted...)
	return t, nil
}

func (t *table) newEntry(route rtnl.Route) entry {
	return entry{
		metric: route.Metric, isAmbiguous: route.Prefix.Addr().Is6() && len(route.NextHops) > 1,
		isAccepted: policy.ValidatePrefix(route.Prefix) == nil && !route.Prefix.Addr().IsLinkLocalUnicast() &&
			slices.ContainsFunc(route.NextHops, func(nextHop rtnl.NextHop) bool { return t.isAcceptedLink[nextHop.LinkIndex] }),
	}
}

// applyChanges returns false, and leaves t unusable, if the table must be read. The changes may begin before the last reading.
func (t *table) applyChanges(changes []rtnl.RouteChange) bool {
	wasAccepted := map[netip.Prefix]bool{}
	for _, change := range changes {
		if change.Route.Protocol == rtnl.OwnProtocol {
			continue
		}
		prefix := change.Route.Prefix
		previous, exists := t.entries[prefix]
		if exists && (previous.isAmbiguous || previous.metric != change.Route.Metric) || !change.IsDeleted && !change.IsExclusive {
			return false
		}
		if _, isListed := wasAccepted[prefix]; !isListed {
			wasAccepted[prefix] = previous.isAccepted
		}
		if delete(t.entries, prefix); !change.IsDeleted {
			t.entries[prefix] = t.newEntry(change.Route)
		}
	}
	var toggled []netip.Prefix
	for prefix, isAccepted := range wasAccepted {
		if t.entries[prefix].isAccepted != isAccepted {
			toggled = append(toggled, prefix)
		}
	}
	t.routes = t.routes.Toggle(rib.NewSet(toggled...))
	return true
}
