# One fast clock at a start erased jams

Status: fixed. Found by a tester, a model. After a power cut, a node started 15 minutes ahead while the third was late. A jam of 30 s before was gone for good.

- **Cause:** Until a majority had first agreed, the calendar was the node's own clock, and owners aged their evidence by it.
- **Fix:** Until then it is the time that a majority has passed, or [that of the last seal](refix-slow-clock-at-start-erases-jams.md). Answers are marked meanwhile, as before.
- **Test:** `OneWrongClock.DatesNoSealAhead`. Two simulations that looked for the lost jam itself passed without the fix, so only the shared case shows that.
- **Cost:** None measured.
