# A frozen gateway can make a false jam

Status: [the summary now has that note](../summary-takeovers.md), and the test below passes on random streets. The rest is the record from before. Found by reading the design (a model), and then shown by a test.

**Seen.** A gateway repeats drivers' last places with new times and a speed of 0. The road stays free until a takeover with only a summary, and is then slowed.

**Cause.** A summary [lacks the note that a place has only been repeated](../devices.md#a-speed-of-0-where-a-car-was-driving). [Other such jams](../devices.md#a-frozen-gateway) have no test.

**Test.** `Devices.NorDoesItMakeOneForANewOwnerThatHasOnlyASummary` is an expected failure.

**Verdict.** Tried and failed. Doubting the repeats of every track that has not driven left the test failing. Putting the note in the summary was not tried. Telling one frozen sender from another that moves needs batches to name their sender, which is a new capability.

**Since then.** [A sender's name, or its fixes' numbers](../feeds.md#senders-and-sequences), tell a frozen gateway from standing cars.
