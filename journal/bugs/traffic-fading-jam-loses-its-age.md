# A restored jam lost its age as it faded

Status: fixed. Found by a tester (a model) that read the code. It was not shown on a cluster.

**Seen.** A jam that was 45 s old had an age of 0 after a takeover with only a summary, if the new owner knew of no car in it.

**Cause.** Such a jam has no fix, and the value that says so replaced the time that had been restored. Subtracting it overflowed.

**Fix.** The restored time stays until a fix comes.

**Test.** `HeldJams.ARestoredJamKeepsItsAgeWhileItOnlyFades`.

**Cost.** None was seen.
