# Bug 321: a first flow passes over a slow default path (partly open)

**Found by** a developer (a model), when [the lab's checker](bug-28-checker-exemptions.md) lost its exemption for it. In virtual time, a first flow took broadband after 750 ms although the private line answered in 920 ms.

**Cause.** A tunnel that has never answered is down after two guessed timeouts of 300 ms, and the flow then stopped waiting for it.

**Fix.** The flow waits for the whole second after the first answer that the manual states, unless an uplink of that tunnel is known to be silent.
**Cost:** across a failed trunk the first flow to a site waits longer: 1.54 s instead of 1.15 s for a relayed path. `TestFirstFlowWaitsASecondForItsDefaultPath` failed without the fix.

**Open: a round trip between about 1 s and 2.5 s.** Until its answer arrives, such a tunnel and a dead one look the same. So the order can hold only if every first flow waits 2.5 s for a dead one.
That is possible, and the second release's manual allowed it. Leaving it open is a judgement that the wait is the worse bug. It breaks no other promise that a test showed.

**Reverted attempt** (the commit "Try waiting 2.5 s for a default path that has never answered", and its revert). The order then held at 2.2 s. But the first flow across a failed trunk waited 2.95 s instead of 1.15 s,
as would each first flow between two symmetric NATs. That harms ordinary outages in order to prefer a path that hardly any SLA permits.
`TestFirstFlowIsExpectedToPassOverAVerySlowDefaultPath` is the expected failure, and the lab reports such a flow as a violation.
