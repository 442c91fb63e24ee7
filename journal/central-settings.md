# Settings in the inventory

**Problem.** A trial (by a model) found that one changed setting meant a file and a restart at each of 3,000 sites, and that each restart cut calls for 220 to 400 ms.

The alternatives below were rejected by argument.

| Question | Built | Rejected |
|---|---|---|
| Which wins, the file or the inventory? | The file. `status` and `fleet` name what it overrides | The inventory: a mesh-wide edit would silently end a site's deliberate exception from release 0.3, and a gateway that is cut off could not be given `log_level: debug` |
| Where do a site's settings live? | In one kind of entry for all three scopes | A field of the site: regions and the mesh need entries anyway, and the CSV import would have to keep them |
| How are scopes created? | Every scope exists, and most are empty | Create and delete: two operators who set different fields of a new scope would conflict, and a revert would depend on who came first |
| How are sources merged? | As the `path=value` lists that edits use, which also gives each value's source | A second, typed merge beside the one for display |
| Who applies them? | The daemon, which knows the file. The core has one setter | The core, from its version: it would need the file's settings too |
| A value that a gateway cannot use | It is reported, and the gateway runs on | Failing the start, as for the file: one edit could stop every gateway, and none would receive the correction |
| Validating a health check's URL | A fixed pattern | `url.Parse`, which changes between Go releases, so replicas could disagree. The pattern also keeps credentials out of a snapshot that every site stores |

`strategy` stays in the file and needs a restart: it selects the baselines for comparisons, and the estimator is built for it.

A shorter `tick_interval` takes effect at the next tick. Applied at once, the sleep that the old interval had scheduled would read as a stall.

SIGHUP refuses a file that has lost `lan` or `forwarder.enabled`. A half-written file looks like that, and applying it would stop the site's traffic.
The guard follows a reload before any port is bound again, so an interface is never a LAN and an uplink at once.

## Cost

Six real processes on loopback with an inventory of 3,000 sites, on shared cores of a virtual AMD EPYC, at 013ca753:

| Command | Time | Runs |
|---|--:|--:|
| `settings set`, until `status` shows it at all six | 56 to 69 ms | 3 |
| `inventory apply` with two settings for each of 3,000 sites, in three edits | 1.2 s | 1 |
| The same again, which changes nothing | 0.36 s | 1 |
| `settings set` after that | 85 to 113 ms | 3 |
| Its rollback | 0.69 s | 1 |
