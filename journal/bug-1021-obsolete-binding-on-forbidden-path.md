# Bug 1021: a reboot can return a tuple to an obsolete binding that an edit has forbidden

**Found by** random seed 5000051. A flow moved from site A to B during a partition, so A kept its binding of version 1. Version 20 forbade that path. The owner then lost its disk, and B died.
The tuple returned to A's binding under version 1. That is a decision, because its peer was B, so it breaks P2 and the policy.

**Why it stays.** The owner sees the same if A is the flow's peer and B merely a silent site of the service. There the flow may be within its dwell time, and an edit is no failure, so P5 demands A's path
(random seed 1000051). Stating version 20 for that path would satisfy the check of P2, and be false. Only a record of the last move that outlasts a lost disk would tell the two apart.

**Test.** `TestRebootIsExpectedToReturnATupleToAnObsoleteBindingOnAForbiddenPath` is the expected failure.
