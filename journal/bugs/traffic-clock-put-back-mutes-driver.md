# A driver goes unheard after its clock is put back

Status: fixed. Found by reading the design (a model), and then shown by a test.

**Seen.** Cars halt 20 s after their clocks were put back by 280 s. The standstill shows after about five minutes, and with true clocks within one.

**Cause.** Fixes with times that a driver has already sent [look like a batch that is sent again](../devices.md#a-clock-that-is-put-back).

**Fix.** Places tell the two apart. A fix that is on time, while the driver's latest lies in the future, is new if it is within reach of that one and not behind it. The track then starts again.
Until the old clock's last time has come, fixes that are ahead are repeats.

**Cost.** A car that has stood all the while can have a repeat taken for news, if that comes as late as its clock is ahead.

**Left.** Nothing was tried for a clock that is put back to a wrong time, whose fixes are as late as any repeat. After a gap of over 75 s, or a restart with only a summary, there is no place to compare with.
A summary also lacks which clocks were just put right, so by reading, a new owner would count a repeat from before that.

**Tests.** `Devices.FixesThatAreSentAgainUnderAFastClockReviveNoJamWhetherOrNotItIsPutRight`, and `AStandstillShowsJustAfterItsCarsClocksWerePutBack`, which has the expected failure too.
A first attempt had the clocks fast for only five fixes. No time then came twice, and the standstill showed.

**Since then.** [Marks of earlier fixes](../one-time.md#a-phone-whose-clock-is-put-back) tell any step back from a repeat, within 35 s. The expected failure passes, and `PhonesClocks` draws steps at random.
