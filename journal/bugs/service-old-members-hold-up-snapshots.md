# Old members that die in `members set` hold up snapshots

Status: open. Known from [the design of seats](../expiring-seats.md#what-an-operator-is-still-needed-for), which has the cause and a fix on paper.

**Seen.** If most old members are killed before the command has ended, no snapshot comes into service until `members forget`. `status` says so.

**Test.** `SeatStory.OldMembersThatDiedBeforeTheyHandedOverNeedAnOperatorToo` has the expected failure.
