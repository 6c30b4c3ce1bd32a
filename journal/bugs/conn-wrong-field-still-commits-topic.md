# A wrong `--field` still lost a topic if a few messages were stored

Status: fixed. Found by a tester (a model) in 0.10.0, before its release.

**Seen.** The path named a body style, which 2% of cars lacked. Those were stored, and committed 2,916 others.

**Cause.** Any stored message moved the offset.

**Fix.** Nothing is committed while unreadable messages and unknown vehicles outnumber the stored by over ten. Rejected probes do not count there, as a topic may rightly be mostly off the map, or begin with old history.

**Tests.** `Pusher.CallsNothingStoredWhileMostProbesAreUnusable`.

**Cost.** A topic of mostly other vehicles needs `--ignore-vehicles` to commit.
