# A driver goes unheard after its clock is put back

Status: open. Found by reading the design (a model), and then shown by a test.

**Seen.** Cars halt 20 s after their clocks were put back by 280 s. The standstill shows after about five minutes, and with true clocks within one.

**Cause.** Fixes with times that a driver has already sent [look like a batch that is sent again](../devices.md#a-clock-that-is-put-back).

**Test.** `Devices.AStandstillShowsJustAfterItsCarsClocksWerePutBack` is an expected failure.
A first attempt had the clocks fast for only five fixes. No time then came twice, and the standstill showed.
