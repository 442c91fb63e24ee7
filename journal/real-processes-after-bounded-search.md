# 3,000 real processes after the search was bounded

## The question

At `ea1317e`, machines that lost CPU time set off a storm of probes in `main-job` with 3,000 real processes, and two of three runs had over 4,000 violations.
The [bounded search](bounded-search.md) ended that storm in the simulator. Does it on real machines, and where does the time of a failover go there?
One machine holds under 900 processes. The smallest cluster for 3,000 has 48 machines with 8 cores, as in the earlier runs.
