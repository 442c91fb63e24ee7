# Bug 422: one site's history requests stall a replica

**Found by** a tester of untrusted members (a model).

**Symptom.** 2,000 requests a second stalled a replica's core for 3 to 5 s, and failed its paths to other sites.

**Cause.** Each request decompresses, encodes and compresses up to 256 KiB on the core's thread, and only an honest sender limited them.

**Fix.** A replica reads 4 MiB of history a second for one site and 8 MiB for all, and answers further requests as unavailable, which clients repeat. The script then fails no path.

**Cost.** Reading the whole 24 MiB of history from one replica takes about 6 s. Two sites at their limit can delay the history for others.

**Test.** `TestHistoryRequestsOfOneSiteAreLimited` fails without the fix.
