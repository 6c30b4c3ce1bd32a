# An interrupted `map switch` leaves some closures refused

Status: open. Found by a tester (a model) by reading, and then seen on the real programs.

**Seen.** An ingest node was killed while it checked a switch against the closures. No switch began. But closing, by
its way, a road that the staged map lacks was refused from then on. No answer is wrong, and `--box` still closes it.

**Cause.** The node stores a proposal, checks, and then stores the order or a withdrawal. Closures give way to the
proposal. If neither follows, it stays until a later switch or roll-back is stored. A refused one does not end it.

**Not fixed.** The node may only be paused, and store its order later, which would reopen the road. So a proposal
cannot just expire. Its version would have to be refused and then made void, as an override's is. That changes the
protocol of map orders, and was not tried. The error now says what happened.

**Test.** `MapSwitch.AnOrderWhoseNodeDiesWhileCheckingItHoldsUpNoClosure`, expected to fail.
