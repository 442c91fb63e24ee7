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

This was the first design. [CPUs at 1,500 gateways](#cpus-at-1500-gateways) replaced it.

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

Spreading only the initial flows left the Poisson arrivals starting at time 0 everywhere, so every site still contacted
the data centers within its first seconds, however long the ramp. Each site now starts all its traffic at its own time in the
ramp. With a 10 s ramp that gained nothing: 1,358 gateways on 22 cores collapsed either way, after 5 s instead of after 1 s.
With 16 s, 1,506 stayed on time and one flow moved. The old ramp was not run at that length.

## The lab at 1,500 gateways

At 1,506 gateways the lab took 6.2 cores, and 0.9% of its packets were late. A dependent load of a cold cache line costs
up to 0.6 µs on this machine, so the cost is misses, not instructions. The table gives microseconds per packet, from
system-wide profiles of the steady state (290,000 packets/s on 32 cores before, 276,000 on 22 after). The changes were
made together; each row is attributed by call stack.

| Part | Before | After | Change |
|---|---|---|---|
| `sendmmsg` | 8.4 | 7.8 | No IPv4 ID (0.5). Sharding by receiver and separate sending sockets: no clear gain here |
| `recvmmsg` | 1.7 | 1.7 | |
| NAT, link model, delay queue | 3.2 | 2.2 | 8 shards instead of 24; one array of uplinks; a network for each shard; locks in their own pass |
| Delivery records | 2.4 | 0.2 | Merged in batches of 256 for each site, off the shards |
| Go scheduler, futexes, sleeps | 2.2 | 1.1 | Fewer shards, which sleep in `nanosleep`; requests at multiples of 10 ms |
| API clients and players | 1.9 | 1.4 | Mostly the client's own change ([flow-api.md](flow-api.md)) |
| PSS samples, garbage collection, the rest | 1.5 | 0.1 | Not a gain: the later profile holds no sample round and no collection |
| Total | 21.3 | 14.5 | |

The kernel's 9.4 µs make 5.5 cores at 580,000 packets/s, so the goal of 6 cores for 3,000 gateways is out of reach with
sockets; the total extrapolates to 8.4. One microsecond is `reuseport_select_sock` on the receiver's group and its BPF
program, which sockets can share only with privileges.

The kernel skips the ID only for a packet that may not be fragmented. Forbidding that outright would lose large control packets
on an IPv4 path with an MTU under 1,260, so a socket returns to the default at its first `EMSGSIZE`.

A collection came every 4 s, marked for 27 to 121 ms and stopped all threads for up to 15 ms (1,358 gateways, during the ramp).
An oversubscribed host now sets `GOGC` to 400. Its effect on lag alone was not measured.

`up` copied all disks at once at time 0, each under the lock that the sampler takes to check the process. That is the likely cause of a
50 s gap in its log at 3,000 gateways, which was not reproduced. It now copies four at a time, before time 0, under another
lock. It also built and discarded every tunnel's record each second, and now records no deliveries. With 1,506 gateways
it then logged no lag in its first 10 s, and peaked at 372 MB.

## CPUs at 1,500 gateways

Flow events were seconds late under `SCHED_IDLE`. Forty such branches get a tenth of a CPU that a busy thread of
the lab or a hub shares with them. Samples of the run queues showed 4 to 118 runnable threads per CPU.

The first 15 s of 760 gateways on 22 cores, with a 7 s ramp:

| Shards | Branches | Latest flow event | Flows moved | Packets/s in the first 5 s |
|---|---|---|---|---|
| 10, free | `SCHED_IDLE` | 4.0 s | 564 | 262,000 |
| 4, pinned | `SCHED_IDLE`, on other CPUs | 2.6 s | 464 | 235,000 |
| 5, pinned | `SCHED_IDLE`, each pinned to one other CPU | 1.7 s | 172 | 211,000 |
| 5, pinned | `SCHED_BATCH`, nice 19, on other CPUs | under 1 s | 22 | 194,000 |
| 4, on 6 CPUs with the rest of the lab, and open to hubs | `SCHED_BATCH`, on other CPUs | 6 million drops | 13,331 | |

At that size `SCHED_BATCH` needed no affinity. It does when the host saturates. The first 10 s of 1,358 gateways, a
load under which no layout was valid:

| Shards | Branches | Flows placed | Moved | Highest packet lag |
|---|---|---|---|---|
| 14, free | `SCHED_BATCH` | 54,357 | 5,093 | 323 ms |
| 14, free | `SCHED_IDLE` | 59,119 | 1,541 | 79 ms |
| 7, pinned | `SCHED_BATCH`, on other CPUs (**chosen**) | 76,646 | 555 | 54 ms |
| 8, pinned | The same, but popular branches on the hubs' CPUs too | 55,686 | 3,268 | 270 ms |
| 8, pinned | `SCHED_IDLE`, on all CPUs | 60,296 | 1,068 | 71 ms |
| 8, pinned | `SCHED_BATCH`, on all CPUs | 44,828 | 4,754 | 288 ms |

These are single runs of an unstable state, and the last three had a later gateway. The price of a fixed division is
that branches cannot use the shards' idle time. Keeping the lab's other threads on the shards' and hubs' CPUs, off the shards',
or nowhere in particular gave 472, 734 and 847 late packets of 2.7 million at 908 gateways, so they are not restricted.

Killing a data center at 1,506 gateways first ended in 2.3 million drops. A packet to a closed port makes the shard's system call
build an ICMP error, and the PSS sampler, which could use a shard's CPU, started at the same instant. The emulator now sends nothing to a killed
gateway, and the sampler avoids those CPUs. The next run was valid, with a highest lag of 45 ms, but it also had a later
gateway and its fault came 3 s after the sampler. The same fault was valid with 310 gateways on 8 cores, run by an
unprivileged user, with 0.03% of packets late.

## Restarts at 3,000 gateways

In the audit, the emulator fell 200 to 300 ms behind for seconds after each restart of about 100 gateways. It resumed
sending to a site when the launch began. Until the process had bound its sockets, each packet missed the kernel's hash by address and searched
all sockets of the shared port (`__udp4_lib_lookup` led the shards' profile). It now waits for the site's first packet. The host's stalled
time in seeds 1 to 3 fell from 11.1%, 5.3% and 14.5% to 0.0%, one run each, together with one small change to the gateway.

## Wrong guesses

- *Preempted shards wait for a thread behind the branches.* Keeping the lab off the branches' CPUs changed nothing.
- *Shards can be selected by the receiver alone.* Six such shards carried 294,000 packets/s in an overload, against 349,000
  by tunnel, presumably because the data centers' uplinks saturated some. Packets to a hub are now assigned by their sender.
- *Two shards suffice for 310 gateways.* They do in the steady state. In a burst most packets wake their receiver, and a
  shard then carried only 40,000 a second.
- *All gateways can have a low priority and `GOMAXPROCS=1`.* A hub that gets one fortieth of a core, or a branch with
  200 peers, reported flow events up to 10 s late. They now keep normal priority and select their own value.
- *`SO_REUSEPORT` hashes both endpoints.* On a wildcard socket it hashes only the source, so one shard got all of a hub
  uplink's packets. A BPF program now selects the shard.
- *A large buffer is harmless.* It turned a burst into a standing 1.3 s queue, and a TCP connection between hosts into a
  77 s one. Packets that have waited 250 ms are now dropped and counted. The run is invalid either way.

## Cost in release 0.2

`veltora`'s traffic at `--scale 0.5`, without a data plane: 1,506 real processes on 22 virtual AMD EPYC cores, in two runs of 43 s and 52 s.

| Figure | Measured |
|---|---|
| CPU in the steady state, at 277,000 packets/s | 4.0 cores, or 14.5 µs a packet |
| Of that, the kernel's UDP path | 9.4 µs a packet |
| Launch, until all gateways are ready | 6.9 s and 8.1 s |
| Stopping the gateways, checking the history and printing the summary | 4 to 6 s |
