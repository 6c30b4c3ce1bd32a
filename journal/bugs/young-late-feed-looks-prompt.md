# A few wrong clocks make a new, late feed look prompt

Status: fixed in 0.11.1, as the last three paragraphs say. It was new since 0.10.0. Found by a tester (a model).

**Seen.** A new cluster on Porto's map had one feed, of 20,000 simulated drivers, whose fixes were all stamped 100 s too early. The simulator gives 1% of its phones clocks that are wrong by up to two minutes.
`--quirk-share 0` does not turn that off, and changed nothing. So the rows with other clocks used a changed simulator. Each row is one run on real processes, asked at one point every 2 s.

| Run | Unmarked ages | For how long after the first |
|---|---|---|
| The simulator as it is | 4 to 22 s | 124 s, and then 102 to 107 s |
| Only the fast clocks are wrong | 5 to 24 s | 26 s, and then 103 to 108 s |
| No clock is wrong | 103 to 108 s | Throughout |
| `--usual-drivers 2000` | 103 to 107 s | Throughout |
| 0.10.0 | 102 to 107 s | Throughout |
| The feed is 640 s late | 535 to 561 s | 64 s, and then rightly marked |
| The same under 0.10.0 | None | Marked throughout |

**It is too low.** [The manual](../../docs/snapshots.md#ages) asks for a quarter of the usual drivers, and these ages rest on under 1% of those that the cluster has heard.
One could say that a place has no usual number yet. But the feed that is 640 s late gets unmarked answers whose traffic is over ten minutes old, which *Honest* forbids.
[Fast clocks](../quorum-of-drivers.md#fast-clocks) do not excuse it, as they are far fewer than a quarter.

**Cause.** The place's usual drivers are far too few at first, so the phones with fast clocks are a quorum. By its fixes' own times, the feed looks like a few cars that a crowd joins and has just left.

1. `DriversByTick::at_opening` takes a feed's opening crowd once that has lasted three ticks. Until then the quorum is three. That is the first half minute.
2. It looks for that crowd at the first tick with three drivers. Phones with slow clocks put that tick up to two minutes before the feed's, so they are taken for the crowd.
3. Their minutes then outvote the feed's in the median, until the feed has as many whole ones.

0.10.0 took new drivers whose fixes were over a minute old for a late feed, if a place began with them. [That rule was deleted](../feeds.md#the-invariant), and now only fixes that are over 11 minutes late count at once.

**Bound.** It needs a place with no learned drivers, a late feed, and at least three phones nearby that are less late or seem so. Prompt phones do as well as fast ones: eight whose fixes took 20 s gave 21 s for a feed that was 640 s late.
It lasted up to 125 s in the simulated towns, with slow clocks of 100 s. By reading, clocks that are slower make it last longer, by about as much. `--usual-drivers` prevents it.

**Tried.** [A patch](../../experiments/late_opening.patch) counts each tick's drivers at once, for as long as three quarters of them have been late at every tick since the first.
In the simulated towns it gives the right age from the first whole tick on, and it can only raise a quorum. It was not run on real processes.
It was left out, as ordinary delays of a feed's first batches then change ages: `Ages.AreTheSameForAnyBatchesOwnersBordersAndMaps` failed on 7 of 48 seeds, and on none of 42 without it.
The one failure that was read differed by 1 s. By reading, a short burst in a young feed that is always over 30 s late would also mark its place until the 23rd minute.
Ending the rule once the ticks span ten minutes failed on 7 of 56 seeds, and did not mend a feed that is 640 s late beside prompt phones.

**What could be done.** No rule that goes by the fixes' own times alone can tell this from a small feed with a burst. What differs is that the crowd's fixes keep arriving.
A place could note that, and take such a crowd for usual only meanwhile. That needs new state in checkpoints, or must be learned again after each takeover.

**Fix.** That was done, [with the time of arrival in each late count's name](../late-crowds.md). A crowd that began its place, and has brought three quarters of all fixes since, is usual at once while it keeps coming.
Before its first tick, its sightings hold the place's time back.

**Tests.** `YoungLateFeed.IsNotHiddenByAFewWrongClocks`, which now begins at the first seal, and `LateCrowds.ThatBeginAPlaceAreThatLateFromTheFirstSealWhateverAFewClocksSay`.

**Cost.** A late feed that begins over about a minute after three other phones did is a sender that joins, and the place goes by those phones for up to ten minutes.
