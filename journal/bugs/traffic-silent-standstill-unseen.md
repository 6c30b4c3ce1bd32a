# A standstill of phones that report only when they move can stay unseen

Status: open. Found by reading the design (a model), and then shown by a test.

**Seen.** Five such cars that halt in line do not show, though five that keep reporting do. Forty that report every 100 m do not show steadily from 160 s on.

**Cause.** Silent cars count only once four more have joined their line, or [drop-offs would be jams](../devices.md#drop-offs).

**Test.** `Devices.AStandstillOfFiveSilentCarsShows` and `Devices.AStandstillShowsThoughItsCarsReportOnlyEveryHundredMetres` are expected failures.

**Verdict.** Tried and failed. Asking for three joiners, or two, in place of four left both expected failures. With two, drop-offs were jams again.
