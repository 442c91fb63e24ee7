# Restarts that calls do not notice

**Problem.** Each restart or upgrade cut calls for 220 to 400 ms. The target is 50 ms, for a call and for a download. **The call meets it on links without delay, in the median. The download does not.**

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
| systemd's descriptor store | Not built. It needs systemd, and keeps the device after a crash too, which defeats keepalived's `track_interface` |
| Two overlapping processes | Not built. Both would need the data directory and the mapped files |
| **`execve` with the descriptors open** | Built. The process ID stays, so no supervisor takes part, and a crash still deletes the device |

The guard is still in the kernel, so the new program forwards before its first pass. The old one first runs `settings check` with the new binary: a mistake then costs nothing, and the binary is in the page cache.

`go test ./internal/dataplane/forwarder/e2e -run XXX -bench PlannedRestart -benchtime 9x` alternates both kinds under a call's echo and a download of 20 Mbit/s. The same machine, links without delay; the longest stall in ms, median and range:

| | Call | Download | Runs |
|---|---|---|--:|
| Stop and start | 224 (166 to 243) | 632 (217 to 656) | 9 |
| In place, with the queues that read and the filter's socket | 68 (50 to 1,367) | 226 (224 to 1,498) | 3 |
| **Kept:** also the queues that write | 38 (35 to 72) | 223 (218 to 282) | 9 |

The run of 1,367 ms logged a stall of the whole process, on a host with a load of about 70. Its cause was not traced.

## What remains

- About 18 ms are `execve` and Go's initialization, and a large inventory adds its decoding.
- The new program makes new sessions, so it repeats no nonce by construction. That costs a round trip, and every packet that arrives in the gap. A download then loses its whole window and
  its tail-loss probe, and waits for the 200 ms timeout. The next step is to hand over the UDP sockets with the *receiving* keys and their replay windows, and to leave the device unread until the new sessions exist.
- The package's upgrade still uses `systemctl restart`: release 0.3 ignores the signal, and a changed unit needs a new process. The next release's `postinst` can send it.
