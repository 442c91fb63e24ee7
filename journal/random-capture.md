# An independent check of confidentiality

## Problem

The guard's own tests each pose one case that its author thought of. Three earlier leaks were combinations that nobody had posed.

## Method

`TestNoCleartextUnderRandomFaults` is model-made, and was written from the promise and `docs/guide/host-routing.md` without the guard's code.
Three of six real gateways get seeded faults: stops, kills, emptied data directories, reboots, edits of prefixes and default routes, renamed and added
interfaces, leases that overlap the mesh, routes through carriers, foreign rules, masquerading, and the deletion of either layer of the guard.

Their hosts, and the gateways themselves, keep sending marked UDP packets to assigned and unassigned addresses of both families, also fragmented and
to the ports that are exempt for the host's own traffic. A packet socket beyond the gateways searches every frame for the marker, so it needs
no knowledge of interfaces or addresses, and also finds a packet that an ICMP error quotes or another tunnel wraps.
Marked packets to the Internet prove that the capture works, and the mesh must forward again at the end.

Longer runs: `go test ./internal/dataplane/forwarder/e2e -run RandomFaults -cleartext-seed N -cleartext-steps 400 -cleartext-interval 10ms`.

## Results

- **It found one leak**, with its first seed. A lease that overlapped a remote prefix, and appeared while the gateway was stopped, was exempt for under 500 ms after the start. That is fixed.
- **A directed run found a second:** the same lease over a learned prefix stayed exempt, because the guard knew only static prefixes. That is fixed too.
- After the first fix, seeds 11 to 22 and 31 to 36, with 400 faults each, and packets every 10 ms, showed no cleartext.
- **It can fail.** A gateway that ignores the address space, and one whose filter lacks the remote prefixes, each failed within two faults.
- One report was the test's mistake, in two of eight seeds. A hub with a default route had sent from an interface's address and then lost that interface, so it passed
  the answering ICMP error to the Internet, as the guide says. The test accepts exactly such errors.

The same model read every test that the declared guard deleted or changed. It asked for a replacement that keeps the faults of the deleted tests of loopback ports and
transit links, and for the tests of the host's own traffic to run with an address space too.

## Not covered

Meshes without an address space, `unguarded_prefixes`, `cleartext_routes`, learned routes, bridged LANs, TCP, and the package's units at a real boot.
