# A new owner dropped a tunnel's queue, and jammed a free road at a kerb

Status: fixed where [checkpoints have the whole state](../checkpoints.md). What follows holds where they have only a summary.
[A summary now has each driver's track too](../summary-takeovers.md), and what is left is scored there.
Found by a tester (a model) while restarting the traffic node under queues in tunnels and gaps in the feed.

**How it showed.** A lasting queue of 185 s in a tunnel was answered as 0 s from two to three minutes after a restart. With
six cars at a kerb and a passer every 45 s, a restart during a gap in the feed gave a free road 343 to 703 s of delay for
about half a minute.

**Cause.** A seal had nothing of the drivers who were not held up, nor of when the feed was silent. So a new owner made no
`Gap` of a car that came out of a tunnel, and none that would leave a silence out of a kerb's wait.

**Fix.** The seal lists when each driver was last heard and whether it has driven (`KnownDriver`), and when each square was
heard. It has [no more places](traffic-seals-keep-positions.md) than before. A gap begins at the driver's own spell, or else
where those began who came out at the same place, or at the mouth of a mapped tunnel.

`Handover.ANewOwnerChangesNoVerdict` and the test after it run random streets of nine kinds through real trackers and stored seals, with
and without changes of owner. It found these too:

| Fault | Fix |
|---|---|
| A blocked tunnel was free for a new owner | The seal has its overdue cars, without names |
| A kerb lane became a jam | The seal has the run of overtakers, and the passer before the latest |
| A replay of two fixes missed the passer on the segment | Up to 20,000 fixes in a shard are replayed whole |
| A fast car with no heading was not followed at once, and stayed in its queue | A long step ends an inherited spell |
| Repeats in a replay gave a car an old place | Such a track is dropped |
| A car that had long stood and drove off unheard spread its wait over the road ahead | The wait stays where it stood |
| The same input could give two answers | Traces were sorted by their addresses |

On real processes, the kerb with 65 s of lost feed still failed, since the new owner cannot follow a passer across that gap.
A standing car's wait now leaves out such a gap of 40 to 75 s too.

**Tests.** Those two, `BrokenFeed.AQueueInATunnelOutlastsANewOwner`, `CarsAtAKerbAreNoJamForANewOwnerWhenTheFeedIsBack` and
`NorAreTheyForANewOwnerWhoMissesAPasserInAShortGap`.

**A young blockage** showed late, since a seal had a tunnel's cars only once their tracks were dropped, after 2 to 4 minutes. It now has
those that have been silent for 75 s, still without names. An owner's own verdicts [use them in a very plain case](../late-jams.md#blocked-tunnels), which the table below is from before. The tests are
`Tunnels.AndAsSoonIfItsOwnerChangesBeforeItsCarsAreMissed` and `Privacy.ASealAwaitsOnlyCarsThatHaveLongBeenSilentInATunnel`.

These are 200 random streets of each kind, with seeds on which nothing was tuned. The owner changed within four minutes of the event.

| World | Steady owner | Before | After |
|---|---|---|---|
| Mean time until a blockage shows | 393 s | 502 s | 434 s |
| Wrong answers at a garage, once probes stop driving through | 8.3% | 11.1% | 8.7% |
| The same, with rare probes that drive through | 0.8% | 0.6% | 0.7% |
| Seven other kinds with no lasting blockage | 0 to 3.8% | 0 to 2.8% | the same |

On 1,500 more streets the third row was 0.7% before and after. With fixes 60 to 150 s late, a garage beside many passers went from 0.0 to 0.1%.

**Left.** In 39 of 1,800 random streets a delay still differs by more than twice for some time. Most are kerb lanes, as when a
passer is missed in an outage of over 20 s, and phones with no heading or speed. Three of the second test's 270 are expected to fail: standstills
that are lost for a time, and false jams of up to 223 s. The tests leave out three cases,
all of cars that are unheard at the change: a queue in an unmapped tunnel from which no car has yet come out, a tunnel whose
blockage is under four minutes old, and tunnels whose feed is lost as well. These show a passage later, or up to four minutes.
`BrokenFeed.AQueueThatFormsWhereCarsAreUnheardShowsAsSoonForANewOwner` and `Tunnels.OrBeforeEnoughOfThemHaveBeenSilentForLong` are
expected to fail. To mend them a seal would need the last places of drivers who may be driving freely.

**Failed attempt.** Replaying after outages of up to 40 s mended the kerb lanes for those, but `TrackerTest` requires that
recovery from 25 s waits for no replay, and probes are kept for only 45 s.

For an unmapped tunnel, a new owner began a gap where three other cars had just fallen silent on that road. On 200 random streets, missed
answers fell from 53.8% to 45.8%, against 38.7% for a steady owner. But false jams rose from 24.8% to 26.3% on a road with a garage, rare passers and
drivers who switch off for a break. It was undone.

Nor did it help to let a new owner miss one passer of a kerb lane's run. Of 400 random kerb lanes, 35 changed their verdict without that, 32 with a gap of 130 s
allowed, and 35 with 160 s. In about a third of the last it is the steady owner that is wrong, after a gap in the feed.

**Cost.** About 6 bytes in each seal for each driver heard in the last 10 minutes, which is a quarter of what its probes take
at a fix every 4 s. In `kestrel_bench traffic` on Porto, matching costs the same and an estimate about a quarter more.
With `kestrel score --lose-nodes` on two seeds of Porto, as many jams showed as before. False jams where cars stand went from 0.28
and 1.06% to 0.22 and 1.28%, and on other roads from 0.62 and 0.82% to 0.91 and 0.84%. Those figures include the same
release's changes to ramps and lanes. The evidence is still `KEV4`, with fields that 0.6.0 ignores. A standstill that forms in a short gap
with a change of owner shows later by that gap.
