# A young feed that stopped raised no problem, and a trickle was fresh after an hour

Status: fixed. Found by a tester (a model) while putting back the old forms of two tests.

**How it showed.** A town of 20 cars whose feed stopped after one minute, at a restart, was in no `PROBLEM` line. A feed
that had fallen to 1% was fresh again after an hour.

**Cause.** A place's first minute was not sealed until it was whole, so the next owner learned the silence as usual. A
young feed under a twentieth of the busiest also counted as passers-by, however large. The hour came with the rule for the
end of a shift, which does not need it.

**Fix.** Part of a first minute is sealed as one. Sixteen cars are too many to be passers-by. A collapse to under a
fortieth becomes usual after four hours, or after one if the feed was under five minutes old.

**Test.** `PlacesTest.AfterARestartOnlyThePlacesWithNewProbesAreDated` and
`PlacesTest.ALastingFallBecomesUsualOnlyAfterHours`, in their old forms.

**Cost.** A place whose fleet really shrinks that far at once is degraded for up to four hours, where it was one.
