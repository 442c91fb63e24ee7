# Bug 211: a relay's DSCP rule defeated the validation

**Found by** a tester of the fixes since a5dadaf (a model).

**Symptom.** A call lost 100% while the relay's carrier dropped EF, and an AF21 flow 51% while it dropped AF21.

**Cause.** The relay set EF again after the sender had cleared it, and rewrote the sender's marked queries.

**Fix.** A relay validates the values of its rules on each outbound leg, and applies no rule to a relayed probe.

**Tests.** `TestRelayStopsSettingADSCPThatIsDropped` failed without the fix.
The tester's script loses 0%.
