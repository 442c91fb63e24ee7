# Bug 509: after one lost disk, a later denial of the server stopped an allowed connection

**Found by** a tester of the fixes (a model).

**How it showed.** The client's gateway lost its disk, the server sent first, and a denial of the server's site followed. The connection stopped in 5 of 6 runs, although the server's gateway had its record.

**Cause.** The client's gateway took the server for the initiator, and asked about a denied remote initiator only on a shared LAN.

**Fix.** It also asks once its own host, which may open the connection, has sent a segment. Without an entry, that segment causes the same query.

**Test.** `TestGatewayThatLostItsRecordAsksBeforeALaterDenialEndsItsConnection` failed without the fix. The script passes.
