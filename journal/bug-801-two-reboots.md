# Bug 801: a second reboot can return a tuple to the site that it left

**Found by** random seed 932000.

**Cause.** A service's site is silent after its client's gateway reboots, so the tuple is placed at another, in a new group. The silent site keeps
the old group for 35 s after it next hears of that gateway. After a second reboot both sites name a group, and the last answer won.

**Fix.** The group with the higher configuration version wins. Nothing orders two groups of one version, so that case remains.

**Test.** `TestSecondRebootReturnsATupleToItsNewerGroup` asserts the first case, and has the second as an expected failure.
