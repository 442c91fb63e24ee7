# Bug 52: `SignPlan` signed changes that were not requested

**Found by** a tester of the clients (a model).

**Symptom.** For a faulty gateway it signed the removal of an operator as a revert, and a payload without the requested `if_version`.

**Cause.** It could not tell such a removal from a real revert, and compared only some options.

**Fix.** It compares the ID, the message and `if_version`, and the payload with the listed operations. A revert no longer changes operators, so no such operation is signed.
Cost: `operator add` is undone by `operator revoke`. The client has no trusted history, so the caller must still read the operations of a file, a rollback or a revert;
the removal of a site needs `stranded-sites` in the request.

**Test.** `TestSignPlanRefusesAnAlteredRevert` failed without the fix. The tester's script no longer shows the bug.
