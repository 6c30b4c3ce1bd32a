# After a mend, a new time zone moved the probes' rush

Status: fixed. Found by a tester (a model) in 0.10.0, before its release.

**Seen.** After a loss, a mend and a switch from UTC to Tokyo, the rush of 08:00 UTC was at 23:00.

**Cause.** The switch reads the probes' side, which no mend reached.

**Fix.** [It is mended too](mend-never-reaches-motorbikes.md).

**Test.** `MixedWeek.ItsFilesMendItAndItsProbesSideAsTheyWere`.

**Cost.** As there.
