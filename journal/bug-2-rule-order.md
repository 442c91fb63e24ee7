# Bug 2: another program's rule preceded the guard

**Found by** a tester of field conditions (a model).

**How it showed.** After `ip rule add from LAN table 100`, all traffic left unencrypted while the gateway was ready.

**Cause.** The kernel puts a rule without a priority ahead of all others.

**Fix.** An [nftables table](guard-filter.md) judges the output interface. It needs a kernel with nftables. [Bug 216](bug-216-shared-prefix.md) was a gap in it.

**Test.** `TestNoCleartextWhateverRulesAreAdded` fails with the program of a5dadaf. The script passes.
