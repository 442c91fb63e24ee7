# Bug 455: a flow without a loss limit stays on a line with heavy loss

**Found by** a developer (a model), when a change of timing made `TestFlowWithoutSLALeavesLossyLineForCellular` fail.

**How it showed.** That test's 10 s held by chance. With 16 other seeds for the 15% of loss, the flow took 4.7 to over 40 s to reach cellular, and over 10 s in 12.

**Cause.** Such a move needs the lower bound of the line's cost to be twice that of cellular. A window of 20 probes a second left that bound near the threshold.

**Fix.** An unmetered path with over 8% of loss is probed in bursts while its flows have no loss limit and may move, until the bound is near the mean. The 16 seeds then took 4.1 to 8.5 s.
The cost is up to 160 probes a second on such a path, within the probe budget. A data stream that gives the samples causes none.

**Tests.** The old test is unchanged, and `TestFlowWithoutSLALeavesLossyLineAtAnyStartTime` repeats it at four other times. Both failed without the fix.
