# Who used a line

**Problem.** After a host had saturated a site, `history` showed the peak load but not the host, and no collector could be fed. Five payments a second also overflowed the history's 7 KB a minute.

The alternatives below were rejected by argument.

| Question | Built, in acbc8b60 | Rejected |
|---|---|---|
| Where are the counters? | In a connection's link, which each lookup reads anyway. It grows from 20 to 48 bytes, and a connection from 156 to 184 | The slot in runtime memory: it is full, and would grow to 192 bytes. Its counts would survive a crash |
| Who reads them? | One scan a second, and the end of a connection, give records to the history and to IPFIX alike | A scan for each consumer, with a second set of counters. A record is instead due sooner once it holds a megabyte |
| Which uplink gets the bytes? | That of the group's path. A packet that finds another one closes the record first | The uplink at the time of the scan, which would charge a cellular line with 30 s from before the failover. The uplink of each arrival, which alternates under copies |
| The encoder | 160 lines with two fixed templates, and no allocation for a record | vmware/go-ipfix, which takes 13 allocations for each |
| Frequent transactions | Beyond 32 records, flows that differ only in the client's port share one | A denser record for each flow, which only moves the limit. Summaries for all, which would drop the port of each call |
| Hosts on the history page | No | Its listener has no authentication |

`go test ./internal/dataplane/conntrack -run - -bench 'Hub$' -benchtime 1x -cpu 4`, two million connections on a busy virtual Intel Xeon, three alternating runs, without the scan:

| | Before | With the counters |
|---|---|---|
| Bytes for each flow, with its share of the groups | 186 | 213 |
| Replies a second, millions | 2.36 to 2.57 | 2.69 to 2.86 |
| New flows a second, millions | 0.66 to 0.84 | 0.72 to 0.84 |
| Expiries a second, millions | 2.2 to 2.7 | 2.0 to 2.1 |

So no cost to a packet shows. The gain in replies was not traced.

The kernel offloads segmentation, so one frame can stand for 45 packets. The counters add their number and their headers, and `TestIPFIXAndHistoryCountAHostsTraffic` checks both with nfdump 1.7.1.
`TestFrequentPaymentsDoNotOverflow` records 20 payments a second from 20 tills, at both ends. The limit is now the number of pairs of client and server in a minute, whatever their rate.

With the forwarder, a second cause of the overflow showed only in a trial with real packets: the history took each count of a placement, which has no path, for a refusal, and listed it as "flow 0".
