# Guarding the prefixes that an edit removes

## The problem

`site set dc1 prefixes=10.11.0.0/24`, a typo for 10.1, passed its dry run. Every gateway then deleted the guard of 10.1.0.0/24, and a branch's
call left by its default route: 559 and 709 cleartext packets in 8 and 10 s (real packets, a5dadaf). `service delete` did the same.

## Options

Compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| A hazard alone | An allowed removal, and an automatic revert, still leak |
| Each gateway keeps what it once guarded | A gateway that skipped the versions with the prefix, or was installed later, never knew it. A release would take 3,000 commands |
| A list in the configuration alone | It needs a feature level, so an upgraded mesh leaks until someone raises it |
| **Both, with the releases in the configuration too** | Chosen |

## Decisions within it

- **Releases are kept for ever.** A gateway that skips from level 3 past a removal and its release sees only that a prefix has gone.
  Without the record it cannot tell that from a removal at level 3. A release is at most 18 bytes.
- **A default route covers nothing but default routes.** Otherwise a hub's `0.0.0.0/0` would absorb the removed prefix and send it to the Internet,
  and releasing a removed default route would release every typo with it.
- **A removed prefix keeps a route that uses no uplink.** The site whose prefix was mistyped is otherwise unreachable from its own LAN.
  For IPv6 the ordinary override is not enough, because a connected route has metric 256.
- **A revocation is a hazard too,** although it is deliberate. One rule for every command is easier to trust than a list of exceptions.

A property test compares a gateway that skips random versions with a model of one flag for each address.
