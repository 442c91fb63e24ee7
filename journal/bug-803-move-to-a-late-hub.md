# Bug 803: three losses make a move late at a busy hub

**Found by** seed 4 of the suite's family `excess-demand`, in which a hub is 300 to 500 ms behind while its trunks are congested.

**Cause.** Each timeout grows by twice the queue time that the hub reports, by up to 400 ms. That leaves a record three attempts within P6's second.
The seed passes since only the wait in the core's mailbox counts as queue time, but a core that is 200 ms behind still has this effect.

**Tried.** A limit of 144 ms on every repetition's timeout tripled the messages to a hub that is 400 ms behind. The same limit for updates that start with
a group's record (`edd6c0ae`) passed both tests in `backlog_test.go`.

**Fix.** That second limit. A simulated hub with 3,000 peers that resumed from a pause of 21 s (`dark-datacenter`, seed 14) then had no late binding in 250,000. It has not run against as many real peers.

**Test.** `TestMoveReachesALateSiteInTimeDespiteThreeLosses`.
