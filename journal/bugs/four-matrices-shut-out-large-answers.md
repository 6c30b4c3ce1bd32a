# Four large matrices made a small node refuse every large answer for 45 s

Status: fixed for lone calls, and open for a part of a burst. Found by a tester (a model). It came with [the one budget](../charged-before-taken.md), and was in no release.

**Seen.** A node with 800 MiB for 1.95 M segments got four matrices of 28 MB at once. It computed and refused all four, and then refused lone ones while it was idle.

**Cause.** A matrix and its JSON are not charged while they are made, so they count as base, whose peak is remembered for 45 s. The answers' share fell to its floor, of which a large holder may have 19 MiB.

**Fix.** `ByteBudget` always grants the first large answer, up to its fixed cap. That answer has been made already, so a refusal saves nothing. Further ones may overdraw as [a lone request](idle-node-refuses-lawful-batch.md) does. Answers of up to 1 MiB keep a quarter of the floor meanwhile.

**Not chosen.** To keep a running call's memory out of the remembered peak, every call would have to charge its scratch. That memory is also real, and may be needed again by the next burst.

**Cost.** A full node may hold one large answer beyond its budget, at the cost of the map's pages.

**Open.** The remembered peak still refuses the third large answer that is held at once, after it was computed. In the case, 2 of 16 matrices were refused so, where 0.11.0 answered all. `SmallNode.AnswersThatFitPassOnceTheBaseHasFallen` shows it, and is expected to fail.

**Test.** `SmallNode.OneLargeAnswerPassesHoweverHighTheBaseIs`.
