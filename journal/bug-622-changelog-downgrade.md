# Bug 622: the changelog kept the downgrade step that leaks

**Found by** a tester of the fix of [bug 550](bug-550-downgrade-leak.md) (a model). Following it leaked 571 packets.

**Cause.** That fix wrote the right procedure into the upgrade guide, and the changelog had not been corrected yet.

**Fix.** The changelog links to the guide, whose command `TestDocumentedDowngradeLeaksNothing` runs.
