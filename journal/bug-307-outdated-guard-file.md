# Bug 307: `guard install` used an outdated guard file instead of a custom one

**Found by** a tester (a model), by reading.

**How it showed.** A gateway ran with the default `guard_file`, then with a custom one, and an edit added prefixes. The setting was then removed. After a boot, 108 packets for those prefixes left unencrypted.

**Cause.** The recorded location applied only if the settings were invalid or their file was missing. Here the first file still existed.

**Fix.** The recorded file also applies if it is newer, and a starting gateway copies it to the path of its settings.

**Test.** `TestNoCleartextAtBootAfterTheGuardFileHasMovedBack` (IPv4 and IPv6) failed without the fix.
