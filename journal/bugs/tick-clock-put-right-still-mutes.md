# A fast phone that was put right stayed unheard, in a late feed or after a U-turn

Status: fixed. Found by a tester (a model). 0.9.0 has it too.

**Seen.** Eight cars' clocks were corrected by 280 s, and they halted. The standstill was missing 120 s after it had shown with true clocks, unmarked.
In one scene the feed was 20 s late. In the other, the cars turned round in a gap of 25 s.

**Cause.** [The earlier fix](traffic-clock-put-back-mutes-driver.md) took for a repeat any upload that was 15 s late, and any fix behind the last.

**Fix.** A late fix is new if it lies clearly ahead of the last, within reach, and heads the same way. Without the test of headings, a car that had turned round took an old fix of its own for news.

**Cost.** By reading, a car with a fast clock that drives the same loop again can have a late repeat taken for news.

**Left.** No code was tried for a fix behind the last, or a late one of a car that stands or has no heading. One such fix looks just like a repeat, and a repeat that counts can bring back a jam.

**Tests.** `Devices.AStandstillShowsAfterFastClocksWerePutRightInALateFeed` and `LateRepeatsUnderAFastClockAreNoNewsThoughTheirCarsDriveBackToThem`.
`AStandstillShowsAfterFastClocksWerePutRightWhileTheCarsTurnedRound` is expected to fail.

**Since then.** [Marks of earlier fixes](../one-time.md#a-phone-whose-clock-is-put-back) need no heading and no prompt feed. The expected failure passes.
