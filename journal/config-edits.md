# Edits, and applying a file without undoing another edit

## Problem

Edits of different fields must both survive, every replica must decide validity identically, and
`policy apply` must not silently undo an edit that was made after the file was exported.

## Representation

An operation is a list of `path=value` texts. One reflection package (`internal/fields`) flattens and
assigns them for policies, sites, services, operators and carriers. The command line, the log, diffs,
preconditions and the merge all use that form. Typed patch structs would have needed each of those once per kind.

The signature covers the exact JSON bytes, so no client needs a canonical encoder. The gateway plans the
edit, so API clients get the same merge as the CLI. A gateway could then return a payload that adds its own
operator key, so the client checks the payload before it signs.

## Options for `apply`

Only the last was built. The others were rejected by reasoning, not by measurement.

| Option | Why not |
|---|---|
| Refuse if the version changed since the export | Never succeeds at one edit a second, and teaches operators to use `--force` |
| Submit the difference from the current version | Is the silent undo |
| Embed the base policies in the exported file | Doubles the file, and a search and replace changes the base too |
| Rebuild the base by replaying from version 1 | Cost grows with the mesh's age; impossible once a restore has lost the history |
| **Three-way merge; rebuild the base from undo records** | Cost follows the edits since the export. Rollback and `old -> new` in the history use the same records |

- Preconditions cover only the overwritten fields, so an unrelated edit between planning and commit refuses nothing.
- A plain three-way merge makes the second `apply` of one file conflict with the first, and ignores a value that is
  changed back. So an edit records its source file, and the operator's own edits from that file are replayed onto the base.
- Deleting needs `--prune`. Otherwise `policy get payment > f; policy apply -f f` would delete 199 policies.

A property test (5,000 cases of a random base, another operator's edit and ten applied files) found no undone field.

## What went wrong

CSV import first used edits of about 770 sites, sized only by the 1 MiB limit. With 20 real processes, 3 Mbit/s
trunks and a host load of 300, both large imports stopped at an unknown outcome. Edits now hold about 190 sites and
are retried automatically. With 8 real processes and 100 Mbit/s trunks, 3,000 sites take 5.6 s and 27,000 take 53 s.
The two setups differ, so the gain of the smaller edits alone is not measured.

## Known cost

History pages carry whole edits, inventory edits included. A rollback takes 0.27 s across 4 edits, 0.65 s across
an import of 3,000 sites and 4.0 s across 30,000 (8 real processes, single runs, shared virtual EPYC cores).
