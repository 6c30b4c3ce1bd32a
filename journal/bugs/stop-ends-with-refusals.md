# Plain calls are refused as a stopped store goes on

Status: fixed from feature level 3 on by [votes that outlast a restart](../lasting-votes.md), which replace the lending below. Found by a tester (a model).

**Seen.** A store had been stopped for 66 s when the third node returned. The query node had no lease for 2.9 s.

**Cause.** By then the query voters' seats have expired, and leases rest on [the grants that members lend](core-stopped-store-refuses-calls.md). Those end with the stop. No switch begins for 3 s, as it would not wait for them, and the switch takes 1.5 s.

**Fix.** Members lend for up to 15 s after the stop, until a newer snapshot is in service. Two rules keep answers from going back:

- While grants are lent, a switch begins only if its ingest voters have the old URLs, and each has just answered. Every lender is then a voter, so the switch waits for one of any majority of them.
- After the stop, a member lends only while every other has answered in the last 1.25 s. Each of those holds other switches back for 3 s, which outlasts the grant.

It stays open if a member is down or has changed, as when a loss is accepted, and below feature level 2. A silent member may have a successor that lends.

**Tests.** `SeatStory.LeasesLastWhileAStoreThatWasLongStoppedGoesOn`, and `EndOfAStop.TurnsNoAnswerBackAmidFaults`, which passed 358 seeds and fails 4 of its 16 without the first rule.
On real processes, calls were refused for 3 s before the fix, and none in three runs after it. `SeatStory.LeasesLastWhileItGoesOnWithAMemberDown` was the expected failure, and now passes.

**Cost.** The first switch waits for a snapshot that names the members' present lives. If none comes, it waits 18 s, not 3, with the same refusals at the end.
