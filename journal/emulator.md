# Keeping the emulator on time

**Problem.** The first run of 310 real gateways delivered every packet late, by 0.8 s on average. Late packets look
like faults, gateways check faults with more probes, and those make packets later still. The steady state needed 65,000
packets/s; once behind, the emulator was offered 200,000 to 370,000. So the mean cost per packet mattered less than never
falling behind in a burst.

All figures are real processes on virtual machines, whose speed varies by up to a factor of 2. They are single runs unless a count is given.

## Cost per packet

The link model takes 0.15 µs per packet (`BenchmarkTransmit`). A shard takes 12 to 14 µs in all
(`BenchmarkForwardPacket`, 3,000 sockets, on a loaded machine). In a profile of a live run, `sendmmsg` was 62% of the lab's
time, because loopback delivery and the receiver's wake-up run in the sender; `recvmmsg` was 10%, and NAT plus delivery
records 10%. That is about the 9 to 13 µs of a bare forwarder, so 700,000 packets/s would take 8 to 10 cores, and only
a kernel bypass could change it. A bypass needs privileges or a modified gateway.

Shards poll on a tick instead of blocking, so a sending gateway never pays for waking one. With a 1 ms tick, the Go
scheduler took a quarter of the lab's time on a host with 25,000 packets/s, so the tick is 2 ms. Its gain alone was not measured.

## Scheduling

`dark-datacenter --scale 0.1` (310 gateways) on 8 cores, one run on each of three machines per row, with the ramp
described below and hubs at normal priority:

| Branches run under | Valid runs | Highest packet lag | Late packets |
|---|---|---|---|
| nice 19 | 0 of 3 | 1.3 to 1.5 s | 20% to 41% |
| nice 19, `SCHED_BATCH` | 0 of 3 | 0.8 to 1.6 s | 15% to 46% |
| `SCHED_IDLE` | 3 of 3 | 23 to 44 ms | at most 0.05% |

When the data center fails or returns, all branches are runnable at once. Forty of them at nice 19 weigh 600 against a
shard's 1,024; under `SCHED_IDLE` they weigh 120. The price is that any other load starves them: a demo with 62 gateways
on two busy cores was invalid. So the policy applies only above 8 gateways per core, and the demo stays below that.

## The ramp

A scenario opens about 23 flows per site in its first second and contacts 40 new peers within 5 s, which costs each
gateway about 100 ms of CPU time. Separate machines would do that in parallel; 310 gateways on 8 cores need 4 s, and
runs above about 190 were invalid from their first second. An oversubscribed host now spreads those flows over the first
half of warmup and reports it as `ramp_ms`. This changes the workload: such a run does not test the simultaneous start,
which the simulator and smaller runs still play. The flows, their durations, the measured period and all limits are the same.

## Wrong guesses

- *Two shards suffice for 310 gateways.* They do in the steady state. In a burst most packets wake their receiver, and a
  shard then carried only 40,000 a second.
- *All gateways can have a low priority and `GOMAXPROCS=1`.* A hub that gets one fortieth of a core, or a branch with
  200 peers, reported flow events up to 10 s late. They now keep normal priority and select their own value.
- *`SO_REUSEPORT` hashes both endpoints.* On a wildcard socket it hashes only the source, so one shard got all of a hub
  uplink's packets. A BPF program now hashes both addresses.
- *A large buffer is harmless.* It turned a burst into a standing 1.3 s queue, and a TCP connection between hosts into a
  77 s one. Packets that have waited 250 ms are now dropped and counted. The run is invalid either way.
