# Bug 41: repeated transfers flood a slow site

**Found by** a tester of replication (a model).

**Symptom.** At 128 kbit/s, a branch received 14.5 MB in 900 s and never completed a 398 kB snapshot.

**Cause.** The pull's timeout assumed 1 Mbit/s, and each repetition started another transfer.

**Fix.** A large update is one bulk transfer for each site, with a notice every second that extends the pull. The limit on that extension doubles after each failure.
In simulation, 341 kB take 25.7 s at 128 kbit/s, against 21.3 s at line rate.

**Failed attempt.** A back-off of the bulk transfer's timeout (in 89c2fb7, reverted by the next commit) took 51.2 s at 64 kbit/s, against 49.0 s without.

**Tests.** `TestSiteOnSlowLinkCatchesUpWithoutFlood`. Seen to fail with the fix disabled. The original reproduction passes on real processes.
