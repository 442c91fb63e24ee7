# Journal

Each entry records one design decision: the problem, the options with their measurements, what each change gained by itself, and what failed.
An entry describes the code of its time, so a later one may have replaced its mechanism. For example, [path groups](path-groups.md) replaced the offers and the files of single flows,
and [clusters](clusters.md) replaced the pairs of gateways. The manual in `docs/` describes the present.

The files `bug-NUMBER-TITLE.md` each record one bug: how it showed, its cause, and its fix or what stands in the way. Where one mentions "the script", that is the reproduction
with which a model found the bug, and which the repository does not keep. The entry names the test that replaced it. [Known issues](../docs/known-issues.md) lists the open bugs.

## Start here

- [Where the time goes](where-the-time-goes.md)
- [Runs at full size](full-size-runs.md)
- [Where a hub breaks](limits.md)
- [Trying to halve the suite's avoidable time](avoidable-time.md)
- [What random seeds found in the rebuilt move](random-seeds.md)
- [The black-box audit](audit.md)
- [Rebuilding the routing core](routing-core.md)

## Failover

- [Failure detection](failure-detection.md)
- [One failure deadline](one-failure-deadline.md)
- [Standbys](standby.md)
- [Second paths](second-paths.md)
- [Duplication and parity in the forwarder](duplication-and-parity.md)
- [Second failures, and the other slow cases](second-failures.md)
- [The time after a service's failover delay](site-change.md)
- [A failover within 3 s](failover-within-3s.md)
- [A failover's steps follow from its deadline](failover-deadline.md)

## Measuring and choosing paths

- [Seeing light loss](loss-pooling.md)
- [The price of doubt](noisy-lines.md)
- [Probes for many thin flows](probes-for-thin-flows.md)
- [Flows that stayed on a bad path, or left a good one](stuck-flows.md)
- [Giving transfers the capacity that is there](transfers.md)
- [Bounding the search](bounded-search.md)
- [The check storm](probe-budget.md)
- [The baseline](baseline.md)
- [One rule for the default order](default-order.md)

## Herding, congestion and loss

- [Herding](herding.md)
- [Grants](grants.md)
- [Rate control](rate-control.md)
- [Undoing cuts that have no effect](congestion-experiments.md)
- [Rate limits without congestion, and congestion without limits](false-rate-limits.md)
- [Which classes yield to a queue](sparing-small-classes.md)
- [Repair in place](repair.md)

## Flows

- [Path groups and the connection table](path-groups.md)
- [Speed of the Flow API](flow-api.md)
- [Moving a million flows](flow-table-speed.md)
- [Replicating bindings](flow-bindings.md)
- [A move is an expiring offer](offers.md)
- [A crash after a move](crash-after-move.md)

## Hubs and speed

- [A hub with 3,000 peers](hub-load.md)
- [Overloaded hubs](hub-overload.md)
- [The threads of a real hub](hub-threads.md)
- [The cost of a wake-up](wake-up-cost.md)
- [The transport's cost per packet and per first contact](transport-cost.md)
- [Arrival times from kernel timestamps](packet-timestamps.md)
- [What an edit and a start cost a branch](edit-cost.md)
- [Growth in the soak](resource-growth.md)
- [Reaching 3,000 and 10,000 processes](scale.md)
- [3,000 real processes after the search was bounded](real-processes-after-bounded-search.md)
- [1.4 million flows of the Flow API](many-flows.md)
- [Late hosts and late counters during a failover](late-counters.md)

## Configuration and replicas

- [The configuration in memory](config-representation.md)
- [Edits, and applying a file without undoing another edit](config-edits.md)
- [Commit latency, refusal and failover](edit-commit.md)
- [Refusing harmful edits, and undoing edits](harmful-edits.md)
- [Dry runs across the mesh, and large rollbacks](mesh-dry-run.md)
- [Policies that deny, and policies for some sites](denials-and-scopes.md)
- [Spreading and confirming versions](version-dissemination.md)
- [Telling a reboot from lost data](lost-data.md)
- [Raft on disks that can be rolled back](replica-recovery.md)
- [Settings in the inventory](central-settings.md)
- [Planned sites and enrollment](enrollment.md)

## Transport and releases

- [Sessions, the packet header and restarts](transport-sessions.md)
- [One encryption for each packet](packet-cipher.md)
- [NAT traversal and relay setup](nat-traversal.md)
- [Bad input, untrusted peers and a review of the routing core](bad-input.md)
- [Mixed releases](mixed-releases.md)
- [Wire versions and feature levels after 0.3](wire-versions.md)
- [The adapter for release 0.3](legacy-adapter.md)
- [Restarts that calls do not notice](restart-in-place.md)
- [Checking the upgrade against the real releases](upgrade-check.md)
- [The scripts that once showed bugs](regression-scripts.md)

## Forwarding

- [The forwarder's data path](forwarder.md)
- [The forwarder on path groups](forwarder-on-groups.md)
- [The uplink scheduler](scheduler.md)
- [Full uplinks, GRO and floods](uplink-queues.md)
- [Traffic classes and ECN](traffic-classes.md)
- [Path MTU](path-mtu.md)
- [The forwarder under overload](forwarder-overload.md)

## The guard

- [Keeping the mesh's traffic off the uplinks](host-routing.md)
- [A guard that does not depend on being the first rule](guard-filter.md)
- [Guarding the prefixes that an edit removes](removed-prefixes.md)
- [A guard that is declared, not inferred](declared-guard.md)
- [An independent check of confidentiality](random-capture.md)

## Routes, segments and clusters

- [The route table, and one prefix at several sites](route-table.md)
- [Route announcements](route-announcements.md)
- [Routes that spread late](route-spread.md)
- [Routes to and from a routing daemon](route-exchange.md)
- [Segments](segments.md)
- [Internet breakout](breakout.md)
- [Applications](applications.md)
- [Several gateways at one site](clusters.md)
- [Two gateways on one LAN](redundant-data-center.md)

## Monitoring

- [Asking all sites from one gateway](fleet-query.md)
- [One verdict on a site's health](site-health.md)
- [Quality history](quality-history.md)
- [Who used a line](traffic-accounting.md)

## The lab

- [A parallel, deterministic simulator](simulator.md)
- [CPU time in the simulator](simulated-cpu.md)
- [Keeping the emulator on time](emulator.md)
- [A modelled data plane](modelled-data-plane.md)
- [Checking the lab's model against real packets](lab-packets.md)
- [One scenario on many machines](lab-hosts.md)
- [A lost host as a fault in the ground truth](host-faults.md)
- [Measuring on networks that nobody tuned for](suite.md)
- [Where the scenario format allows two readings](scenario-semantics.md)
- [Retries and promised waits in the report](report-definitions.md)
- [Phases, and the fair rate of transfers](report-phases.md)
- [The reference](reference.md)
- [Figures of release 0.1](first-release-figures.md)

## Checking the promises

- [Judging a history](judging-histories.md)
- [Checkers without exemptions](strict-checkers.md)
- [Review of the checker's changes](checker-review.md)
- [Judging promises on hosts that are late](conclusive-runs.md)
- [Judging a flow on two paths](lab-pairs.md)
- [Seven records of 24 gateways, and their checker's violations](record-and-check.md)
- [The rare violations, other than `failover` and `dwell`](rare-violations.md)
- [Violations at `52c735a`](open-violations.md)
- [What the code assumes of other programs](dependency-check.md)

## Tests and CI

- [Two test targets, and two failures that looked random](test-targets.md)
- [Real-time tests that failed by chance](real-time-tests.md)
- [CI in parallel](parallel-ci.md)
- [Build time](build-time.md)
