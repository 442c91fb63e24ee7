# Mixed releases

**Problem.** Each replica validated an edit with its own binary. With three old followers emulated, an edit with a new field
was acknowledged as version 2 and then lost, and a look-up said refused.

| Choice | Rejected | Why |
|---|---|---|
| The level replaces the snapshot's format byte | A trailing extension | Policies are decoded first, and an old release would report a wrong digest. Level 1 also keeps every old digest |
| The certificate signs the level | Trusting the update's contents | Any peer could then make a gateway stop applying for good |
| The leader never logs an edit with a gated field | Logging it as a refusal | An old replica cannot decode a new top-level field. A retry of such an edit is therefore unknown until the level rises |
| A struct tag gates a field | A table of paths | The tag cannot be forgotten apart from the field, and a test finds an untagged one |
| Both ends of the wire range travel in the clear | The highest only in the encrypted payload | Of two simultaneous initiations one is never decrypted, so one side never learned why it failed |

Release 0.1 drops a foreign handshake silently, and goes on sending in its old session for up to 10 minutes. A packet of no session
makes it initiate, which shows its version. With that release's real binaries, the upgraded site named its peers within 4 s.

## Wrong endpoints

An edit with wrong endpoints for the five replicas left no quorum for its correction.

- Storing the previous endpoint in the configuration loses the good one after two wrong edits, and changes the digests of old logs.
  A file of its own can lag the version. The history is derived from `versions.log`, which a start replays anyway.
- Pinging the new endpoint made a correct move cost a second round trip. A copy of the real packet costs none.
- The offline repair first relied on the next edit to carry new replica keys. That worked only if the first three signatures happened
  to be by unchanged keys, so such a repair now goes to every site. Its test also found that `restore` reported success when
  the old group elected a leader during it.

## Testing with the released binaries

The upgrade test used two builds of one source, so it could not see an incompatible packet. Build A builds `a5dadaf` from Git
history. The lab restarts nine of its gateways into the new release one at a time, under edits and trunk failures, and checks every promise.
With real packets, both orders lost about 1% of the critical ones and violated nothing. A build that refuses wire version 2 lost 23%, with 328 violations.

Repeated, 5 of 63 runs had a violation. In the two whose histories were kept, the cause had nothing to do with releases. A restarted gateway reported a flow
between a stream's subscription and its first request, which declares support for second paths. That event hid the second path, and the
next one seemed to add it. The subscription now waits for the first request.

Build A is a development build after release 0.2, whose changes the history combines in `5ccd30b`.
