# Bug 82: clients could take unbounded memory

**Found by** a tester of the clients (a model) and a study of flaky tests (a model).

**How it showed.** A stream that did not read took 1 GB with 138 invalid opens. Unsent batches held 16 times the capacity that their backlog counted.

**Cause.** An error quoted a whole 1 MB field and counted as one event. Each batch reserved a full response at its 65th event; an earlier fix had stopped that only for watchers.

**Fix.** A command's error has at most 400 characters, and only a stream that has caught up reserves a response.
Reading the other buffers found three more: concurrent calls now share 256 MiB, the opens that await decisions have a total limit, and a pending flow keeps only the fields of its request that it needs.

**Test.** `TestCommandErrorOfALongFieldIsShort` and `TestUnsentBatchesHoldLittleSpareCapacity` failed without the fix. `TestConcurrentCallsShareOneBudget` covers the new budget; the other two additions have no test of their own. The script passes.
