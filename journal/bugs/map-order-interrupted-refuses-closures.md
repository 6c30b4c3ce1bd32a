# An interrupted `map switch` leaves some closures refused

Status: fixed. Found by a tester (a model) by reading, and then seen on the real programs.

**Seen.** An ingest node was killed while it checked a switch against the closures. No switch began. But closing, by
its way, a road that the staged map lacks was refused from then on. No answer is wrong, and `--box` still closes it.

**Cause.** The node stores a proposal, checks, and then stores the order or a withdrawal. Closures give way to the
proposal. If neither follows, it stayed until a later switch or roll-back was stored.

**Fix.** The node may only be paused, and store its order later, which would reopen the road. So a proposal cannot just expire, and lapses in three steps:

1. An ingest node that has seen it for two minutes stores a refusal. A node acknowledges its order only if it reads no refusal after storing it.
2. Once the leader has read all that was stored before the refusal, a manifest makes the proposal void, and its order is passed over.
3. The next manifest drops the proposal.

**Rejected.** Using the overrides' own refusals would forget their names while a voter is away, which a rescue after a fork needs. Refusing the order's version would
bar a repeat or a rescue of it, so a proposal has a ticket of its own.

**Tests.** `SlowMapOrder.*`, in the simulation.

**Cost.** Such closures are still refused for up to three minutes, and in an upgrade from 0.9.0 until it ends. A checked order takes one more read, and fails if its check takes over two minutes.
`MapOrder` has three new fields.
