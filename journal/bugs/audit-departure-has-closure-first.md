# A departure has a new closure before a call for now does

Status: fixed, by [one set of closures for each snapshot](../same-closures.md). What follows is from before that. Found by the [audit](../audit.md), which a model ran.

**Seen.** Under one snapshot, a departure had a new closure and calls for now did not. Their region was 20 to 37 s old.

**Cause.** A slot's readers take closures from the manifest's table. Live costs come from the seal, and [its owner is late](override-late-while-owner-is-starved.md). So the departure has the right answer.

**Designs that were rejected,** none of them built.

| Design | Why not |
|---|---|
| Slots leave out what the seal lacks | Departures too would cross a road whose closure is acknowledged. A closure that is replaced would open its road in between |
| Slots take just the seal's overrides | The same crossing. And a manifest keeps no blob of an override that has ended |
| Query nodes add the closure to the live costs | Each would have to plan the barriers and work out the region's border, which is the owner's job that is late |

**The mark.** Only scheduled starts and ends made a seal overdue. So a confirmed closure, replacement or removal could be missing, unmarked, until the region was ten minutes old. Now each of them does, 30 s after it was made.
That costs degraded answers while an owner is so late.

**Tests.** `OverrideEnd.AnswersAreMarkedWhileALateOwnerLacksAChange`. `LateOwner.LeavesCallsForNowWithTheClosuresOfADepartureNow` has an expected failure.
