# One verdict on a site's health

This entry was written afterwards, from the change and the code before it. The history records no measurement and no other design.

**Problem.** The live page, the fleet page, `status` and `fleet` each had their own rules, and disagreed. The live page computed its
header in the browser (`health.js`), and the fleet query had other rules in `Summary.AddReport`.

**Decision.** One function on the site's own report, now `Report.EvaluateHealth`, gives the verdict. The status API carries it, and the pages only display it.

| Rule | The live page before | All four now |
|---|---|---|
| A drained uplink | Ignored | Degraded |
| An impaired uplink | Median loss of 1% or more | Any symptom of the fleet query: loss, delay or jitter |
| Unreachable peers | Over a tenth | Over a tenth, and at least three: one dead hub is no fault of each of its branches |

`TestPagesAgreeWithCommands` follows faults on a running gateway. Two older assertions changed with the design. The fleet page now refreshes itself,
where a test had demanded that it never does. And `status` may show a drained uplink as `degraded (loss)`, where it knew only `up`.
