# A new owner in a switch ran out of memory

Status: fixed. Found by a tester (a model).

**Seen.** In a switch from six regions to three, a traffic node asked for over 4 GiB and aborted.

**Cause.** As in [parts-new-owner-in-switch-loses-week](parts-new-owner-in-switch-loses-week.md). `load_week` then sized an array by a region beyond the map's last.

**Fix.** The same, and `load_week` refuses such a region.

**Test.** `WeekInSwitch.ItOutlastsANewOwnerOfTheNextMap`, `CarriedWeek.ItIsReadAgainstNoOtherMapOrRegion`.

**Cost.** None more.
