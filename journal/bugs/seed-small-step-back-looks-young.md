# A small step back of all clocks made a stopped feed younger

Status: fixed. Found by a model, in the simulation, on [new seeds](../many-seeds.md).

**Seen.** `WaitingBatch.LooksNoYoungerForAStepBack` failed on 3 seeds of 4 with a step of 3 s. Regions were dated up to 3 s after the last fix that was sent.

**Cause.** There were three, and tests for the first showed the others.

- Owners follow a step back in different rounds. News from one that had not yet done so had times by the old calendar. A neighbour refuses news from the future, but by then the news had waited a round, which hid any smaller step.
- An owner that started between two rounds was given the new time, and was told of no step.
- The next map's owners were never told of a step.

**Fix.** An owner gives no news while its clock is ahead of the request's, and the leader drops news that was ordered before a step. A request between rounds adds the step since its round.
A region of the next map gets the least step that its sources show.

**Tests.** `SmallStepBack` has four scenes. Without their fixes they failed on 9, 6, 11 and 1 seeds of 12, as they depend on the order of an owner's jobs. CI takes four seeds of each, so it may miss the last.

**What stays.** By reading, a new region is told of no step if one of its sources has since been dated anew. The greatest step would instead age a busy region by one that a quiet neighbour saw long ago.
A leader or an owner of 0.9.0 keeps its part of the bug.

**Cost.** A request that is held up for over a second also yields no news, so places at its region's border can look a round older. No format changes.

**Since then.** All of this is replaced by [one time](../one-time.md), in which no owner is told of a step. `OneTime` covers steps during switches.
