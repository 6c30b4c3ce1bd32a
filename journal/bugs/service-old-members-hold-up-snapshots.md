# Old members that die in `members set` hold up snapshots

Status: open, after an attempt that failed. It is a part of the known fault K25. Known from [the design of seats](../expiring-seats.md#what-an-operator-is-still-needed-for), which has the cause.

**Seen.** If most old members are killed before the command has ended, no snapshot comes into service until `members forget`. `status` says so.

**The attempt.** In `experiments/expiring_members.patch`, a node that knows of a change grants for another set of members for 60 s at most. A leader forgets such a set 126 s after the change, as the seats that it confirmed must run out too.
In the simulation, snapshots then went on with no operator within three minutes. No answer went back in 48 runs with random faults and long cuts.
But `SeatStory.NewMembersWaitForTheSeatsThatTheOldOnesConfirmed` failed. Its old members and query nodes are only cut off from the new members for two minutes, and every call with no floor was then refused, where all had been answered.

**Why no timer can help.** To the new members, that story and this one look the same. So either snapshots wait for an operator in this one, or calls are refused in that one. Here the operator is present, as the command has just failed, and answers keep coming with their true ages.
On real nodes the fix would also need a feature level, and a store that shows a change to the leases before it confirms that.

**Test.** `SeatStory.OldMembersThatDiedBeforeTheyHandedOverNeedAnOperatorToo` has the expected failure.
