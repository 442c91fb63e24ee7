# Keeping the mesh's traffic off the uplinks

## The problem

Release 0.1 put one route per remote prefix in the main table, pointing at the TUN device. Namespace tests with real default routes showed four faults, all of that one design:

| Test, on 255e171 | Result |
|---|---|
| Stop the gateway under ten streams of 200 packets/s | 710 cleartext packets at the carrier in about 0.3 s |
| Set the receiving site's LAN down under four such streams | 216 decrypted packets left by the uplink |
| Give a hub `0.0.0.0/0`; the branch's default route has metric 0 | The hub's route was never used |
| Give a site a prefix that covers the underlay | Ports without `interface` routed into the tunnel; with it, the host stopped answering on its uplink |

## Options

These were compared by reasoning about the kernel's lookups; only the last was built.

| Option | Why not |
|---|---|
| An unreachable route with a high metric in the main table | Loses to any longer route that a carrier installs. For `0.0.0.0/0` it either loses to the uplink's default or cuts off the host |
| A persistent TUN device | Its routes still go when it is set down, and nothing exists at boot |
| An nftables drop on the uplinks | Precise, but `flush ruleset` is the first line of Debian's firewall file. It also solves none of the routing faults |
| wg-quick's rules: a socket mark and `suppress_prefixlength 0` | Sends the host's own DNS and SSH through the tunnel, so a stopped gateway cannot be reached |
| **Policy rules over tables of our own, with a blackhole behind each device route** | Chosen |

## Decisions within it

- **Three classes of remote prefix.** One exemption for all packets from an uplink's address is simpler, but the kernel repeats a lookup with the source that
  it chose, so a gateway with no LAN address would leak to every site. The exemption therefore applies only to prefixes that really cover underlay addresses.
  Endpoints that are learned, such as a NAT's, count too.
- **No reaction time in the guard.** A `throw` for a local prefix, withdrawn when the LAN goes down, would leak until the daemon noticed, and for ever while it is stopped.
  A rule with `suppress_prefixlength` lets the kernel decide for each packet. It cannot tell two default routes apart, so a LAN's default route is copied instead.
- **Blackhole, not unreachable,** for remote prefixes: an ICMP error fails a connection attempt that a retransmission would have carried over a restart.
- **The file is beside the data directory,** because the genesis file lacks later prefixes and the data directory may be emptied.
- **A port rule, not a socket mark,** exempts tunnels. It needs no socket option, and an operator's firewall cannot overwrite it.

## Wrong guesses

- **`NLM_F_DUMP_INTR` flags every inconsistent dump.** With a retry on that flag, read 42 still lacked an address that had not changed, while 500 others were
  deleted. Without any retry it was read 16, 19 and 125 in three runs. Two consecutive dumps must now agree; 300 rounds of deletions then lost none.
- **Two machines with one key take the session from each other in turn,** so a peer could count boot nonces that return. They do not: the later one keeps
  the session, and the peer ignores the other's packets as those of an unknown session. A test waited 60 s for a report. The peer now keeps the replaced
  process's keys for a minute, only to authenticate its packets. A new one that arrives 5 s after the replacement proves that both run.
- **A test of service withdrawal needs only one burst of calls.** Release 0.1 passed it three times by chance, because it sends all new flows to one
  site for several seconds and then changes. The calls are now spread over time.

## An address that lingers

A wildcard port replies from the address that a request reached. After a replacement, peers keep sending to the old address, and within one subnet the kernel
prefers it too. Forgetting the recorded addresses fixes only a move to another subnet. Trying every address while the uplink is down could leave a host with
several permanent addresses on the wrong one after an outage. So the port tries only addresses that appeared after the uplink first worked.
Three kinds of lingering recovered in 1.1 to 2.1 s (real packets, one run each, pings with a 1 s timeout); 255e171 recovered from none in 10 s.

## Cost with the nftables table

At 3,000 sites the first installation takes 0.25 s, and a later pass 33 ms; both grow linearly (`go test ./internal/daemon/kernelroute -run '^$' -bench .` as root, one run on shared virtual AMD EPYC cores).
