# A bicycle's roundabout exits were miscounted

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** It was told 1, 3 and 5 for 1, 2 and 3.

**Cause.** It may be walked against an entrance, which then counted.

**Fix.** A way that can only be walked counts only if it is taken.

**Tests.** `Steps.AnEntranceIsNoExitThoughABicycleMayBeWalkedThere`.

**Cost.** None was seen.
