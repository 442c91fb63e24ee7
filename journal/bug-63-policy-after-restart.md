# Bug 63: a restart under traffic lost a flow's ID and policy

**Found by** a tester of the forwarder (a model).

**Symptom.** 1,874 of 2,000 packets of a flow for private lines used the Internet.

**Cause.** A packet opened a pending flow before the restore record arrived, and that flow inherited only the path.

**Fix.** The restored flow replaces a pending flow of the forwarder.

**Tests.** `TestRestoredFlowReplacesTheOneThatItsPacketsOpened` failed without the fix. The script now counts 0 of 2,000.
