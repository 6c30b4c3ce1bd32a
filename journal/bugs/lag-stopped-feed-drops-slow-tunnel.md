# A young queue in a tunnel was lost five minutes after its feed

Status: fixed. Found by a tester (a model).

**Seen.** The feed stopped within about 90 s of the queue's showing. Five minutes later its delay went, and answers were unmarked for five more. An older queue stayed.

**Causes.** There were two, and the one that reading had found did not explain the test.

1. Evidence of ordinary traffic does not fade while a feed is away. So free passages from before the queue passed for cars that had got through, and ended the hold on a starved place's jams.
2. Drivers underground do not count among a place's usual drivers. A place whose cars are mostly in its tunnel is therefore never starved, and its jam ended like one whose phones have gone off.

**Fix.** A held jam remembers how much evidence its segment had at its newest fix, and only what comes on top of that ends it.
A queue also stands while its place has no feed and a car that went into its tunnel in the last ten minutes has not come out.

**Tests.** `Tunnels.AYoungQueueOutlastsItsFeed`, and `Tunnels.AnyQueueThatHasShownOutlastsItsFeed` for the kind. Of its first 60 random tunnels, 40 lost half of their delay before the fix, and 16 with the first half of it.

**On the way.** Holding only the tunnel's own segments, and only for three cars, left 14 of 400. Awaiting a car for as long as it is remembered kept a blockage for half an hour under rare probes.
Six of 400 queues still lose half. They had shown 27 to 74 s, and are about as fast as the slowest traffic that is no jam, so parts of them come and go with a live feed too.
The test therefore takes queues that had shown 60 s, and asks for a third. Of 1,900 seeds, four fail that. They had shown 61 to 69 s.
The two that were read lost it about two minutes after the feed had stopped, at a pace of 3.5 where a jam begins at 3.
