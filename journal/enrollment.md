# Planned sites and enrollment

**Problem.** A rollout needed 3,000 keys before the import. With placeholder keys, a trial's single `fleet` query made a replica send 12 MB, and reported six shared faults.
A trial (by a model) then counted 12 steps and two file transfers for each site, and as many for a hardware swap.

A site may lack its key. With 2,992 such sites, all eight gateways together sent 34 kB during a fleet query, probes included (simulated).
A key cannot be removed again, so no component meets a peer that becomes planned under its flows.

Enrollment was first built in 5ccd30b, removed from release 0.3, which held fixes alone, and brought back at feature level 5. The alternatives below were rejected by argument, unless they name that commit.

| Question | Built | Rejected |
|---|---|---|
| What authorizes the key? | A grant that the operator signs, and that the edit carries | A token's hash in the inventory: issuing needs a quorum and a version, and a revert could bring it back |
| What makes it work once? | The grant names a digest of the site's ID, key and a counter | The edit ID alone, which replicas forget after 100,000 edits. A list of used tokens: 64 bytes a site in every snapshot |
| Who refuses a bad token? | The hub, from its own version. The leader logs no refusal | A committed refusal under an ID derived from the token (5ccd30b): it cannot cover edits that combine tokens, and it burned a token for a mistake of the machine |
| Expiry | The clocks of the hub and the leader, before the log | In `Config.Apply`, where replicas would disagree |
| Transport | The hub's UDP port, with sender ID 0 | TCP, which needs another firewall rule. The mesh's transport, which needs a configuration first |
| Trust in the fetched version | Three replicas' signatures, by keys in the token | The hub's word: a relay could then forge a new site's configuration |
| Rate limits | A keyed tag, then a limit for each source, then a total | Only a total (5ccd30b): 50 junk packets a second from anyone stopped all enrollments |
| The token's text | Base 32 with its length and a checksum, so wrapping, quoting and case do not matter | Base 64 (5ccd30b): shorter by a fifth, but a CSV row or a trailing word made it invalid |

## 3,000 at once

`go test ./internal/daemon -run XXX -bench Rollout -benchtime 1x`: five real gateways and 3,000 enrolling clients in one process on loopback, with real sockets and disks.
The hubs' uplinks state 1 Gbit/s, clients lose 2% of what they receive, and the leader restarts after the first commit. Four cores of a shared AMD EPYC machine.

| | Half / 90% / last, s | Versions | CPU, s | Runs |
|---|---|--:|--:|--:|
| One edit for each enrollment, one in progress for each hub | 76 / 150 / 171 | 3,000 | 421 | 1 |
| Up to 64 in an edit, snapshots not compressed | 26 / 42 / 49 | 53 | 86 | 1 |
| **Kept:** also compressed | 11–12 / 22–23 / 26–27 | 50–52 | 81 | 4 |

With path groups (01d8db79), on five cores of a virtual Intel Xeon, one run took 11 / 21 / 25 s and 50 versions.

An edit costs time in proportion to the inventory, at the leader and then at every running gateway, so combining them matters more in a real rollout than here.
A refused edit is halved until its cause is alone. The hub's own checks make that rare.

What remains is the hubs' share for downloads, 40 Mbit/s on each uplink, and a window of 16 chunks. The clients' decoding takes most of the CPU time.

The clients of that benchmark start no gateway. So 300 `pathmesh enroll` processes also ran into the same inventory and continued as gateways, without a forwarder, while a hub was killed
and restarted: half had a confirmed version after 10 s, 90% after 15 s and all after 18 s, in 21 versions (real processes on loopback, four cores, one run).
With those gateways running, `inventory apply` changed all 3,000 sites in 10 s and three edits. `site token --planned` signs 3,000 tokens in 0.9 s.

## In the simulator

The client blocked on a socket and read the clock, so only real processes could run it, and 3,000 of those do not fit on a shared machine. It became a state machine with a small driver.
`TestRollout` starts all 2,990 branches of `veltora` at once, over the link model's delay, loss and NATs. Each continues as a gateway with an empty disk. The leader is killed after a quarter have enrolled, for 10 s.

```sh
go test ./internal/lab/simulator -run TestRollout -v -timeout 40m -rollout-scale 1 -rollout-workers 6 -rollout-seed 2
```

| 3,000 gateways, simulated, one run, a2c69c6c | Half / 90% / last, s |
|---|---|
| Enrolled | 5.3 / 14.5 / 26.9 |
| Routing on a confirmed version | 5.6 / 14.8 / 27.1 |

It took 100 versions, and every gateway had the last after 27.1 s. With path groups (a886ee25) and seed 101, half, 90% and all routed after 5.5, 14.2 and 25.1 s.
The run costs 32 core-minutes and 19 GB. The simulator charges no CPU time for verifying or applying a version, and the mesh has no flows, so these are lower bounds for slow hardware.

## The package

`go test ./cmd/pathmesh -run RolloutRunbooks -debian-package FILE` has dpkg install the package on each machine of the runbooks, in an overlay of `/usr`.
The gateway then runs from there with the unit's command, user and capability. All four runbooks pass.

**Not measured:** 3,000 real first boots, and systemd itself with the unit's sandbox.

## Review

An independent, model-made review by reading found no amplification, unbounded memory or reuse of a token. Fixed after it: one hub with a fast clock refused a token for good,
and an enrolled or revoked site could hold four downloads for an hour.

## Open

- A sender who has seen one handshake and can forge many source addresses uses up a hub's 100 handshakes a second. A cookie would end that.
- An enrollment that commits in the second in which its token expires may be reported as expired by another hub. A new token repairs that.
- A sender who has the tag's key can learn a hub's version, and a hub that answers "pending" for ever holds a machine until `--timeout`.
