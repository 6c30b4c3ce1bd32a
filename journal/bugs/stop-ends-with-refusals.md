# Plain calls are refused as a stopped store goes on

Status: open. Found by a tester (a model).

**Seen.** A store had been stopped for 66 s when the third node returned. The query node had no lease for 2.9 s.

**Cause.** By then the query voters' seats have expired, and leases rest on [the grants that members lend](core-stopped-store-refuses-calls.md). Those end with the stop. No switch begins for 3 s, as it would not wait for them, and the switch takes 1.5 s.

**Tried.** Nothing. Members could lend until a switch to a snapshot that names their present lives, which would wait for them. Two earlier changes to these grants let answers go back, so that needs a proof and a seeded test first.

**Test.** `SeatStory.LeasesLastWhileAStoreThatWasLongStoppedGoesOn`, an expected failure.
