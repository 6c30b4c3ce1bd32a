# One snapshot, one set of closures

**Problem.** Calls for now go by the regions' seals, and departures went by the manifest's table of overrides. While an owner was late, one snapshot id
gave a closure to departures and not to calls for now ([the bug](bugs/audit-departure-has-closure-first.md)). That failed the check of the promises on crowded cores.
The missing closure was marked only after 30 s, and only if the served snapshot itself listed it.

**Invariant.** A region's slots go by the overrides that its seal has, and by those that were set ahead of their start. An answer that lacks a closure
which its node has heard of is marked 10 s after that was set.

| Option | Why not |
|---|---|
| Mark every answer for now as soon as the table is ahead of the seal | Metrics would still differ under one id. Each closure in a large region would degrade matching calls for some seconds, and refuse those with `refuseDegraded` |
| Commit no manifest until the seals have the change | One late owner would stop every region |
| Query nodes add the closure to the live costs | Each would have to plan the barriers and the border, which is the job that is late |
| **Slots take a change with the seal** | Chosen |

The last had been rejected because a replaced closure would open its road in between, as no manifest kept the blob of an override that has ended. Now a lingering override keeps
its blob and names the regions that still have it. The publisher works this out once, and writes it into the table, so readers need neither a search of the seals nor a feature level.

A closure that was set for later and is then brought forward is in no seal, and neither is its replacement. Holding that back would open the road for the later departures. So an override inherits `foreseen` from the one
that it replaces, until every seal has it.

**The mark.** One grace of 10 s for every change would be simpler. But a late speed or a late opening gives no route over a closed road, and a mark on each slow round would
teach callers to ignore it. Those keep 30 s. A closure that comes to its start now calls an early round, as a new one does, since a period of 15 s would otherwise mark it each time.
A snapshot that stays in service is marked when the node hears of a later one with a closure that it lacks.

**What cannot be marked.** A query node that hears of no new snapshot sees the same whether or not a closure was confirmed meanwhile. It could only mark every answer whose snapshot is 10 s
old, where the brief sets 10 minutes. Its answers' `ageMs` lets a caller be stricter.

## A calendar that was ahead

A start was a flag that nothing cleared, and an end dropped the override's blobs. So clocks that were two hours ahead for 12 s closed a road an hour early and for good, and lost every closure
that ended within the step. Now each manifest judges by its own calendar. A start is taken back only while a majority of clocks is before it, so a change of leader cannot make it flicker.
An override that the calendar ends before it has lasted its time, by [the cluster's time](one-time.md), is kept aside until then, and comes back if the calendar does. Keeping it in the table with a third
state was the first plan, but the list, the count of places, the backup and the slots would each have had to skip it. Keeping every ended override for a fixed hour would miss a wrong time zone that is noticed the next day.

After every ingest node has restarted, the cluster's time advances by the calendar's difference. A calendar that was ahead then looked just like a longer outage, and still ended overrides. [That is fixed](override-lifetimes.md).

**Tests.** `CalendarSteps.*` step all clocks back and forth at random. `SameClosures.*` set, replace, put off and remove closures at random while owners are up to 25 s late, and compare each snapshot's slots with its live speeds.
