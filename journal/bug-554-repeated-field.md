# Bug 554: a field that was typed twice lost its first value

**Found by** a tester of the operator's tools (a model), on real processes.

**How it showed.** `policy add no-shell action=deny match.dst_ports=22 match.dst_ports=23` exited with 0 and printed both ports, but port 22 was not denied.

**Cause.** An edit's changes apply in order, and the command accepted a repeated field.

**Fix.** The `add` and `set` commands and `repair` refuse two different values for one field. The replicas' rules are unchanged, so committed edits keep their meaning.

**Test.** `TestFieldWithTwoValuesIsRefused` failed without the fix. The script passes.
