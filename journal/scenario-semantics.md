# Where the scenario format allows two readings

| Question | Choice | Why |
|---|---|---|
| Does `--scale` apply to a `degrade` event's `capacity`? | Yes, except on a branch's uplink | It replaces a scaled capacity. Unscaled, a cut from 8 to 2.3 Gbit/s would be an increase at scale 0.1. |
| A file names `south-300`, and the scale leaves 45 branches | The named branch replaces the last one | One file must run at every scale, and a wrong name must still be an error. |
| Does an uplink selector's `count` count sites or uplinks? | Uplinks | `{carrier: lte, count: 10}` would otherwise select fewer than 10. |
| Does a class with `start` begin in steady state? | No, it begins empty | The format gives a steady state only to the start of the run. |
| May an `edit` create a policy? | No | It cannot be told from a misspelled name. |
| Which path carries a flow's return load? | The owner's | With the peer's binding, a lost close or a dead owner would leave load on a link until the binding expired. The cost is that return load moves one one-way delay early. |
| What happens to the flows of a killed gateway? | The client keeps those that a peer hands back within 5 s of the restart | Abandoning all would leave the dwell across a restart untested. |
