# Planned sites and enrollment

**Problem.** A rollout needed 3,000 keys before the import. With placeholder keys, a trial's single `fleet` query made a replica send 12 MB, and reported six shared faults.

A site may now lack its key. With 2,992 such sites, all eight gateways together sent 34 kB during a fleet query, probes included (simulated).
A key cannot be removed again, so no component meets a peer that becomes planned under its flows.

The alternatives below were rejected by argument, and not built.

| Question | Built | Rejected |
|---|---|---|
| What authorizes the key? | A grant that the operator signs, and that the edit carries | A token's hash in the inventory: issuing needs a quorum and a version, and a revert could bring it back |
| What makes it work once? | The grant names a digest of the site's ID, key and a counter | The edit ID alone, which replicas forget after 100,000 edits. A list of used tokens: 64 bytes a site in every snapshot |
| The edit's ID | Derived from the token, so it adds at most one outcome to the log | From the token and the new key: an expired token could then evict all outcomes with refusals |
| Expiry | The leader's clock, before the log; its refusal is committed | In `Config.Apply`, where replicas would disagree |
| Transport | The hub's UDP port, with sender ID 0 | TCP, which needs another firewall rule. The mesh's transport, which needs a configuration first |
| Trust in the fetched version | Three replicas' signatures, by keys in the token | The hub's word: a relay could then forge a new site's configuration |

The leader reviews one inventory edit at a time, so each hub submits two at a time and keeps the queue.
300 concurrent machines enrolled in 17.8 s into 3,000 sites, with 2% loss and a restart of one hub (five real gateways in one process on loopback, loaded machine, one run).

## Removed before its release

Enrollment by token and its runbooks are in 5ccd30b, and were removed again: this release is for correctness alone, no fix depended on them,
and they added an unauthenticated entry point to every hub. Planned sites stay, because they fix the false reports of `fleet`.
