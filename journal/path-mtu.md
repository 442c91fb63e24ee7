# Path MTU

Figures are from real packets, between gateways in network namespaces.

## The problem

One path silently dropped packets over 1,400 bytes, and a 2 MB transfer never finished. Small probes passed, so the path read 0% loss and recovered from each
failure verdict within seconds. The kernel fragments only after an ICMP error, and NATs drop the fragments anyway.

## Carrying what does not fit

| Option | Why not, or why |
|---|---|
| Clear DF on the outer packet | Cured the IPv4 test. IPv6 routers do not fragment, and neither family survives a path that drops fragments |
| Lower the device's MTU, or send ICMP "too big" for each flow | A path of 1,280 bytes leaves 1,174 through an IPv6 relay, below what IPv6 hosts accept. UDP with DF would lose packets at each move, and hosts remember the value for ten minutes. Not built |
| Clamp the MSS alone | Only for TCP, and only until the flow moves |
| Split inside the tunnel | Chosen. It works for every protocol, and costs a second datagram. The MSS clamp remains, to avoid that cost |

The fragments of a packet have equal sizes, so that they still share one segmented send.

## Discovering it

Acknowledging each probe, as RFC 8899 describes it, needs a timeout for every size that is too large, and a steady stream of full probes to notice a new black hole:
12 kbit/s at one a second. Here a small query follows, and the answer is the largest datagram since the previous query. A lost probe is then known after one
round trip, and data packets confirm their own size for 2 kbit/s. Under congestion that also keeps a few lost probes from lowering the size below what data shows.

Discovering every live path in the background was planned, and dropped. A search for a reduced MTU costs about 26 kB, so 160 such paths cost 4 MB at each start, and the result
is too old to trust by the time that a flow needs it. Starting at 1,280 bytes loses nothing, so only traffic or an operator's listing starts a search.

The padding that completes a failure verdict was full-size. It is now at most 1,280 bytes, or a path would fail for an MTU that discovery was about to handle.

| One stream of full packets, when its only path shrinks to 1,400 bytes | Lost of 5 s |
|---|---|
| Before | All 4 s after the change |
| Now | Under 2 s for both directions together (the test's limit), and no failure verdict |
