# Bug 323: a busy hub read its bindings late after a tick of probe bursts

**Found by** the loaded suite, at 1bc08ba. In `heavy-trunk-loss`, seed 4, two bindings reached a hub after 1.3 and 1.4 s, which breaks P6.

**Cause.** A shard reads its sockets between batches of 256 paths. When a trunk loses packets, many paths send bursts of 8 probes, so a batch had up to 2,048. The hub, whose cores
the suite slows down, then did not read for up to 726 ms. On a core of full speed such a batch takes about 18 ms, by calculation, so the slowdown exaggerates the fault.

**Fix.** A batch has 32 paths, and so at most 256 probes. **Cost:** a hub polls its sockets more often during a tick. That was not measured at 3,000 gateways.

| Variant, simulated at 11 values of `--hub-load` from 2900 to 3300 | Runs that break P6 |
|---|--:|
| Unchanged | 5 |
| A longer timeout for tentative offers | 7 |
| Batches of 32 paths | 0 |

Smaller batches of mailbox tasks did not help, nor did counting each burst within a batch of 256.

**Test.** `TestTickOfBurstsIsSentInShortBatches` had 1,592 probes in one batch without the fix.
