# A tunnel's young blockage vanishes when its feed is lost

Status: open. Found by a tester (a model).

**Seen.** A town's feed stopped 195 or 240 s after its tunnel was blocked. About two minutes later, answers fell from 384 or 457 s to free flow's 130 s, unmarked. A blockage of 390 s lasted.

**Cause, read but not traced.** `Jams::add_blocked_tunnels` skips starved places. `HeldJams::stands` holds a jam only under `kDrivenEvidence`, which the cars from before the blockage still exceed.

**Attempts.** None yet. A fix must tell passages before the jam from those since, and must not hold a blockage that [the loss itself made](traffic-lost-feed-blocks-slow-tunnel.md).

**Expected failure.** `Tunnels.AYoungBlockageOutlastsItsFeed`.
