# Bug 353: a restoration failed over late, or never

**Found by** a tester of the fixes (a model), in 3 of 3 runs.

**How it showed.** With bug 202's three faults and a `failover_delay` of 40 s, the flow was closed. With 10 s it returned 18.6 s after its site's death.

**Cause.** The restoration waited one `failover_delay` for the silent site, and began another for the flow's own. It gave up 32.5 s into the second.

**Fix.** The owner probes a site while its records are queued, and counts the delay from that site's last live path. It gives up only 30 s after the delay has ended.

**Test.** `TestRestorationFailsOverAfterOneFailoverDelay` failed without the fix. In the script, the flows now return after 12.8 s and 42.6 s.
