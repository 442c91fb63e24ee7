# Bug 480: a site with one peer never reported a duplicate key

**Found by** a tester of the fixes (a model), on real processes.

**How it showed.** In a mesh with one relay, two machines had a branch's key, and neither named that cause.

**Cause.** The fix of bug 424 required two reporters.

**Fix.** A relay is believed alone if no other relay has a live session, and a replica if no other relay or replica has. Believing any relay alone would let one of them take a data center's virtual address again.
Each shard of a hub judges by its own peers. Sites below ID 128 are all in the first.

**Test.** `TestOnlyRelayIsBelievedAloneAboutADuplicateKey` fails without the fix.
