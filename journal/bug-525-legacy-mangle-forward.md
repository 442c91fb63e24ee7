# Bug 525: a drop in the FORWARD chain of the legacy mangle table left the gateway ready

**Found by** a tester of the fix of [bug 392](bug-392-selective-firewall.md) (a model), which caused it. The tester left it as a lead.

**Cause.** At that hook the gateway read only the table `filter`.

**Fix.** It reads `mangle` too.

**Test.** `TestLegacyDropInTheForwardChainOfMangleIsClassified` failed without the fix. In the tester's script it is now reported. No tester has seen the fix.

## Open, no time: a rule that names the LAN

That script also shows a ready gateway after `-A FORWARD -i LAN -j DROP`, and after a REJECT that spares only another interface. The gateway supposes that other interfaces may still send.
`TestLegacyDropOfTheOnlyLANInterfaceIsClassified` is the expected failure.
