package hazard

import (
	"fmt"
	"iter"
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// networkEndpoint is an endpoint within its network. Separate networks may use the same private addresses.
type networkEndpoint struct {
	network  config.NetworkID
	endpoint netip.AddrPort
}

func getNetworkEndpoint(uplink *config.Uplink) networkEndpoint {
	return networkEndpoint{uplink.NetworkID, uplink.Endpoint}
}

// iterateEndpoints iterates over the uplinks of sites that have an endpoint.
func iterateEndpoints(sites iter.Seq[*config.Site]) iter.Seq2[*config.Site, *config.Uplink] {
	return func(yield func(*config.Site, *config.Uplink) bool) {
		for site := range sites {
			for index := range site.Uplinks {
				if site.Uplinks[index].Endpoint.IsValid() && !yield(site, &site.Uplinks[index]) {
					return
				}
			}
		}
	}
}

// countEndpoint returns the number of uplinks of site, which may be nil, that have the endpoint of uplink.
func countEndpoint(site *config.Site, uplink *config.Uplink) (count int) {
	for index := 0; site != nil && index < len(site.Uplinks); index++ {
		if getNetworkEndpoint(&site.Uplinks[index]) == getNetworkEndpoint(uplink) {
			count++
		}
	}
	return count
}

// iterateNewEndpoints iterates over the uplinks whose endpoint the edit gives to their site.
func (d *detector) iterateNewEndpoints(yield func(*config.Site, *config.Uplink) bool) {
	for site, uplink := range iterateEndpoints(slices.Values(d.changedSites)) {
		if countEndpoint(site, uplink) > countEndpoint(d.previous.Site(site.ID), uplink) && !yield(site, uplink) {
			return
		}
	}
}

func (d *detector) detectSharedEndpoints() {
	users := map[networkEndpoint][]string{}
	for _, uplink := range d.iterateNewEndpoints {
		users[getNetworkEndpoint(uplink)] = nil
	}
	if len(users) == 0 {
		return
	}
	var shared []networkEndpoint
	for site, uplink := range iterateEndpoints(d.next.Sites()) {
		key := getNetworkEndpoint(uplink)
		if names, isNew := users[key]; isNew {
			users[key] = append(names, site.Name+"/"+uplink.Name)
			if len(names) == 1 {
				shared = append(shared, key)
			}
		}
	}
	for _, key := range shared {
		d.report(config.HazardSharedEndpoints, "%v would be the endpoint of %s", key.endpoint, formatNames(users[key]))
	}
}

// addressScope is a class of addresses that only its own members can send to.
type addressScope string

func getFamily(address netip.Addr) addressScope {
	if address.Is4() {
		return "IPv4"
	}
	return "IPv6"
}

func getNarrowestScope(address netip.Addr) addressScope {
	if address.IsLoopback() {
		return getFamily(address) + " loopback"
	}
	return getFamily(address)
}

// detectUnreachableEndpoints reports each new endpoint whose scope no other hub has on its network, although one has an endpoint there.
func (d *detector) detectUnreachableEndpoints() {
	hubsByScope := map[config.NetworkID]map[addressScope][]mesh.SiteID{}
	for site, uplink := range iterateEndpoints(d.next.Sites()) {
		if !d.next.IsHub(site.ID) {
			continue
		}
		if hubsByScope[uplink.NetworkID] == nil {
			hubsByScope[uplink.NetworkID] = map[addressScope][]mesh.SiteID{}
		}
		scopes, address := hubsByScope[uplink.NetworkID], uplink.Endpoint.Addr()
		for _, scope := range []addressScope{getFamily(address), getNarrowestScope(address)} {
			scopes[scope] = append(scopes[scope], site.ID)
		}
	}
	for site, uplink := range d.iterateNewEndpoints {
		isOther := func(id mesh.SiteID) bool { return id != site.ID }
		scopes, scope, hasOtherHub := hubsByScope[uplink.NetworkID], getNarrowestScope(uplink.Endpoint.Addr()), false
		for _, hubs := range scopes {
			hasOtherHub = hasOtherHub || slices.ContainsFunc(hubs, isOther)
		}
		if hasOtherHub && !slices.ContainsFunc(scopes[scope], isOther) {
			d.report(config.HazardUnreachableEndpoints, "%v of %s/%s is an %s address, which no relay or replica has on that network",
				uplink.Endpoint, site.Name, uplink.Name, scope)
		}
	}
}

// checkReplicasRemain refuses an edit that changes how a majority of the replicas is reached. No flag allows that:
// nothing in the inventory shows whether the new values are right, and only the other replicas can commit a correction.
func checkReplicasRemain(previous, next *config.Config) error {
	const maxCount = wire.ReplicaCount - wire.ReplicaQuorum
	if replicas := previous.ListReaddressedReplicas(next); len(replicas) > maxCount {
		return fmt.Errorf("the edit changes the uplinks or keys of the replicas %s at once, expected at most %d; change one replica at a time",
			formatNames(previous.ListSiteNames(replicas)), maxCount)
	}
	return nil
}
