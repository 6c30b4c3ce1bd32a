# One slow clock at a start erased jams

Status: fixed. Found by a tester, a model. After a power cut, a node started 15 minutes behind and the third 3 s late. Half of the clusters lost a jam.

- **Cause:** Until a majority agreed, the calendar [took the earliest clock](record-fast-clock-at-start-erases-jams.md). So owners went back 15 minutes, and aged their evidence by as much when the third clock came.
- **Fix:** Until then the leader's calendar runs on from the newest stored seal, within the bounds that the clocks give.
- **Not chosen:** Having an owner take the early rise for a step. An owner that starts from a seal with the slow date would still age its evidence.
- **Test:** `OneWrongClock.DatesNoSealBehindTheLastOne`. `ErasesNoJamWhoseCarsAreSilent`, which had been removed, checks the jam at 15 minutes ahead and behind again.
  It passes without the fix, as did a simulation with the third node 1 to 8 s late, so only the shared case shows the lost jam itself.
- **Cost:** None measured.
