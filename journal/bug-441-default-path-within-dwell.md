# Bug 441: a move to the default path within the dwell time

**Found by** a fixer (a model), while testing an attempt on bug 53. Seen only in the simulator.

**Symptom.** In seed 85 of `TestRandomScenariosKeepThePromises`, a flow moved for `default_path` 26.6 s after its previous change, from a relayed path that delivered 72.9% of its round trips.

**Open, no time.** The cause is unknown. The seed failed twice with the commit "Expose a resumed replica by its messages without a leader", and passed without it.
That commit changes only the replicas' messages and writes during elections, so it probably just shifts the timing. It was reverted.

**Test.** None, because no known seed shows it without that commit.
