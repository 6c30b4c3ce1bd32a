# Match refused a trace with a batch that was sent twice

Status: fixed. Found by a tester (a model).

**Seen.** A trace with the fixes 12 13 14 12 13 14 15 got `invalid_argument`, though the manual says that a fix which is sent twice changes nothing.

**Cause.** The order of the times was checked before repeats were left out, and those were looked for only among neighbours.

**Fix.** From feature level 4 on, a fix with the time and place of any earlier one is left out first. Other fixes out of order are still refused, with the same words.

**Test.** `Fare.IsTheSameIfABatchIsSentAgainButIsRefusedIfNewFixesAreOutOfOrder`.

**Cost.** None for a trace whose times rise.
