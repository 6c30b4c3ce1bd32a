# With no majority of clocks, the time is not known

## The problem

With one ingest node of three away and one clock wrong, two clocks tie. Up to 0.8.0 the probes' times chose between them, then the clocks of other
machines, then the last snapshot id, and at last each node took its own. Each rule mended a case that the one before had got wrong
([probes](bugs/wrong-clock-of-two-rejects-probes.md), [ids ahead](bugs/wrong-clock-moves-ids-ahead.md), [ids behind](bugs/wrong-clock-behind-after-fork.md)).
Three expected failures were left. In one, a clock 20 minutes ahead beside a feed 45 s late hid jams.

## Options

| Option | Outcome |
|---|---|
| Another rule | A fast clock with a late feed looks just like a right clock beside a slow one with a later feed, so some case always stays wrong |
| Publish nothing in a tie | Answers would be called fresh for 10 more minutes, no closure could be removed, and a cluster that starts in a tie would not answer |
| Publish with unknown ages, and store probes by the node's own clock | A wrong clock rejects good probes, which no sender repeats, and misdates the rest for good |
| Publish with unknown ages, and refuse probes | Chosen |

## The choice

The time is that on which a majority of all the clocks agrees to within a minute. Where they differ it is the later bound, so that no age is too low and every node
uses the same. Otherwise each use takes the bound that is safe for it:

| Use | With no majority |
|---|---|
| Ages | Unknown, until a region has been sealed by the agreed time again. That covers timed rules too |
| Pushes, new overrides | Refused with `unavailable` |
| The end of an override, snapshot ids | The earlier bound, which a majority has passed |
| Versions of orders | The later bound, so that a removal outranks what a fork has lost |

The mark travels with a snapshot's ages and is not stored. Nodes of 0.8.0 drop it, and keep the ages of the snapshot before, which only grow.

## Cost

With a node away and a wrong clock, a prompt feed used to keep answers fresh. Now they are degraded until the clock is corrected or the node is back.
In return no batch is decoded twice, no node calls other machines for their time, and no id or version waits 3 s for a verdict.

## A step forward

[One time](one-time.md) keeps the choice below, but records the steps in the manifest and not in each owner.

When the agreed time steps forward, a jam that was heard just before may be new, or older by the step: clocks that start slow hide an outage, and make fixes that were kept in it look prompt.
The cluster gets the same input from senders who share the clocks' error, so no rule can tell which.

| Option | Outcome |
|---|---|
| The step is no time | [An old jam passes as fresh](bugs/vendor-kept-fixes-defeat-slow-boot-fix.md) |
| It is time that has passed | [Jams that were just acknowledged are erased](fault-testing.md) |
| It ages only what is from before a restart | Kept fixes that hold the jam still pass as fresh |
| It counts in ages, but ends no jam | Chosen. It needs no record of restarts |

Places keep their times, and ordinary speeds fade as after an outage. `Places` lists the steps, and adds to a jam's age those since its newest fix. Where a vendor dates the place, a jam that is then too old goes.
The part of a step that only brings the calendar back to the last fix does not count. If no place has had an age since a restart, nothing is new, and [the time passes for jams too](bugs/feeds-all-clocks-slow-at-boot-revive-jam.md).

The cost is false marks. After a step of over about four minutes, a jam whose cars are not heard again degrades its place for up to the five minutes that it lasts.
