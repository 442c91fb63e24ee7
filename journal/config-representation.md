# The configuration in memory

## Problem

Every gateway holds all 3,000 sites within a 20 MB budget, applies an edit a second, and has 250 ns for a
path decision, classification included. Figures are from one virtual EPYC core of a shared machine under load.

## Classification, 200 policies

| Option | All six match fields | Protocol and port |
|---|---|---|
| Linear search (the test's reference implementation) | 1,326 to 1,547 ns | not measured |
| **Bit-vector intersection** | 175 to 224 ns; 106 ns on a reserved core | 46 to 67 ns; 41 ns on a reserved core |

The target of 80 ns is missed when rules also use source ports and prefixes at both ends.

## Cost expressions, default cost

| Option | Time | Allocations |
|---|---|---|
| The `expr` virtual machine | 635 to 690 ns | 10 |
| **Tree with linear leaves** | 13 to 16 ns | 0 |

Sums and multiples of variables fold into one dot product. Closures were not built: an indirect call makes
the caller's `Metrics` escape to the heap.

## Inventory

Sites are plain structs that versions share. The name and key indexes are sorted arrays of 8 bytes a site.
The digest combines one hash per policy with one for the inventory, so a policy edit takes about 82 µs at 3,000
and at 30,000 sites. An inventory edit rebuilds and checks every index (2 ms and 19 ms), so genesis, edits and
snapshots share one validation path.

3,000 sites take 1.8 MB and load in 8 ms on a reserved core: 38% policies, 31% sites, 26% indexes and digest.
That is slower than the few milliseconds that were planned, but the profile is flat and it runs once per start.
30,000 sites take 16.6 MB, which leaves a branch over 20 MB. Keeping the 3.8 MB encoding and decoding sites on
demand should fix that; it was not built.

## YAML

`go.yaml.in/yaml/v3` supplies the node tree, and a small decoder converts scalars by their target type. That gives
every error a line and a field path, also for validation after decoding, and keeps a region named `no` as text.

## Cost at 3,000 sites

A configuration of 3,000 sites with three uplinks is 0.41 MB, and a site edit takes 2 to 3 ms; both grow linearly (`go test -run '^$' -bench . ./internal/config`).
Importing those sites takes 6.2 s, and rolling that back 1.4 s (one run, 8 real processes). The cores were shared virtual AMD EPYC ones.

## Cost of classifying

Classifying a flow among 200 policies takes 46 to 420 ns, and a cost 13 to 88 ns (`go test -run '^$' -bench . ./internal/config/policy`, one shared virtual AMD EPYC core).
