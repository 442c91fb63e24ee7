# Bug 612: the manual omits that a purge deletes `version_file`

**Found by** a tester of the operator's tools (a model), as a lead.

**How it showed.** The installation guide said that a purge keeps the data. It also deletes `/var/lib/pathmesh-guard`, which holds the default `version_file`, so the next start counts as lost data and waits for a quorum.

**Cause.** The guide named only the guard's file in that directory.

**Fix.** The guide says so. The script is unchanged, because waiting for a quorum is the safe result, and no acknowledged edit is deleted. There is no test of a sentence.
