# A fast clock hides a feed that is late from its start

Status: open. Found by reading the design (a model), and then shown by a test.

**Seen.** Fixes come 700 s late from phones whose clocks are 280 s fast. Their place is under ten minutes old.

**Cause.** A clock's lead is [known only from a fix that comes early](../quorum-of-drivers.md#fast-clocks).

**Test.** `Devices.AFastClockMakesNoFeedYoungerThatIsLateFromItsStart` is an expected failure.
