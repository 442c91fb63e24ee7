# Bug 25: readiness missed a firewall, and refused a secondary address

**Found by** a tester of field conditions (a model).

**How it showed.** A gateway was ready while its firewall dropped all LAN traffic, and not ready with a working secondary address as its endpoint.

**Cause.** Nothing observed the forward hook. Peers see the primary address, which was compared with the endpoint.

**Fix.** The [filter's counters](guard-filter.md) show such a firewall, and an endpoint at which the port receives is accepted. Bugs [210](bug-210-unused-family.md) and [215](bug-215-false-blame.md) were faults of that fix.

**Test.** `TestReadinessNamesTheHostFirewall` and `TestSecondaryAddressAsEndpointIsReady` fail with the program of a5dadaf. Both scripts pass.
