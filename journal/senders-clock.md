# The senders' clocks as a witness against the calendar

Each sender [now counts once in the whole cluster](no-minority-moves-the-time.md#senders). What follows about a node's own quartile, and about readings of few fixes, describes the design before that.

## The problem

The calendar says how late a fix is, and for how long all nodes were down. Two faults came from having no other source for either.

- [Slow clocks hid a late feed](bugs/promises-slow-clocks-hide-a-late-feed.md). We had loosened rule A8 to allow that, which a second reader called a departure from our own rules.
- A strict run of the promises broke H2 125 times, from 5 s after a power cut on. A vendor's file from before the cut was of unknown age, and [went with the region's first new batch](sources.md#a-file-of-unknown-age).
  So an acknowledged file that was two minutes old gave way to free flow. The guess in that run's notes was right, and `AYoungFileOutlastsAPowerCut` repeats it on 6 seeds of 6.

## The design

Nothing arrives before it is made. So each ingest node keeps the upper quartile of its senders' times against its `CLOCK_BOOTTIME` (`snapshot/senders_clock.h`), from one probe in 64 and from each vendor's file.
Nodes pass that on in the calendar's poll, and take the greatest, leaving out a node whose senders fell silent over a minute before another's. The manifest's timeline records it for each run.

| Use | Rule |
|---|---|
| How late a fix or a vendor's file is | A step back of the calendar is taken back as far as the senders deny it, by at most 15 minutes |
| A vendor's file from an earlier run | It stays in use, marked, until senders have been heard in this run. From then on it is as old as the calendar or the senders say, whichever is more |

## Options

Only the chosen ones were built.

| Question | Option | Outcome |
|---|---|---|
| Who measures the senders | Owners, whose seals tell the leader | A round late. In that round a late feed would look prompt, and its place would keep that date for as long as the feed is late |
| | Ingest nodes, against a clock that never steps | Chosen. It is known before the step happens |
| How far senders are believed | Without limit | One gateway with a fast clock would make every right phone look late. That is a new failure from a single fault |
| | Up to a time that the calendar itself has had | Chosen. A cluster whose clocks never stepped back is not affected at all |
| What follows them | The whole calendar | Overrides' hours and snapshot ids would then depend on phones |
| | Only the dating of batches | Chosen |
| The old file | Keep it where nothing else dates, marked | Paths through those squares would mark a city for nine minutes, where recovery may take 20 s |
| | Keep it, and let it date nothing | It could lie beneath a newer file's age |
| | Date it by the witness | Chosen. Jams from before a cut already went by such a witness, so it adds no new state |

## What stays

- A lone late feed, and clocks that have been slow from the start, still look prompt.
- Time that the clocks lose in a power cut is taken back only if [a prompt feed returns within ten minutes](#time-that-is-lost-in-a-power-cut).
- If the calendar once stepped back, and a quarter of one node's fixes come from fast clocks, right phones look late by the lesser of the two, until a minute after that has ended.
- Such clocks also make a vendor's file from before a power cut look older, for good. They look just like right phones beside a slow calendar, so this takes the safe side.
- While a step is taken back, an owner notices a car that has gone silent in a tunnel that much later, as it goes by the calendar for that.
- A file from a backup is never dated, as the old cluster's calendar and its vendors' clocks may all have been ahead.

## Two faults of the first design

- A node's last reading counted for ever. One rejected probe from a fast phone, at a node that was otherwise idle or was then lost, made all fixes look late by any step back that the calendar had ever made.
  `AFastPhoneThatHasGoneMakesNoFixLateThoughTheCalendarWasOnceCorrected` failed on 8 seeds of 8. Demanding some number of samples was weighed on paper: just after a start, a late feed at a busy node would then outvote a prompt one.
- A vendor's lateness was judged by the calendar alone, so a step back hid it even beside prompt probes. `NoStepBackHidesHowLateAFileIs` shows that.

## Tests

`NoStepBackHidesALateFeedBesideAPromptOne` draws lateness, steps, corrections, restarts and power cuts, and compares ages with the true time. Without the change it failed on 8 seeds of 8.
With it, `OneTime` and `SourcesOnSeeds` passed on 25 fresh seeds each. Rule A8 is as strict again as it first was. In a run on real processes with steps of -20 s and -240 s, a step forward and two power cuts,
A8 held in 2,555 cases and H2 in 1,266. That run had loose timing and lacked its oracles, so it judged no exactness.

## Time that is lost in a power cut

No clock counts the time without power if the calendar stands still in it, so [the limit on believing the senders was too low](bugs/clocks-downtime-hides-a-late-feed.md).
That time shows as a lead that neither the senders nor the calendar had before. In a run's first ten minutes, the timeline now takes such a gain for a step forward that is undone at once.
That raises the limit, and casts doubt on all earlier dates, which covers a late feed that was heard before the prompt one. It needs no new field.

| Option | Outcome |
|---|---|
| Believe the senders without limit after any full restart | A gateway that was always fast would make right phones look late |
| Keep the lead from before the cut in memory | A node that starts later would not have it |
| **Carry the stored lead into the new run, and believe only its gains** | Chosen. After those ten minutes the stored lead is the present one, and no longer the highest, or one fast phone would hide a later cut |

`NoTimeThatClocksLoseInAPowerCutHidesALateFeedBesideAPromptOne` failed on 8 seeds of 8, by up to 49 s. The price is on the safe side. If a quarter of one node's first senders come back with fast clocks, traffic from before looks older by as much, and so do right phones while that lasts.

A tester (a model) found that price too high where the quarter is one phone. After a plain restart of all nodes, one rejected probe at an idle ingest node made every sound fix look 15 minutes late for a minute, and raised the limit for good.
So a node's reading now says whether it rests on under 64 fixes. Beside one that rests on more, it then shows no lost time, though it still denies a step back. `AFastPhoneMakesNoFixLateAfterAllNodesHaveRestarted` failed on 8 seeds of 8, with ages of up to 906 s.
Few senders are still believed while no node has more, as a small fleet has no other witness. And a handful of prompt phones with a node to themselves no longer show lost time beside a large late feed, as they look just like fast ones.

## Seed 1035

On that seed of `SourcesOnSeeds`, a region's date was once 1,132 ms too new. It passes on later builds, so its own run was not seen again. But one of its stories stops the fleet and cuts the power at once, and a search of that story failed in the same way whenever the cut took 1.1 to 2 s with stopped clocks.
An owner that outlived the ingest nodes took a new run for its own if the two times were within 2 s, and kept its places dated. The run had lost that time, so they looked that much younger. An owner now starts again if the run is over 1 s behind.
`NoBriefPowerCutWithStoppedClocksMakesOldFixesYounger` failed on 5 seeds of 6 before that.
