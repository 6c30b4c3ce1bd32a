# A trail that turns onto a via way is not always bound

Status: open. Found by a tester (a model). 0.9.0 has it.

**Seen.** With no GPS error, 30 of 100 drivers were sent through the banned turn: those 22 to 46 m past the corner, and those whose trails began just before it.

**Cause.** By reading: `match::as_entered` uses `match_trip`, which leaves out fixes beyond a corner at either end. `follow_trail`'s own path might serve.

**Tried.** Nothing yet.

**Test.** None.
