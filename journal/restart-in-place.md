# Restarts that calls do not notice

**Problem.** Each restart or upgrade cut calls for 220 to 400 ms. The target is 50 ms, for a call and for a download. **An upgrade meets it in the median with a small inventory, and is at 49 to 57 ms with 3,000 sites. `systemctl restart` takes twice as long.**

## Where a stop and a start spent 223 ms

From time stamps around each step, in three restarts (real packets, six gateways, five cores of a busy virtual Intel Xeon):

| Step | ms |
|---|--:|
| Deleting the TUN device | 92 to 97 |
| Closing the socket that owns the locked filter | 23 to 31 |
| From the exit to the new program's first step | 22 |
| Creating the device, and the guard's first pass | 45 to 59 |
| The first check of readiness, which reads the filter | 20 to 25 |
| Sockets, handshakes and the first probes | 10 to 30 |

Most of that is the kernel waiting for RCU grace periods, to delete what the next process creates again.

## Options

| Option | |
|---|---|
| systemd's descriptor store | Built later, for `systemctl restart`. Filled at the start, it would keep the device after a crash too, which defeats keepalived's `track_interface`. So the gateway fills it only when it is told to stop, and the next process empties it |
| Two overlapping processes | Not built. Both would need the data directory and the mapped files |
| **`execve` with the descriptors open** | Built. The process ID stays, so no supervisor takes part, and a crash still deletes the device |

The guard is still in the kernel, so the new program forwards before its first pass. The old one first runs `settings check` with the new binary: a mistake then costs nothing, and the binary is in the page cache.

`go test ./internal/dataplane/forwarder/e2e -run XXX -bench PlannedRestart -benchtime 9x` alternates both kinds under a call's echo and a download of 20 Mbit/s. The same machine, links without delay; the longest stall in ms, median and range:

| | Call | Download | Runs |
|---|---|---|--:|
| Stop and start | 224 (166 to 243) | 632 (217 to 656) | 9 |
| In place, with the queues that read and the filter's socket | 68 (50 to 1,367) | 226 (224 to 1,498) | 3 |
| Also the queues that write | 38 (35 to 72) | 223 (218 to 282) | 9 |

The run of 1,367 ms logged a stall of the whole process, on a host with a load of about 70. Its cause was not traced.

## Sockets and sessions

New sessions cost a round trip, and every packet that arrived in the gap. A download lost its whole window and its tail-loss probe, and waited for the 200 ms timeout.

| Option | |
|---|---|
| Continue as the same process, with the same boot nonce | Not built. Probes, reliable transfers and group records all number their messages by process, so every layer would have to export its state, in a format that the next release reads |
| Hand over only the receiving keys, and leave the device unread until the handshakes are done | Not built. It needs no counter, but the pause grows by a round trip, and by two through a relay |
| **The inherited session carries data in both directions, and no control packet** | Built, in 284eed7e. Only the data plane's counters continue. A replay window is handed over as its highest counter, so a packet that was overtaken just at the stop is refused |

Three things besides the keys were needed for a restart without loss. The readers stop before the sockets close, and what they have read is sent. The next program reads nothing until its core has run once.
And a peer keeps the previous process's session for data, because the new handshake can overtake it on another path. These were built together, and not measured alone.

The same benchmark and machine, and `-bench SystemdRestart`, which boots systemd 252 in namespaces with the package's units and scripts. The longest stall in ms, median and range:

| | Call | Download | Runs |
|---|---|---|--:|
| In place, devices only (above) | 38 (35 to 72) | 223 (218 to 282) | 9 |
| In place, with sockets and sessions | 50 (44 to 51) | 44 (43 to 50) | 4 |
| The same with `-inventory-sites 3000` | 49 (40 to 53) | 48 (41 to 50) | 6 |
| An upgrade by the package's scripts | 40 (38 to 64) | 40 (36 to 77) | 5 |
| `systemctl restart` | 97 (71 to 117) | 104 (95 to 117) | 5 |
| Stop and start, without systemd | 239 (211 to 255) | 820 (242 to 822) | 4 |

With a round trip of 60 ms, a NAT and a relay, a restart of either end or of a relay loses at most two packets of a call (`TestRestartInPlaceLosesNoPacketBehindANATOrAtARelay`).

## Where the pause goes

From time stamps in six restarts in place with 3,000 sites in the inventory, from the last read to the first:

| Step | ms |
|---|--:|
| Draining, and writing the state | 2 |
| `execve`, and the initialization of Go and its packages | 11 to 14 |
| Flags, the state and the settings | 2 |
| Reserving huge pages, which runs a collection | 4 to 5 |
| Decoding the inventory | 6 to 8 |
| Storage, devices, the core and the uplinks | 9 to 10 |
| The API's handlers, and the first wake-up | 5 |

Later runs had 3,000 sites and an application with a domain, on a machine with a load of 70 to 90. The call's longest stall in ms:

| | Median and range | Runs |
|---|---|--:|
| The DNS table is deleted within the pause | 83 (70 to 567) | 7 |
| **Kept:** before it | 56 (43 to 291) | 7 |
| The same again, alternating with the next row | 57 (46 to 73) | 12 |
| Huge pages are reserved during the decoding (950755c3, reverted) | 56 (37 to 61) | 12 |

The two runs of over 250 ms were not traced.

## A program that does not start

`settings check` catches a binary that cannot run at all. One that returns an error or panics during its start executes its predecessor, whose file it has inherited as a descriptor.
Neither covers a crash or a hang, or the next boot. So the package also copies the running binary first, waits for the new one's status text in systemd, and otherwise puts the copy in its place.
The script first took a file in the runtime directory as the sign of a gateway that can restart in place. In one trial under systemd that went from 0.3 to this release and back twice, that file outlasted
the downgrade, so the second upgrade signalled 0.3, timed out and was undone. The status text, which ends with its process, is now the sign. No test repeats that trial.

## What remains

- `systemctl restart` adds about 55 ms between the two processes, in which systemd ends one and builds the sandbox of the other. Only a process that outlives the unit's stop could hide that, and systemd kills it.
- Two overlapping processes would hide the first 25 ms of the table. They need another process ID, and a second owner of the data directory.
- A hub's pause was not measured as a whole. Indexing two million connections alone takes 255 to 385 ms on four cores, and it also derives the ciphers of 3,000 sessions.
- No step of the pause waits for the kernel. In two traced restarts with 3,000 sites, the only system calls of over 3 ms were `execve` and the closing of sockets, before the pause or in the background.
  The rest is CPU time in the steps of the table, and the initialization of the packages is 10 ms of which none takes over 1.2. Five later runs on cores of their own had 45 to 48 ms, and 4 of 9 beside other meshes 83 to 90.
- On AMD EPYC cores, nine restarts at `1a66f073` stalled a call for 53 to 83 ms, so the target is missed there. The steps were not timed on that machine.
