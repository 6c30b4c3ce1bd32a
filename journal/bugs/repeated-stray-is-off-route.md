# A stray that a phone sent twice took the driver off the route

Status: fixed. Found by a tester (a model). It was in no release.

**Seen.** A phone that reported every 2 s gave one place 500 m off, and repeated it in its next report. `Navigate` then said `off_route`. In 275 drives on Porto, 27 calls that 0.11.0 got right went wrong so.

**Cause.** [The fix for short cuts](desk-navigate-freezes-after-short-cut.md) made each repeat of a stray count as a fix, since a car may stand there. Two fixes in quick succession can be enough, but these were one reading.

**Fix.** The token notes the time of the first repeat, which moves nobody. A second repeat counts together with the first, so three fixes that agree still move the driver.

**What was tried first.** A repeat counted only if it came over 2.5 s after the stray. That leaves the phones that report every 4 s, and is late for a car that stands and reports every second.

**Test.** `Progress.AStrayThatIsSentTwiceInQuickSuccessionIsOneFix` and `Progress.AStrayThatIsSentThreeTimesIsWhereTheCarStands`.

**Cost.** The token has one more field while a stray is being repeated. A car that really stands at such a place is found at its third fix, where the second could be enough.
