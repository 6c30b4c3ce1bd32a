# Feature levels, and what a node does not understand

## The problem

0.8.0 answered a protobuf request with an unknown field as if it had none, over HTTP and gRPC, while JSON refused it. Once requests
can name a bicycle or a departure time, that is a wrong answer. OSRM's path had the same fault in another form: a list of 43 words
said what is not a car, so `two_wheeler` and `velo` got a car's route over a motorway.

Between nodes, each release had only added fields, and each addition had its own reasoning about what an older node would make of
its absence. The coming changes to closures, seats and seals cannot all be additions.

## Options for the cluster

| Option | For | Against |
|---|---|---|
| A set of named features | Each can start alone | They ship together, and every subset would need testing |
| An operator's command that ends the upgrade | A roll-back stays possible for as long as wanted | One more step, and a cluster where it is forgotten never gets the fixes |
| **One number, raised by the leader** | One comparison, and two states to test | An old node that is silent for 10 minutes is shut out until it is upgraded |

The number needs a durable home that a majority agrees on, which is the manifest. My first plan was a new field there. But 0.8.0
would ignore it, and could lead again and publish by its old rules. It does refuse a manifest of a later *version*, so the level is
the version less 4. An old node then cannot answer from such a snapshot or publish the next, whatever else fails. Refusing its heartbeats, and
not following it as a leader, only keep it from disturbing the rest and give the operator a clear line.

A manifest that is accepted but not known to be committed counts too, since it may turn out committed.

The 10 s cover a restart, a stall and a new leader's first view. A new cluster's first snapshot does not wait, so its features work from the start.

An old ingest node that is refused still stores and acknowledges batches, as the store's calls have not changed. A change to them has to refuse it there.

## Requests

Public calls are checked after decoding, by a walk over the nested messages. Calls between nodes are not, as a
heartbeat has to reach an older leader. The other way was to scan the bytes before decoding, as the limit on items does for large bodies. That
looks up every field by its number, so it costs for each field what the walk costs for each message. It was not built.

A node of 0.8.0 cannot be mended, so a reply names its metric, and the libraries compare that with what they asked for.

## What a level has to cover

A level covers all that a reader works out from a snapshot: placing, and the speeds and barriers of a metric with `avoid` or a slot. A change of rounding counts.
`SameWeights` in `release_0_9_test.py` compares exports and matrices with those of the released program, and `released_fields_test.py` guards field numbers.

What an owner stores needs no level if old nodes can read it. Nor do fixes to how an answer is drawn or judged from the same weights, such as `Navigate`'s advice,
`Match`, or an isochrone's streets behind a gate in the next region. A peer of 0.9.0 ignores `DrawRequest.crossings`, and so leaves those streets out as it always did.

## One bad driver

A heading of NaN or -90 on one of 50 drivers failed the call. Phones that stand send the first, and computed bearings the second. A heading
is only evidence, so one that makes no sense now counts as none. Coordinates or a radius out of range leave the point unplaced, with the reason. If
every source or every target is so, nothing can be answered, and the call is refused as before: that is how swapped coordinates get noticed.
