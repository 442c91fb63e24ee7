# Policies that deny, and policies for some sites

**Problem.** Guests must not reach payment systems while gateways run different versions, and a policy change should be tried at a few sites first. The options were weighed by analysis.

| Question | Chosen | Rejected |
|---|---|---|
| Whose site does a scope name? | The one that opens the flow, at both ends | Either end: a canary at a hub would take every branch's flows |
| Who denies? | Each end, by its own version, from the first packet | The owner alone, as for paths: one lagging branch would admit its guests |
| Does DSCP count? | Not in a denial, nor as an exception to one | Plain first match: with the usual `voice` policy first, a guest passes by setting EF. Bindings carry no DSCP either |
| A denial behind a wider policy | A hazard, unless that policy lies within the denial | Denials before all else: no exception could be written |
| How is a scope matched? | One more bit set, looked up by name only once a scoped rule matches | A classifier for each site: the receiving end needs those of all sites |

A test found that ending a flow does not cut it off. The server's next packet opened the tuple in the permitted direction, at a peer that lagged, and the guest's
packets passed as replies. The forwarder now keeps the entry of such a flow, with its direction, while packets arrive.

Medians of 20 alternating runs on an overloaded machine, one virtual AMD EPYC core: 200 policies that match protocol and port classify in 67 ns before and 68 ns after;
with all six fields, 182 and 197 ns, with ranges that overlap almost wholly. A first version, which passed the names by value through one more call, took 84 ns against 65.
