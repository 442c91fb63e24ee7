# Bug 320: flows to a service started at the farther data center

**Found by** the loaded suite ([bug 88](bug-88-ci-fails-by-chance.md)), and traced by a developer (a model).

**How it showed.** In `cellular-failover`, seed 4, two flows started at a data center 84 ms away instead of 55 ms. On cellular that one
missed their SLA for the whole outage, and a flow keeps its site.

**Cause.** An idle tunnel has five samples. Those to the near, busy hub had a deviation of 7.1 ms (4.5 ms with 25 samples), which the policy weighs by 4.76.
The costs were 89.1 and 86.4, so sampling noise decided.

**Wrong guess.** That the near site had not answered yet. Waiting for it changed none of the 24 seeds. It was a fault all the same:
the first flow to a service went to a far home relay at once, before the near site was probed.

**Fix.** A farther site must be cheaper than the nearer one at the lower confidence bound of that one's fluctuation. A flow waits for the first
answer of the other sites. **Cost:** the first flow after a service was idle waits for a handshake, or up to 1 s if a site is dead.

| Avoidable critical time in percent, simulated, 40 gateways, hub load 3000 | 1d05c86 | 3be24fe | Fixed |
|---|--:|--:|--:|
| Seed 4 | 0.22 | 1.39 | 0.21 |
| Seed 36 | 0.83 | 5.54 | 1.17 |
| Mean of 24 seeds | 0.206 | 0.447 | 0.213 |

**Seed 36 has another cause, which this fix only reshuffles.** Calls between branches suffered as much as flows to services, because a cellular trunk's buffer stayed
full for 15 s. That outcome is older: with `--hub-load 2700`, 1d05c86 has 4.74% and 3be24fe 4.05%, and at six other loads both have 0.6% to 1.1%.

**Tests.** `TestFartherSiteMustBeCheaperBeyondTheSamplingError` and `TestFirstFlowToAServiceWaitsForTheNearerSite` failed without the fixes.
