# Sound speed files were refused as joined

Status: fixed. Found by a tester (a model) in the fix of [use-joined-files-lose-a-row](use-joined-files-lose-a-row.md), before its release.

**Seen.** `kmh,from,to,rate` files were refused, and so was `65,66,29,8,2027-01-09` where a road joins nodes 9 and 8. A joined row with quotes or another separator was still lost.

**Cause.** The search for a second row began at the speed, wherever a header put it, and took any cell that began with a digit for a speed. It knew only bare cells.

**Fix.** Under a header, the count of cells decides. Without one, the search starts at the rate and needs a whole speed. It looks through quotes, and at other separators outside them.

**Tests.** `Overrides.ASoundRowIsNotTakenForTwo`, `AClosureThatRunsOnFromARateOrACommentIsNotLost`.

**Cost.** `65,66,30.066,68,0` is a sound row of five cells, and is taken as one again, so it left the second test. Such a joint is seen only if the second node's id is over 1,000.
A comment with no quotes that names another road's two nodes and a speed is still refused.
`Overrides.ACommentWithNoQuotesMayNameAnotherRoadAndItsSpeed` is expected to fail, as that [cannot be told apart](../joined-speed-files.md). Since 0.11.1 the joint with small ids is refused again, unless other rows have the same columns.
