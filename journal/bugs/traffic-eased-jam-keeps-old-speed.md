# A jam that eased by up to 35% kept its old speed

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** Half an hour after cars had gone from 2 to 2.6 m/s, the answer was 270 s in place of 231.

**Cause.** `HeldJams` held back small changes with no limit in time.

**Fix.** A change of over 4% passes once a speed has stood for two minutes.

**Test.** `Queues.AJamThatEasesForGoodGetsItsNewSpeed`.

**Cost.** A steady jam may change its speed every two minutes.
