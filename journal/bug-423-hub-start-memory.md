# Bug 423: some starts of a hub made 512 MiB resident

**Found by** a tester of the operator's tools (a model).

**How it showed.** 5 of 100 starts of a replica reached about 537 MB instead of 29 MB, and took 0.6 s instead of 0.05 s.

**Cause.** A hub reserves the addresses for its huge pages by allocating them. If that range began on freed pages which the runtime had not yet released, the allocator cleared all of it.

**Fix.** The reservation is a `strings.Builder`, whose memory is not cleared. It costs nothing.

**Test.** `TestExtendOverUsedAddressesMakesNoMemoryResident` failed without the fix. In the tester's script, no start of 100 now exceeds 300 MB.
