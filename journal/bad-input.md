# Bad input, untrusted peers and a review of the routing core

**Problem.** Each parser had a fuzz target, but nothing tested a whole gateway under bad input, and only its author had
read the routing core. Each fault below was reproduced before it was fixed, except where noted. Figures are single runs
on 32 shared virtual AMD EPYC cores: 6 daemons in one process on loopback for the API, and 7 to 15 cores in virtual time otherwise.

## Guards

Malformed, truncated and unauthenticated packets, oversized requests and forged versions were refused from the start.
The faults were all in input that is *within* the size limits, or that comes from an authenticated site.

| Input | Before | Change | After |
|---|---|---|---|
| A 3 MB policy file `[a,a,a,...]` | 600 to 710 MB allocated in 1.4 to 1.9 s: the YAML library builds its tree before any limit applies | Count entry indicators before parsing; one parse at a time | 11 to 15 MB in under 70 ms. Just under the new limit 69 MB; the largest alias expansion 93 MB |
| 2.3 million empty operations in one request | 1,051 MB in 4.2 s | Check the size before converting | 488 MB in 0.9 s. The rest was protobuf decoding |
| 1 million empty operations; likewise any list of any request | 210 MB as protobuf, 239 MB as JSON | Count elements before decoding, by the message descriptor or the JSON syntax | 4 and 9 MB in about 20 ms. Just under the limit 28 and 32 MB |
| 300,000 empty operations inside a signed edit's payload | 233 MB | The same count in `DecodeEdit` | 4 MB |
| A flood of authentic probes | Sample windows had no length limit: 6 MB after 4 s | At most 1,024 samples | Under 2 MB |
| Bindings or hand-backs, 2 bytes each | One site could fill the table, for all other sites and for local flows (found by reading) | The last sixteenth is reserved | Other sites still bind |
| A binding with the reason `pending` | A placed flow appeared pending (found by `FuzzHandleMessage` in 0.4 s) | Dropped | |
| A branch announces a large update and sends none | The receiver's only pull waits, for up to 31 s | A relay or replica replaces a branch after 1 s | Catches up within 5 s |
| A branch claims a replica's assurance | It confirmed an old disk alone (P2) | It counts as one of three peers | |

All 30 existing fuzz targets ran for 10 s on 4 cores, 5.8 million inputs in total, with that one failure. The new
`FuzzAuthenticatedPeer` builds a mesh for each input, so it runs only 90 a second; 5,399 found nothing.

The tests can fail: without the certificate check the two forged-version tests do, and when a relay's uplink status is
applied to all paths the false-measurement test does.

## Routing core

| Fault | Cause |
|---|---|
| Flows to 8 dead sites delayed the failover to a healthy site | Their checks exhausted the probe budget, and unsent requests counted as overdue |
| A 64 kbit/s flow stayed on a dead path after 40 h of uptime | An unset arrival time made a duration times a rate overflow |
| `unreachable` although cellular worked (two faults) | A metered uplink marked down was checked only by its keepalives, and a report outweighed a round trip |
| A 420 ms path was placed as within an SLA of 150 ms | A peer restart removed the samples and kept the proof, and no samples meant cost 0 |
| No verdict, or a flow pending for ever, under repeated 120 ms stalls (two faults) | Each stall discarded all checks and restarted the placement timeout |
| A flow stayed on a forbidden path at a tick of 250 ms | The faster probing ended before the next tick |
| An unchecked default path just after a pause (P3) | API calls run before the stall is detected |
| A metered second entry of `default_path` was skipped (P4) | Only the first entry was checked |
| 37 of 100 flows outstayed the exit period of a policy change | The remaining time never decreased |
| A dead peer counted as reachable | Removing a live idle path did not decrement a counter |
| A revoked gateway kept its flows | Only remote sites were looked up in the new version |

Most have one pattern: a protection (budget, stall handling, a down mark) had no bound on how long it could suppress the normal mechanism.

## Wrong guesses

- Edits under live flows were the expected source of panics. Nine kinds caused none, nor did ticks of 5 ms against 250 ms.
- A gateway without relays was expected to consider itself isolated while cellular works. It does not.
- The first forged-version test passed only because the sender's own gateway served the real version.
- The policy file test first allowed 128 MB. The race detector raises the alias case from 93 to 135 MB, so it allows 192 MB.
- The mutated-message test first required a particular uplink afterwards. False rates may change a ranking, so it requires a path within the SLA.

## Before release 0.3

`go test` runs only a fuzz target's seeds, so a target can break unnoticed. All 61 ran for 12 s on one core, and three failed:

| Target | Cause |
|---|---|
| `FuzzDecodeJournal` | A journal of format 1 with a valid checksum could name uplink 187. It now counts as damaged |
| `FuzzReceive` | Its sender could no longer seal an empty message. No gateway sends one |
| `FuzzHandleMessage` | The test's own sum of the uplinks' loads omitted copies |

A test of the documented limit that later IP fragments pass a denial found a leak, also in `a5dadaf`: a first fragment that ended before
its ports was classified with port 0, so a denial by port let it through at both ends. It is now malformed (RFC 7112).
