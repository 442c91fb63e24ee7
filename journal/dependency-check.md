# What the code assumes of other programs

## Problem

The routes, segments, applications, restarts and flow export rest on the behavior of BIRD, nftables, systemd, DNS and IPFIX.
Their tests use small tables and healthy peers, so a wrong assumption about a default would pass them.

The sources were BIRD 2.0.12's user's guide, the manuals of systemd 252 and nft 1.0.6, the kernel's headers, IANA's registry as go-ipfix 0.19 has it,
and passages of RFC 2181, 7011 and 8767 as other projects quote them. The full RFCs were not at hand.

## Two mismatches, both in the guides' BIRD files

| Assumption | The document | Measured with BIRD in a namespace | Fix |
|---|---|---|---|
| BIRD learns each change of the export table at once | Its netlink buffer has the system's default size, and what overflows waits for the next scan | Of 20,000 routes it learned 19,846. After their deletion it kept 2,119, and so would attract packets for an unreachable site | `netlink rx buffer 67108864`: all of 100,000 came and went within 3 s |
| A member returns as soon as its LAN does | `error wait time` defaults to 60 to 300 s. Only the router's file lowered it | After a BFD timeout the session returned in 57 s | `error wait time 1, 5` in the gateways' files: 1 s |

## What holds

| Program | Assumption | Source |
|---|---|---|
| BIRD | `learn` imports routes of protocol 74, but not the kernel's own | Kernel protocol. `rtnetlink.h` assigns 74 to nobody |
| | Each kernel table needs a table of its own and a pipe | Kernel protocol |
| | A LAN's route beats the mesh's in the main table | Its default metric is 32, and the gateway's is 50 |
| | `ospf_metric2` selects type 2, and the tag crosses the domain unchanged | OSPF attributes |
| | A route with the local AS in its path is rejected | `allow local as` defaults to 0 |
| systemd | The store survives a restart, and is closed at a stop | `FileDescriptorStoreMax` |
| | Without `FDPOLL=0`, an error on a socket removes it | sd_notify(3) |
| | A message that the main process sends just before it exits is attributed to the unit, so no barrier is needed | `NotifyAccess` |
| | Nothing depends on the order of the descriptors | The gateway identifies each by its type and address |
| | `RuntimeDirectoryPreserve=yes` keeps the markers until a reboot | systemd.exec(5) |
| | The sandbox permits what the gateway does | It opens no packet socket, and writes only the two `fwmark_reflect` files. `systemd-analyze verify` objects to no setting |
| nftables | The flag `bypass` passes packets while no process reads the queue | nft(8). The target's three 16-bit fields match `xt_NFQ_info_v3` |
| | A table with `NFT_TABLE_F_OWNER` ends with its socket | The flag is in `nf_tables.h`. This version's manual omits it, so only the tests with real kernels show its meaning |
| DNS | Names compare in ASCII case only, and an alias chain ends at its last name | The parser is `x/net/dns/dnsmessage` |
| | A time to live with its top bit set is capped, here to a day | RFC 8767, which replaces RFC 2181's rule to read it as zero |
| IPFIX | The IDs and lengths of the 16 elements | IANA's registry |
| | The sequence number counts the data records before the message, and no templates | RFC 7011, section 3.1 |
| | `octetDeltaCount` includes the IP header | IANA's registry |

## Deliberate departures

- An address is remembered for the longest time to live of its records, and 30 minutes more, where a cache would take the shortest. The table classifies connections and answers no query, and clients use an address past its expiry.
- A truncated answer's complete records count, because a client may use them.
- IPFIX has UDP only, with templates every 10 s. `applicationName` holds the policy's name.

## The IPFIX encoder stays

The encoder has 164 lines. `vmware/go-ipfix` 0.19, the one maintained exporter that was found, would add five modules, among them DTLS and Kubernetes' logger.
It dials its own socket, so the rate limit and the write deadline that keep the export off a slow line could not wrap it, unless only its message builder is used.
That would leave the templates, the conversion of each record and the packing of messages here, which are most of the lines, and it allocates [13 times for each record](traffic-accounting.md).
