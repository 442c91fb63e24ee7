# Judging a flow on two paths

The lab judges a flow by the true distribution of its paths, not by sampled packets. With two paths it needs that of the first copy.

- **Loss** is exact: the links that both paths cross are one factor, and the rest are independent.
- **Delay** is a mixture of three cases: both copies arrive (the minimum of two correlated normal variables), or only one does.
  `TestFirstCopyAgreesWithSampledPackets` holds the mean within 0.5% and the jitter within 10% of 200,000 sampled packets.
- **Tracing** bisects between bounds. The first copy's delay and jitter are not monotonic in the links' states, so the best and
  the worst state do not bound them, and `BoundFirstCopy` bounds each term by itself.

Rejected by reasoning, without a run:

| Option | Why not |
|---|---|
| The better of the two paths | Two paths with 5% loss each deliver 99.75%, and a slow second path adds jitter when it replaces a lost packet |
| Jitter from the mixture's variance | With 5% loss and a second path 40 ms slower it gives 9.8 ms; the mean difference of consecutive delays is 3.8 ms |
| `cost_ratio` of the first copy | It can be below 1, which would hide other flows' excess in the mean. The cheaper active path counts. |

With `--disable redundancy`, the report of `brownout` (simulated, 101 gateways) was identical before and after, apart from the new fields.
With real packets (`demo`, 49 gateways, one run), the applications lost 0.009% of 402,724 critical packets where the model predicted
0.017%, and 0.177% of all packets where it predicted 0.180%.

The contract leaves two readings to the checker. A path that is dropped still permits one change by its failure for 3 s, the
lookback of P5. A flow is not on a paused path, so `failover` does not apply to it.
