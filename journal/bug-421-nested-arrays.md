# Bug 421: one unsigned update takes 2 GB and stalls the core

**Found by** a tester of untrusted members (a model).

**Symptom.** A 60 MiB `Update` of nested empty arrays took a gateway to 2,125 MB, stalled it for 4.7 s, and failed its paths to other sites.

**Cause.** The core decoded it before any check, and the CBOR decoder limits each array alone.

**Fix.** A received configuration message has at most 65,536 items at all depths, which one scan counts before decoding. The local log has no such limit.
The script then peaks at 264 MB, like its control, and no path fails.

**Cost.** An update carries at most about 3,000 changes of the replicas' keys. Beyond that, a gateway that is too far behind for a delta needs a new genesis file.

**Tests.** `TestReceivedMessageHasLimitedItemCount` and `FuzzCheckItemCount`.
