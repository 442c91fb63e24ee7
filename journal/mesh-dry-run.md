# Dry runs across the mesh, and large rollbacks

## Counting the flows that an edit would cut

A dry run knew only its own gateway's flows, and ignored addresses: a mistyped prefix read "0 would lose every path" on the gateway that owned the calls.
The options were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| A remote call to each site | A branch cannot afford 3,000 sessions and signatures |
| Sites return their flows, and the asking gateway judges them | Denials and prefixes need each flow's addresses: megabytes over a branch's line |
| **The fleet query's collectors carry the operations, and each site runs its local preview** | Chosen. The logic exists once, and an answer is three numbers |

Unlike a fleet query it is signed: by counting the flows that a chosen `deny` matches, any site could search for another's addresses.
The signature has its own prefix and no challenge, so a hub can repeat a question, but can neither change it nor commit it.

## Rolling back an import of 3,000 sites

The edit was 1.5 MB, because the removal of a site names every field as a precondition. Splitting it into batches, as an import is, would lose atomicity,
and hazards would be judged on states that nobody asked for. Instead an oversized rollback drops the preconditions and depends on the current version, which is stricter.
