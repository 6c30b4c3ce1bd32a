# A switch reopened a divided road

Found by a tester, a model. A closed bridge, redrawn as two carriageways, opened one way.

- **Cause:** The guard ignored directions.
- **Fix:** The guard and the list compare each closed direction.
- **Test:** `OverrideOnNextMap.AClosureIsLostWithAnyOfItsDirections`.
- **Cost:** A closed road that truly became one-way needs `--force`.

**A fault of the fix.** It refused a roll-back to the very map on which a closure was set, where the newer map had made its road two-way. `carry_over_test` showed that.
An override's roads now name that map, which is never held to lack them.
