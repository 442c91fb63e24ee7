# Bug 415: a gateway that was catching up refused a waiting open

**Found by** a tester of the routing core (a model), on real processes.

**How it showed.** After a lost disk, an open of a service that had been deleted and created again since genesis got `unreachable`, although the service was healthy.

**Cause.** The open kept the service's ID from version 1 until the catch-up ended, but was judged by the versions in between.

**Fix.** While catching up, an open whose destination is missing keeps waiting.

**Test.** `TestVersionThatACatchUpPassesRefusesNoWaitingOpen` fails without the fix.
