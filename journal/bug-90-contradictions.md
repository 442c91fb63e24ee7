# Bug 90: the documents contradicted each other

**Found by** a model that listed the promises. Pages had been changed one at a time.

**Fix.** The pages of each fixed bug were rewritten with its fix. A developer (a model) then read the guides, the design pages and most of the lab's pages against each other and against the promises of `a5dadaf`, and a tester (a model) compared the runbooks with the product.

| Found | Now |
|---|---|
| An open could take 8 s, against the promised 6.85 s | Fixed in the gateway: [bug 360](bug-360-open-deadline.md) |
| The times for spreading a version, a fleet query and the live page had been cut, and so had most of the table of tests | Restored |
| One page let an old retry apply again, and another did not | It stays unknown |
| The changelog's smallest path MTU, and what counts toward two limits | Corrected |
| Figures named commits that the history lacks | The pages say which builds those are |

The pages that later fixes changed were not compared again.

**Test.** `internal/testing/doclinks` checks the links, and tests run the commands of three guides. No test compares prose.
