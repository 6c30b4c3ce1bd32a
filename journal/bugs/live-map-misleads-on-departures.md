# The live map showed false delays, ignored a half-typed time, and called old speeds "now"

Status: fixed. Found by a tester (a model) in 0.9.0.

| Seen | Cause | Fix |
|---|---|---|
| After clearing "Leave at", all rows showed a delay | Rows were compared with the first answer, whatever its metric | The comparison starts again with each metric |
| A half-typed time gave the time for now | The browser gives it as empty | The page asks to finish it |
| Yesterday got an error about milliseconds | The node's message was shown | The page has its own |
| With the feed stopped, tooltips said "now", a phone showed no warning, and no age was shown | A tile has no age. The panel is shut on a phone. A degraded answer's age was left out | Tooltips say "at the last news", the panel's title names a problem, and a known age is always shown |

That a jam sometimes does not show within two minutes is [a fault of the estimator](../../README.md#known-issues), and stays.

**Tests.** `aTimeThatIsHalfTypedOrPastIsSaidToBe`, `anotherMetricIsNoDelay` and `aProblemShowsThoughThePanelIsShut` in `live_map_browser.js`.

**Cost.** None was seen.
