# Applications

## Problem

A cloud service has no stable addresses, so a policy could not name it. In a model-made trial of release 0.3, fields for domains and applications were refused.

## Decisions

The alternatives were compared by reasoning. Only the chosen ones were built (`b607a033`).

**Where the name comes from.**

| Option | Verdict |
|---|---|
| The server name of TLS or QUIC | It arrives after TCP's path was chosen, and needs reassembly |
| The gateway resolves each domain itself | No wildcards, and a content delivery network gives the client other addresses |
| The forwarder reads the DNS answers that it writes to a device | It misses those that break out, come from another LAN or come from the host, and costs the packet path a test |
| **A netfilter queue holds each answer on its way to a LAN** | One place for all four. The verdict follows the table's update, so the first packet needs no race to be won |

**Applications are in the inventory.** That gave them field edits, `inventory apply`, undo, rollback and the automatic revert through the existing entry tables. The policy file would have needed a second three-way merge.
The price is that an edit of one encodes the inventory again. **Resolvers belong to the application**, as targets belong to a breakout policy: a domain without one is an error at once, and an internal zone can be trusted from the internal resolver alone.

**The table stores names, not applications.** An edit then needs no conversion, and a lookup costs one map access for each label. Names that match the same applications replace each other, so random names below a wildcard displace nothing.

**A second bit-vector classifier** finds a flow's applications, and a policy's rule tests that set. Expanding each policy into one rule for each application would multiply the rules.
That expansion exists only where no learned address counts: for the kernel's rules of shared services, and for the review of denials. A property test checks that both agree, and that no learned set changes what is denied.

**International names are converted before the edit.** The IDNA tables change with Unicode, and replicas of different releases must agree, so a committed edit holds only ASCII.

**The names outlast a restart**, in a file of the runtime directory, because clients do not ask again.

## What a review found

An independent, model-made review found two ways for a client to teach a false address through an honest resolver. Neither could lift a denial, but both could make a destination break out.

| Fault | Fix |
|---|---|
| Every TCP segment was parsed as a message, so a long TXT record could hold a forged one | Follow the length prefixes from the SYN |
| An address beside an alias counted for the alias's target | Only the last name of a chain has addresses |

## Measurements

With 200 applications and policies, 10,000 domains and 65,536 addresses, classifying a new flow takes 0.26 µs, or 1.6 µs if its address is learned (`BenchmarkNewFlow`, one run on a busy machine).
That was 3.0 µs while a map held each rule's applications. No later packet is classified.

## Not built

The gateways of one site share no names, and no command lists them. An answer is not matched with its query.
