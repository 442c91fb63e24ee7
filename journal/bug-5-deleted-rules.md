# Bug 5: systemd-networkd deleted a stopped gateway's guard

**Found by** a design review (a model).

**How it showed.** It was suspected from reading. With a5dadaf, the test sees 324 cleartext packets after networkd deletes the rules.

**Cause.** networkd reads the package's drop-in only when it starts, and the rules were the only layer.

**Fix.** The package restarts networkd once, and the [packet filter](guard-filter.md) guards without the rules. A program that deletes both layers while no gateway runs still removes the guard.

**Test.** `TestNoCleartextAfterNetworkdDeletesTheRules` fails with the program of a5dadaf. The finding had no script.
