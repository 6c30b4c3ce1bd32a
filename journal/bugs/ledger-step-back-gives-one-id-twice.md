# After a step back of the clocks, both sides of a fork drew the same id

Status: fixed. Found by seeds 81 and 553 of `WideLedger`, and traced at ca49509f, where both still show it.

**Seen.** In the simulation. The clocks were 8 hours ahead and were put right. A machine was then rolled back whole, to before the first snapshot under the right clocks. Two snapshots got one id.

**Cause.** Ids that are ahead of the calendar [rise with the time since the last draw](../anchor-and-eras.md#ids). After a step back that time was negative, and counted as none. So each side drew the very next id.

**Fix.** A negative time is counted from the power of two below it, or from a multiple of three days. The side that draws later then draws higher, as it does with no step.

**Wrong guess.** It was first taken for the known [ids that go back beside a slow clock](wrong-clock-behind-after-fork.md).

**Cost.** A step back moves ids ahead by under a hundredth of its size, and by 17 minutes at most.

**What stays.** If the time passes such a bound between the two sides' draws, the later side draws lower ids. They are then the same only by chance.

**Test.** `Forks.ClocksThatHaveJustSteppedBackGiveNoIdTwice`.
