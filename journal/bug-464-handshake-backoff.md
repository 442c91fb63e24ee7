# Bug 464: a handshake waited 1.6 s after its relay had returned

**Found by** the lab's checker, in `random` seed 700115.

**How it showed.** After a partition, a new flow whose only paths were relayed got its decision 3.56 s after one delivered.

**Cause.** The handshake with its site had backed off to 1.6 s. The retry at the heal reached only the first relay that answered, which had no leg, and nothing repeated it when the others did.

**Fix.** A handshake that has backed off is repeated when a relay for which it waited becomes ready.

**Test.** `TestHandshakeThroughARelayIsRepeatedWhenThatRelayAnswers` failed without the fix.
