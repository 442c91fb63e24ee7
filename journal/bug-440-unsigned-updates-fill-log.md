# Bug 440: unsigned updates fill the log

**Found by** a tester of untrusted members (a model).

**Symptom.** One site's unsigned updates wrote 3.7 MB of log in 9 s.

**Cause.** Each update that was not applied logged an error, outside the rate limit of events.

**Fix.** That line appears at most once a second, with the count of those omitted since the previous one.

**Test.** `TestUnsignedUpdatesAreLoggedOnceASecond` fails without the fix.
