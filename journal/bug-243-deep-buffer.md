# A queue that fills between two packets overrides the dwell time

A developer (a model) found it. [No timeout tells it from a failure](failover-deadline.md). Open: `TestQueueThatFillsBetweenTwoPacketsIsExpectedToOverrideDwellTime`.
