# Bug 96: a mistyped setting, or a change of `lo`, left no guard

**Found by** a tester who followed up leads (a model).

**How it showed.** With a custom data directory and an unknown field, `guard install` installed nothing, and 10 of 10 datagrams leaked. Setting `lo` down deleted a stopped gateway's IPv6 blackholes.

**Cause.** Only the settings named the guard file. Linux attaches IPv6 blackhole routes to `lo`.

**Fix.** `guard install` takes the paths from whatever lines it can read, even in invalid YAML. That cannot cover a mistake in `data_directory` itself, so the gateway also records
the guard file's path in `/var/lib/pathmesh-guard`, which the package creates. Without that directory, such a mistake leaves only the genesis file's prefixes guarded.
The [packet filter](guard-filter.md) already covered the loss of the blackholes.

**Test.** `TestNoCleartextAtBootWithAMistakeInTheSettings` failed without the fix, and `TestNoCleartextAfterAChangeOfLoopback` fails on a5dadaf. The script's case passes.
