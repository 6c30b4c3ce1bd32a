# A tunnel's young blockage vanishes when its feed is lost

Status: fixed. Found by a tester (a model).

**Seen.** A town's feed stopped 195 or 240 s after its tunnel was blocked. About two minutes later, answers fell from 384 or 457 s to free flow's 130 s, unmarked. A blockage of 390 s lasted.

**Cause.** `Jams::add_blocked_tunnels` skips starved places, and `HeldJams` holds a jam there only until somebody drives its road. The passages from before the blockage passed for that.
Other deep jams forget those, but a blockage did not count as deep.

**Fix.** It does. Nobody has got through since it began, so all its passages are from before.

**Tests.** `Tunnels.AYoungBlockageOutlastsItsFeed` and `HoweverSoonAfterItHasShownThatFails`. `AFeedThatFailsBlocksNoneInWhichCarsAreSlow` has [the other side](traffic-lost-feed-blocks-slow-tunnel.md).

**Cost.** After a false blockage, the tunnel's ordinary speed is learned anew.
