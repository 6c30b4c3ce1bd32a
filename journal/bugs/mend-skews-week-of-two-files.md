# A mended week of two files was up to 80% too slow

Status: fixed. Found by a tester (a model) in 0.10.0, before its release.

**Seen.** Two files had roads of different paces in one square. After a loss of hours and both imports, 246 s had become 434 s.

**Cause.** A mend added the hours without the scale that the imports had given them.

**Fix.** `mend_week` scales each file's hours from its roads' mean to the flow's.

**Test.** `MixedWeek.ItsFilesMendItAndItsProbesSideAsTheyWere`.

**Cost.** With three or more files of one hour, the mix is only near the lost one. Scaling the hours' weights too was tried first, and left 11%.
