# A feed that fell behind cleared a blocked tunnel

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** A trip fell from 478 s to free flow, unmarked, once the feed ran 100 s late. No car had come out.

**Cause.** Only the hold on a starved place's jams kept the blockage. [That ends](hold-late-feed-keeps-cleared-jam.md) when the feed has passed the jam's newest fix, and a blockage's cars are silent.

**Fix.** [Tunnels are judged under late feeds too](tick-late-feed-shows-no-tunnel-jam.md).

**Test.** `Tunnels.ALateFeedShowsABlockageUntilCarsGetThrough`.

**Cost.** None seen.
