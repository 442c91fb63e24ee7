# Bug 20: replies through the other gateway of a pair had another verdict or policy

**Found by** a field tester, a trial user and a tester of the forwarder (models).

**Symptom.** After a failover, 1,500 of 1,500 replies of a call used a forbidden transport. Replies were also denied for good, or had no copies before the binding;
5ccd30b fixed those two.

**Cause.** The backup opened its own flow for the first reply, under `default`, and the lower site ID won the tie.

**Fix.** A gateway that shares its LAN asks the remote end who opened a flow, and under which policy, before it sends a first packet that is no SYN or echo request. A
flow that has changed its site wins the tie. The tie alone would not help in a planned switchover, where the flow stays at the old master.

**Cost.** One round trip for the first packet of a UDP flow from a service with several sites.

**Tests.** `TestRepliesThroughTheOtherGatewayKeepPolicyAndVerdict` and `TestFlowThatChangesSiteSupersedesTheFlowOfItsReplies` failed without the fix. The script now
counts 0 of 1,500. `TestOneWayDenialLetsConnectionsSurviveASwitchover` and `TestFirstReplyHasACopy` cover the earlier fixes; I did not run them without those.
