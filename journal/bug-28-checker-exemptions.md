# The checkers had exemptions that the contract lacks

A review (a model) found it. [The strict checkers](strict-checkers.md) removed them. By a reading of the lab's checker, a path now delivers within 2.5 s, only two NATs excuse a failover, P3 covers every added path, and P6 counts from 2 s behind a NAT too. The tests are `TestFailedLink` and `TestSymmetry`; they were not run again without the fix, and the audit was not reread.

`TestAvailability` covers a run in which no flow gets a path, and `TestEndpointsJudgeWhatTheLinksDoNotShow` drops inside gateways.

Open, no time, no test: the order of `default_path` passes over a closed NAT and a much slower tunnel, and P3 counts no contact behind a closed NAT.
