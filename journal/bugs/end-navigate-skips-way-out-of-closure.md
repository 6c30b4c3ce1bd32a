# `Navigate` skipped the way out of a closed road

Status: fixed. Found by a tester (a model). 0.9.0 has it.

**Seen.** A driver with a trail is on a closed road. The route turns round, and later follows a street 45 m aside. Of its 1,110 m, `Navigate` said that 545 m were left. A heading alone did the same.
A caller who then left out the segments that were "passed" got `off_route`.

**Cause.** Such a driver faces away from the route's start, so any later part nearby fitted better. The start was tried only if none did.

**Fix.** If a closure has moved the driver's start onto the route's first segment, `prefer_way_out` weighs the later part against the road that the driver is on. A trail gives that road 10 m of credit. A driver whose trail is on the route stays there.

**Measured.** 20,000 simulated drives on Porto with 5% of its ways closed, and up to 10 m of GPS error. Drivers asked for new routes on the way, and some followed them.

| Of 793,000 calls | Mended | Newly wrong |
|---|---|---|
| Over 80 m off, at a new route's start | 556 | 0 |
| Over 80 m off, under way | 60 | 9 |
| `off_route` | 489 | 0 |
| `closed` | 0 | 7 |

None of 439,000 calls changed for drivers who kept a route from before the closures.

**Tried first.** Always believing a trail timed 73 calls too long, as a trail shows only some fixes later that a car has turned round.

**What is left.** At 63 of 272,000 starts `Navigate` is still over 80 m shorter than `Route`. In those that were read, the driver had just passed the destination, or the fix or the trail fitted a later part.

**Test.** `PlacingAfterATrail.NavigateCountsTheWayOutOfAClosureBesideALaterStreet`.

**Cost.** The 16 calls above. Under barriers, a driver whose trail is not on the route is placed once more, which was not timed.

**Since 0.11.0.** [One filter with a memory](../navigate.md) has replaced the rules above, and that page has the rates. `Drives.*` and `Progress.*` test it.
