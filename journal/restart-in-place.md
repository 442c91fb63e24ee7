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

## A program that does not start

`settings check` catches a binary that cannot run at all. One that returns an error or panics during its start executes its predecessor, whose file it has inherited as a descriptor.
Neither covers a crash or a hang, or the next boot. So the package also copies the running binary first, waits for the new one's status text in systemd, and otherwise puts the copy in its place.

## What remains

- `systemctl restart` adds about 55 ms between the two processes, in which systemd ends one and builds the sandbox of the other. Only a process that outlives the unit's stop could hide that, and systemd kills it.
- Two overlapping processes would hide the first 25 ms of the table. They need another process ID, and a second owner of the data directory.
- A hub's pause was not measured as a whole. Indexing two million connections alone takes 255 to 385 ms on four cores, and it also derives the ciphers of 3,000 sessions.
