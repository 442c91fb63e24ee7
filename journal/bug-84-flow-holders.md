# Bug 84: a flow's holder missed events, or lost the flow

**Found by** a tester of the clients (a model).

**How it showed.** A stream that claimed a pending flow never got its path. A flow expired under its first stream, or within its lease, after a second stream ended. A changed priority had no event.

**Cause.** A flow had one holder and one expiry, and a decision went only to those that had opened it.

**Fix.** Every holder gets the decision. A stream remembers the flows that another claimed, and takes them back when that one ends. A unary lease is kept apart from a stream's.
An edit of a priority reports the affected flows as `EXISTING`, which existing clients already handle. It costs one scan of the table for each stream.

**Test.** `TestStreamReceivesTheDecisionOfAPendingFlowThatItClaims`, `TestFlowReturnsToItsFirstHolder`, `TestLeaseOutlastsAStreamThatHeldItsFlow` and `TestStreamsLearnOfAChangedPriority` failed without the fix. The script passes.
