# A vendor's week stopped motorbikes from following the cars'

Status: fixed. Found by a tester (a model) in 0.10.0, before its release.

**Seen.** 227 s for 288 s, though no motorbike had sent a probe.

**Cause.** Any source of their week was taken for their own probes, and `import-speeds` adds one to each profile.

**Fix.** Only probes count. With some probes of their own, [their week still stops following](../profiles.md#the-cars-week).

**Tests.** `BorrowedWeek.AVendorsRowsAreNoProbesOfMotorbikes`.

**Cost.** None was seen.
