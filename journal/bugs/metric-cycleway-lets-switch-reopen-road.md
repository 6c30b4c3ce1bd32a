# A cycleway let a switch reopen a road

Found by a tester, a model. A closed way became a cycleway, and cars took the new road.

- **Cause:** Any one profile counted for all.
- **Fix:** Each closed profile is compared.
- **Test:** `ProfileRoads.AClosureIsLostWithAnyOfItsProfiles`.
- **Cost:** More switches need `--force`.
