# One time for all traffic

## The problem

Every stored date was a time of the calendar. So each holder of a date had to notice a step of the clocks and shift what it held, and each hand-over could lose a step:
from leader to owner, from owner to owner, from the cars to the motorbikes, and from one map to the next. 34 files handled steps, and a tester still found three more cases
in an evening: a vendor's file grew younger, batches were voided for three seconds, and a woken owner lent dates from the future. Each earlier fix had [caused](bugs/disk-merge-ages-quiet-town.md) or left another.

## The invariant

**No stored date is ever shifted.** Dates are `Stamp`s of the cluster's time, which is an ingest node's `CLOCK_BOOTTIME` plus an offset.

| Part | Job |
|---|---|
| `snapshot/timekeeper.h` | Ingest nodes took each other's greatest time in the calendar's poll, and [now take the median](no-minority-moves-the-time.md). If none has one, a node resumes it from the manifest, which begins a new *run* |
| `base/stamp.h` | A `Moment` is a stamp, the calendar and the run. Each batch and each vendor's file stores the moment of its receipt |
| `base/timeline.h` | The manifest's record of the run's start and of the calendar's steps. Readers add its doubt to an age |
| `traffic/match` | Tracks go by the device's own times. A fix's date is its receipt less its lateness |

The calendar still enters a date twice, and nothing can avoid that. It says how late a fix is, and for how long all nodes were down. So a step forward casts doubt:
a date may be too late by the most that the calendar's lead has risen since. What came in an earlier run dates nothing. Its jams are kept, and count as older by the median lead of the senders' clocks, if that is more than the doubt.

## Options

| Question | Option | Outcome |
|---|---|---|
| A step forward | The cluster's time leaps with it | Readers need nothing, but a leap ends jams that were just acknowledged, or owners need a second clock and a list of leaps again |
| | It counts for nothing | Fixes that were kept through a power cut [pass as fresh](bugs/vendor-kept-fixes-defeat-slow-boot-fix.md) |
| | One number of seconds for the last outage | It cannot age what was heard between the restart and the correction |
| | The greater of the ages by either clock | A later step back takes the correction away again |
| | The most that the lead has risen since the date | Chosen. A step back and its reversal leave older dates alone. It keeps 16 periods |
| Who begins a run | The leader, by a commit | Pushes would wait for the first snapshot after a power cut |
| | Any node that has asked a majority | Chosen. Two may do so at once, so all follow the manifest's run, or else the oldest. A batch names its run in 11 bits |
| A wait under a blip | Tell the estimator of the step | That was the old repair, and it does not survive a change of owner |
| | Keep dating a track by the old lead | Fails for a blip that outlasts however long that is kept |
| | A spell keeps its device's time | Chosen. It is one number in the summary, and needs no knowledge of steps |

## A phone whose clock is put back

Its fixes have times that it has already sent, like a batch that is sent again. `FixMarks` keeps, for one fix in every 20 s, its time, the silence before it and 8 bits of its place.

| Rule | Outcome on `Handover.BatchesThatAreSentAgainChangeNothing` |
|---|---|
| Supposed repeats at the pace of real time that begin a period without matching its mark | 4 seeds changed, as a new owner has no marks |
| That pass a known mark without meeting it | 3 seeds changed, as a partial repeat leaves the marked fix out |
| That have a time at which the phone is known to have sent nothing, or another place | None changed. Chosen |

Two guesses were wrong. Starting a new track was not enough: the phone then looked 280 s late, and its standstill added 4 s in place of over 200. Its first new fix was taken after its last old one, which gives a safe
lead below zero. And a hash of a place is not harmless in a checkpoint, as it bears out a guess: the privacy test saw it, so stored marks have only times.
Probes got no `sequence`, as a stored fix has no bit to spare, and the marks need nothing of the sender.

## What it costs, and what is left

- In `src`, 1,090 lines went and 1,436 came. The handling of steps is gone, but the timekeeper, the timeline and the phones' marks are new.
- A probe takes 1.8% more instructions than its budget in `bench/counts`, and 1.5% more cache misses. Other changes since that budget are in those figures too.
- A vendor's file that is restored from a backup is dated by the calendar alone. One from that calendar's future dates no place. Without that rule it stayed 0 s old, unmarked, until the calendar reached it.
  Such a file is now [of unknown age](sources.md#a-file-of-unknown-age).
- A batch takes 16 bytes more for each region once the calendar has stepped or drifted by 50 ms. An owner keeps 112 bytes more for each driver.
- After every ingest node has restarted, a vendor dates no place until its next file, unless the place's owner kept running and its clock bears out the new run.
  0.10.0 went on dating by the calendar, which is too young after a slow boot.
- A phone that is put back is unheard for 15 to 35 s. A summary has [some of its marks](summary-takeovers.md#a-phones-clock-that-is-put-back).
- If the cluster's clocks and the senders' are equally slow after a power cut, nothing shows it until they are corrected. A feed that is as late as the cluster's clocks are slow looks the same.

## A step back during an upgrade

Below feature level 3 all is stored by the calendar, as nodes of 0.10.0 know nothing else, and that release's handling of steps is gone. Four runs on real processes had shown no age that was too low,
because an owner that sees the step starts again with undated places. The simulation showed two ways round that: a vendor's file was 20 s too young after a step of 20 s, and probes were 30 s too young in a random run.

| Option | Outcome |
|---|---|
| Ignore steps back until level 3 | A blip of a day forward would then reject every probe, and nodes of 0.10.0 would not take part |
| Write the timeline below level 3 | A date from the stretch that the calendar passes twice cannot say which pass it is from, so a large step would degrade answers for as long, even after the upgrade |
| Store by the calendar, but count ages by a time that follows it only forward | Chosen |

The invariant is that the cluster's time is at least as far ahead as any calendar by which a stored date was made. Ingest nodes pass it to each other, as they do at level 3. So after a step back every age is too high by that step.
At level 3 that same time goes on as the stamp, so old dates keep their ages and new ones are exact. A seal gives its vendors' ages by its own dates, which the leader cannot correct. So such a region's age is called unknown,
and the leader marks the files as from another run. It does that after a restart of all ingest nodes too.

`OneTimeInAnUpgrade` runs the random events at level 2, then upgrades, and compares ages with the true time. Its two tests failed on 6 of 16 runs before, and passed 24 of 24 after.
Its nodes are of this release, and report level 2. A node that really is of 0.10.0 has [that release's bugs](#the-problem), and a leader of 0.10.0 tells owners of a step in a field that new owners ignore. So the runbook upgrades ingest nodes first.

## Tests

`OneTime` draws steps, pauses, power cuts, takeovers, switches and vendors' files in the simulated cluster, and compares the ages of three profiles with the true time.
`Calendar.NoWaitIsTooLongWhateverItDoesAndWhoeverOwnsTheRegion` and `PhonesClocks` do so for waits.

`OneTime` passed on 44 seeds. With the calendar put in the place of the stamp, it failed on one seed of three. Its test of a step in a switch still passed then, as an owner's clock never falls.
On the code from before this design, that test fails on 7 seeds of 8, because the street's age became unknown. Its first version ordered switches that were all refused, which only an assertion on the map showed.
`AgesOnSeeds` failed on 4 seeds of 80, and this design was blamed, but the same seeds failed just before it. A new owner held a jam that reached from outside into a vendor's place.
That jam dated both places, but gave way only to a vendor where its segment began, so it kept the vendor out for good. It now gives way in any place that it touches.
Once other changes had shifted its draws, `OneTime` showed that taxis and motorbikes took a vendor's date from the cars' seal of an earlier run, and were 104 s too young after a slow boot. Such a seal now lends no date.
The test of waits fails without the device's time, and found that a step forward within a wait moved the wait's start back.
