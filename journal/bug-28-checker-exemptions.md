# The checkers had exemptions that the contract lacks

A review (a model) found it. [The strict checkers](strict-checkers.md) removed them. By a reading of the lab's checker, a path now delivers within 2.5 s, only two NATs excuse a failover, P3 covers every added path, and P6 counts from 2 s behind a NAT too. The tests are `TestFailedLink` and `TestSymmetry`; they were not run again without the fix, and the audit was not reread.

`TestAvailability` covers a run in which no flow gets a path, and `TestEndpointsJudgeWhatTheLinksDoNotShow` drops inside gateways.

**The last exemptions.** The order of `default_path` passed over a closed NAT and a much slower tunnel, P3 counted no contact behind a closed NAT, and neither did the check of a move to the default path.
All three now use the contract's definition: a path delivers within 2.5 s, and only a tunnel with a NAT at both ends must be open. Four cases of `TestMeasurementAge` and `TestFailedLink` failed without the change.
Random seeds 1 to 60 have no violation under the new rules. Seed 85 showed [bug 322](bug-322-signal-backoff.md), and a directed test [bug 321](bug-321-slow-default-path.md).

The first version also passed over every flow that had waited during a gateway's startup. A tester (a model) found that; two more cases of `TestMeasurementAge` cover it.

One case of `TestFailedLink` covers an error in the other direction, which seed 500140 showed: a tunnel between two NATs counted as open for 10 s after a rebind had closed it.

Two checks still need an open tunnel into any NAT, `availability` and that of an edit with a steady majority. Both are the lab's additions, and the contract states neither.
