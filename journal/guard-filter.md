# A guard that does not depend on being the first rule

## The problem

`ip rule add from LAN table 100` gets priority 69, one below the guard's first rule. All mesh traffic then left unencrypted, and the site was `ready`.
systemd-networkd 252 had the same effect on a stopped gateway: until it has read the package's drop-in, it deletes every foreign rule and blackhole
route when a managed interface appears. Its own start deletes nothing, which the first test for this wrongly assumed.

## Options

Compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Move the rules ahead again after each notification | Leaks until the repair, and for good while the gateway is stopped |
| Put the rules at priority 0 | Later rules would follow them, but the exemptions need `goto`, and it does not survive a deletion |
| A tc or eBPF filter on each uplink | Needs the interface to exist, so it misses a modem that appears while the gateway is down |
| **An nftables table that judges the output interface** | Chosen. A drop is final, and it needs neither a process nor an interface |

The rules stay: they route to the device, and they guard after `nft flush ruleset`.

Its cost is within the noise of a loaded machine with 32 virtual AMD EPYC cores. One TCP stream of real packets, in alternating runs, reached 2.57, 2.95, 2.51
and 1.40 Gbit/s before build A, and 2.29, 2.70, 2.71 and 1.78 with it. Small packets were not measured.

## Decisions within it

- **Diverted packets are dropped, not taken back.** Readiness names the rule. Most rules ahead of the guard are harmless (wg-quick's, or one for each uplink's
  address), so it needs evidence: the kernel's route for a sample packet, or the table's drop counter.
- **The table also counts packets before and after other tables' chains.** That shows a firewall that drops everything, without interpreting its rules.
  One that passes some packets is the operator's choice.
- **The guard file is written before the kernel is changed.** Installing the table widened the time between the two enough for an existing test to kill a gateway
  in it: 114 cleartext packets after the next boot.

## A carrier's route for the site's own prefix

Any route at least as long as an own prefix counted as deliberate, so one from BGP, DHCP or a router advertisement sent decrypted packets to the uplink
(151 in 0.3 s). The first fix trusted static routes, and uplinks with an address of the site, to spare operators an upgrade step.
A DHCP server controls both: `dhclient` installs option 121 as `proto boot` (52 packets in 0.3 s). Now only `forwarder.cleartext_routes` permits an uplink.

- Delivering them to the LAN anyway needs a copy of the main table without those routes. They are dropped instead, and readiness names the route if it takes a LAN's subnet.
  It is silent about others, because a peer address of PPP within a hub's summary would otherwise take a VRRP master out of service.
- While an uplink's fixed address was missing, every interface with a default route counted as an uplink. With the setting, that would have cut off a LAN that has one.
  The guard file therefore remembers which interfaces were LANs and which uplinks.

## A crash just after an edit

`TestLocalRouteWithinARemotePrefix` once saw 47 cleartext packets after its management interface went down. The first guess, that the exception for that
interface had outlived it, was wrong: its rule excludes the default route. The log shows the kill within 0.3 s of the edit that added the summary, on a stalling machine.
A gateway applied and reported a version first, and guarded its prefixes afterwards. Delaying the guard file's `rename` with strace reproduces that every time (106 packets).

| Option | Result |
|---|---|
| Change the kernel before the file | Narrows the gap, and reopens the one at the next boot |
| Let `guard install` read the data directory | Closes only the one at boot |
| **Guard the prefixes on the executor, before the version is stored** | Chosen. An edit that changes prefixes takes one pass longer; others do not wait |

The wrong guess found two smaller leaks. The exception permitted any interface but a known uplink, and the host's own packets on any, so `ping -I isp` left, as would
a route on a new interface. It now names the interfaces of its routes. With a5dadaf the test sees both leaks, for IPv4 and for IPv6.

## The package under a live systemd

The package ran on Debian 12 (systemd 252, Linux 6.1) in QEMU, with a LAN host that sent to a mesh prefix from before the network's configuration. No packet left
after the installation under a running networkd, a new interface, a restart of networkd, any action on `nftables.service`, or a boot with and without that unit.
The guard finished before networkd started. Packets left before the installation and after the removal, which shows that the counter worked.

One step lost the table, though not the rules: starting `nftables.service` while `pathmesh-guard.service` was active. `Wants=` does not run an active unit again,
so a drop-in now reloads it. Stopping `nftables.service` still leaves only the rules while no gateway runs.

Build A is a development build after release 0.2, whose changes the history combines in `5ccd30b`.
