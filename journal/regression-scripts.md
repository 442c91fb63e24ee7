# The scripts that once showed bugs

## Problem

Testers of earlier releases left scripts that each showed one bug through the public interfaces, with real processes. They know nothing of the code,
so they check whether the redesign has brought a bug back. They are not in the repository, whose own tests cover the same bugs against the new mechanisms.

## Result

No script shows a bug. The two that judge records, `random-second-paths` and `record-and-check`, were adapted and then checked their stored record again. Each ran in a network namespace of its own, at `438a764c` or `bb2b3cb3`; those marked † only at `9412f11a`. These pass, but for five findings of `record-and-check`:

| Group | Scripts |
|---|---|
| audit, 36 | `clock-step`, `concurrent-edits`†, `concurrent-hazards`, `confirm-within`, `crash-after-move`†, `crash-before-ack`, `default-path`†, `delay-step`†, `failed-path-hold`†, `feature-level`, `forwarder-deny`, `forwarder-lost-disk`, `forwarder-rate-control`, `idle-branch`†, `isolated-default-path`, `lockout`, `minority-edit`†, `move-journal`, `offline-repair`, `old-disk-isolated`†, `old-disk-lagging-peers`†, `partial-repair`†, `quorum-loss-after-ack`†, `random-faults`†, `random-second-paths`, `remote-commands`, `remote-faults`†, `replica-disk-loss`†, `replica-reboot`†, `replica-recovery`†, `replica-recovery-impaired`, `replica-recovery-slow-links`, `second-path-dead-link`, `service-affinity`, `service-site-change`†, `slow-failover` |
| clients, 13 | `calls_before_hand_back`, `error_text_memory`, `fleet_concurrent_queries`, `full_table_restoration`, `history_faults`, `log_reader_exit`, `lost_binding_after_denial`, `many_uplinks_edit`, `restored_without_tuple`, `second_path_lost`, `sign_plan`, `stream_holds`, `two_owners_after_restart` |
| config, 12 | `automatic_revert_order`, `concurrent_reorder`, `cost_comment`, `empty_match_ignored`, `import_batches`, `label_cancels_revert`, `missed_hazards`, `reapply_after_revert`, `revert_overwrites_later_set`, `revert_read_only`, `stale_no_changes`, `undefined_cost_and_null` |
| field, 9 | `17-lossy-primary`, `33-secondary-address`, `38-dscp-filter`, `39-ecn-mangling`, `44-rule-order`, `45-host-firewall`, `53-pair-switchover`, `removed-prefix`, `short-transactions` |
| forwarder, 18 | `api-lease`, `denied-connection-resumes`, `denied-echo-request`, `icmp-quote-leak`, `idle-after-restart`, `interleaved-fragments`, `lan-route-fallback`, `loss-after-long-outage`, `low-client-port`, `moved-prefix`, `own-prefix-shadowed`, `pair-inbound-flow`, `pair-split-flow`, `policy-after-restart`, `restored-second-path`, `reused-tuple`, `unhealthy-master`, `uplink-route-leak` |
| leads, 13 | `empty-replicas-slow-transfer`, `forbidden-move-to-dead-site`, `fragment-passes-denial`, `guard-gaps`, `lost-disk-after-uplink-change`, `refused-edit-applies-after-upgrade`, `retry-after-eviction`, `reused-uplink-index`, `scoped-denial-service-address`, `stale-export-genesis`, `vouch-copied-log`, `vouch-loses-edit`, `vouch-refuses-learners` |
| operator, 12 | `bad-port-prevents-start`, `concurrent-replica-replace`, `drain-ignores-relayed-paths`, `drained-uplink-takes-first-flows`, `exported-genesis-blocks-catch-up`, `full-disk-blocks-formation`, `no-changes-on-minority-side`, `old-log-outranks-restored-group`, `relay-drain-returns-early`, `repair-drops-later-revocation`, `restore-ignores-added-sites`, `withdrawn-site-takes-first-flows` |
| replication, 11 | `concurrent-replica-replace`, `corruption-stays`, `edit-prevents-restart`, `label-cancels-revert`, `large-edit-not-forwarded`, `minority-rollback`, `revert-undoes-later-edit`, `reverted-uplink-removal`, `review-forgets-proposal`, `slow-link-catch-up`, `stalled-leader-disk` |
| routing, 16 | `destination-edited-away`, `edit-during-failover`, `failover-delay-after-default-path`, `fallback-beyond-sla`, `lost-disk-ends-flows`, `lost-disk-restores-on-dead-link`, `new-flows-on-drained-uplink`, `record-and-check`, `relay-drain`, `restart-on-slow-link`, `restored-on-removed-uplink`, `return-to-removed-site`, `reverted-denial`, `service-drain`, `stale-classification`, `unhealthy-site-on-cellular` |
| stress, 8 | `bad_inputs`, `full_disk`, `many_hosts`, `metered_cap`, `query_flood`, `rate`, `remote_response`, `two_paths` |
| transport, 7 | `closed-log-reader`, `ipv6-extension-offload`, `lan-default-route`, `leaked-api-connections`, `relay-pause-timestamp-wrap`, `session-expiry-counters`, `stalled-leader-disk` |

The groups `forwarder` and `field` passed again at `d02ba40c`, after the last change to the data plane.

The audit's tests need cores of their own. On a machine with ten runnable threads a core, `random-faults` had 19 violations and two others were inconclusive. All three passed on reserved cores.

## What was adapted

Every harness got the setting `lan`, and `replica found` once for each new mesh, as the changelog demands. Six scripts failed with only that. Each kept its faults:

| Script | Failure | Cause | Adapted to |
|---|---|---|---|
| `routing/lost-disk-ends-flows` | 10 of 10 flows ended at an owner with an empty disk | Flow IDs end with a reboot | The client opens each tuple again, and must get the same paths |
| `audit move-journal` | The file is gone, and 16 of 32 flows ended | The same, for the owners that reboot | A restart of the process must restore every flow, and a reboot none on another path |
| `audit feature-level` | It upgrades 0.1 one site at a time | Only 0.3 connects to this release | From 0.3, and from level 4 to 5 |
| `audit random-second-paths` | 176 second paths stayed on a failed link, and 190 with 0.3 | All were paused, and carried nothing | A paused path is exempt, as in the lab's checker |
| `forwarder/unhealthy-master` | No flow was answered, as with 0.3 | Its pair lacks `virtual_address` | The pair has it |
| `routing/record-and-check` | 468 violations, and 262 with 0.3 | 135 flow IDs after a reboot or a changed disk. As with 0.3: 135 paused second paths, 182 moves from a site that an edit had taken out of its service, and 11 flows that stayed at such a site because their own site was revoked | Those four cases are exempt. Five of the same record remain, and none of 0.3's: see below |

The five also stayed at a site that their service had lost, and had nowhere to move, which that check does not ask. For four, an edit had forbidden every path of their owner.
The owner of the fifth had lost its only uplink before the dwell time ended, and moved the flow as soon as that returned.

## Not run

`overload/hub-collapse`, `stress/soak`, `stress/throughput` and `stress/lab_packets` need six to ten idle cores, or many minutes.
