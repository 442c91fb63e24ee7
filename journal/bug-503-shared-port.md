# Bug 503: an uplink without an entry could not share the port of one with an `interface`

**Found by** two testers (models).

**How it showed.** The second uplink stayed `absent` with "address already in use", and the site was cut off when the first failed.

**Cause.** Linux refuses a fixed address on no interface beside a wildcard address on any.

**Fix.** In that case the fixed address is bound to the interface that has it. An address on `lo` has no such interface, and needs another port.

**Test.** `TestUplinksWithAndWithoutAnInterfaceShareAPort` failed without the fix. The script passes.
