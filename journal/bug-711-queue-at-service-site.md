# Bug 711: a queue at a service's site makes flows change their site (open)

**Found by** a tester (a model), as a case of [bug 74](bug-74-false-path-failures.md). A review (a model) noted that the reading that closed that bug does not cover it: a change of site is governed by `service_affinity`.

**How it shows.** With a `failover_delay` of 100 ms, a queue that grows to 1 s on all lines of the flow's site moves the flow to another site, which resets its connection. The first site loses no packet.

**Given up.** A redundant data center may interrupt a flow for only about 330 ms when its master dies, and until its first late packet arrives, the queue looks the same. The default `failover_delay` of 3 s outlasts such a queue.

**Test.** `TestQueueAtServiceSiteIsExpectedToCauseFailover` is the expected failure.
