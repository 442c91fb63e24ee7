# The route table, and one prefix at several sites

## Problem

A prefix could be at one site only, and only by an edit. A service could have several sites, but no preference, and one health state for
all its prefixes: in a trial with 2,000 prefixes, one withdrawal reset connections to unrelated ones. Each inventory edit also rebuilt the whole trie.

## Options

**Where learned routes live.**

| Option | Verdict |
|---|---|
| A table of its own, with a copy of the static routes | Not built. Every gateway would hold the static routes twice, and the simulator 3,000 times |
| A second trie, and the longer of two matches | Not built. Two lookups for each packet, and a prefix in both still needs a merged entry |
| The configuration's persistent trie, with learned routes written over it (chosen) | One lookup. Without learned routes it is the same object |

**A prefix with several sites.** A new kind of destination would have needed its own placement, affinity, failover and restoration, which services
have and which took many bugs to get right. So such a prefix leads to an implicit service, one for each set of sites. Its ID is a 29-bit hash of
the set, because flow logs and bindings carry it across restarts. After a collision an ID may change, and the flow's address then corrects it.

A withdrawal moves the prefix to another set, and leaves the set's other prefixes alone. That is what ends the unrelated resets.

**The default preference** is 0, and the higher wins. With BGP's default of 100, `route_preference: 10` on one site would have demoted it.

**Typing errors.** A duplicate prefix used to be refused, which caught typos. Now one of the sites must state a preference. The rule applies
only when a site joins: as an invariant it would have blocked the revocation of the site that has the preference.

**Permitted prefixes need a declared address space, and exclude default routes.** A learned prefix outside it would leave unencrypted at any gateway
that has not heard of it. Within it, the kernel needs no change for a learned route.

## Measurements

`go test ./internal/routing/rib -bench .`, three runs alternating with `ea1317e`, on a heavily loaded virtual AMD EPYC. 10,000 sites with
100,000 static prefixes that cannot merge; the new code also has 100,000 learned routes.

| | `ea1317e` | Now |
|---|--:|--:|
| One prefix edit, without the kernel | 49, 50, 72 ms | 13, 17, 21 ms |
| Its review for hazards, at the leader | | 8 ms |
| One withdrawal from a site with 100,000 routes, in the table | | 0.7 to 1.1 ms |
| An edit of an announcing site's `permitted_prefixes`, or of which sets of sites share static prefixes, or a dry run | | 59 to 79 ms |
| A lookup of a random address, which misses the caches | | 0.45 to 0.5 µs |

Four fifths of the edit's remaining time encode and hash the inventory, twice if a prefix is removed. That hash is part of the signed
version, so a tree of hashes needs a new format. The fourth row rebuilds the table; it could be a delta, but those edits are rare.

## What stands in the way

- The longest prefix wins even if all its sites are unreachable. BGP would fall back to a shorter one once the session ends. That needs
  reachability in the lookup, and source validation must then agree with it.
- A Flow API client's flow follows its route only while several sites have the prefix.
- A site is not withdrawn from a shared static prefix when its LAN has no route for it. Announcing the prefix has that effect.
