# After an upgrade from 0.3.0, explain gave other times than were answered

Status: fixed. Found by a tester (a model) while testing 0.5.0.

7 of 20 times differed when a later release archived snapshots that 0.3.0 had published. The rule for placing went by the
version of the archive's file, and the writer always wrote its newest.

A file now gets the version of placing that its snapshot's manifest implies. Query nodes use that version too, so the two
agree for the old snapshot that a cluster serves just after an upgrade.

Files that 0.4.0 or 0.5.0 wrote of 0.3.0's snapshots do not say so, and are still explained by version 2.

Tests: `Archive.KeepsTheRuleThatEachSnapshotsAnswersPlacedPointsBy` and
`Remembering.ASnapshotOfAnEarlierReleasePlacesPointsAsThatDid`.
