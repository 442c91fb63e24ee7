# Bug 537: without the nftables table, the gateway's IPv6 packets for its LAN left by an uplink

**Found by** a tester of the forwarder (a model), with random changes of the host.

**How it showed.** With the gateway stopped, the table flushed and the LAN down, 10 of 10 of the host's datagrams for the site's IPv6 prefix left unencrypted.

**Cause.** The kernel repeats a failed IPv6 lookup with a source address. That was the uplink's, whose exemption precedes the rejecting table.

**Fix.** A rule takes the host's packets for such a prefix past that exemption. A prefix that contains underlay addresses needs the exemption, so only the table guards it, as the guide now says.

**Cost.** One more rule for each IPv6 prefix of the site.

**Test.** `TestRulesAloneKeepTheGatewaysPacketsForItsOwnPrefixOffTheUplinks` failed without the fix. The script passes.
