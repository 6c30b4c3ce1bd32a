# A switch reopened a divided road

Found by a tester, a model. A closed bridge, redrawn as two carriageways, opened one way.

- **Cause:** The guard ignored directions.
- **Fix:** The guard and the list compare each closed direction.
- **Test:** `OverrideOnNextMap.AClosureIsLostWithAnyOfItsDirections`.
- **Cost:** A closed road that truly became one-way needs `--force`.
