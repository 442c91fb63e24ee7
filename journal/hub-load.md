# A hub with 3,000 peers

## Problem

`BenchmarkHub` showed 37% of a core (target 25%) and 8.7 s until all peers were back after a restart (target 3 s).
A hub that stalled for a few hundred milliseconds also stayed saturated.

## Method

`go test -run '^$' -bench Hub -benchtime 5x ./cmd/pathmesh`: one real hub process on loopback, and 3,000 routing cores in the benchmark's process,
each with a critical flow. The 32 virtual AMD EPYC cores were shared and often fully used (load average up to 470), so equal runs differ by 25%.
Variants were temporary switches in one binary. Four simultaneous runs starved their peers and gave no result.

## Roofline

The probe schedule fixes the rate at 49,000 packets a second, so the target allows 5.1 µs a packet. A packet costs 7.5 µs, of which
`sendmmsg` and `recvmmsg` take 4.3 µs ([profile](wake-up-cost.md#hub)): 21% of a core with a routing core that costs nothing.
The target needs a core four times as fast, fewer packets, or I/O that bypasses the UDP stack. None was built.

The handshake budget puts the floor of a restart at 1.5 s. Handshakes were about 40% of a restarting hub's profile; it also receives about 100,000 packets a second.

## CPU and restart

| Variant | CPU, % of a core | Restart, s | Verdict |
|---|---|---|---|
| Peers on 4 goroutines, started together; before the changes below | 37, 83, 42 | 8.7, 8.6, 6.0 | The peers were up to 1.2 s late. Now 16 goroutines and a staggered start |
| As built | 42.6, 37.0, 34.0 | 3.2, 1.7, 1.8 | 85 to 103 MB |
| Huge pages for the heap (commit 781b301) | 37.4, 30.8, 33.8 | 4.3, 1.7, 3.1 | Not adopted. Two more runs gave 36.4 and 35.4%, with restarts of 3.9 and 3.8 s |
| Without finishing overrun ticks | 37.6, 36.2, 38.2 | 2.8, 1.7, 4.8 | An earlier run gave 39.6% and 7.7 s |
| The same, and no `isValidPath` for existing tunnels | 45.0 | 4.4 | One run, never committed. The function is 2 to 3% of the profile, below the noise |

Rows 2 to 4 ran alternately.

## Overload that sustains itself

**Checks after a stall.** Every peer sends a train, and answering the trains causes the next stall. Peers now extend their timeouts when the hub's own
timestamps show a stall, and the hub answers a path's queued requests once (`probe/stall.go`). The two were measured only together.
With the staggered start, the one run without them never left saturation: 210,000 packets a second, 114% of a core and 240 MB. All 12 runs with them settled at 49,000.
With three `SIGSTOP`s of 300 ms in 6 s, those handled 305,000 to 501,000 packets, against 295,000 without a fault.

**Starved ticks.** A tick sends 256 probes for each `Advance`, and a saturated hub drains its sockets between two calls. In the saturated run it mostly sent 200 to 1,000
of its 24,600 scheduled probes a second, so every peer kept checking. A tick that has overrun its interval now finishes at once.

**Version queries at a cold start.** 3,000 peers that started together with empty disks on 16 goroutines did not converge in two runs, of 50 and 60 s.
The hub's profile was relaying, envelopes and version queries. Every unconfirmed gateway queried six random sites in every round, and each needs a handshake.
Those queries now back off after the first 5 s. The gain of that alone was not measured, because the benchmark's start was staggered at the same time.
