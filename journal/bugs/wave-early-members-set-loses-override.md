# `members set` before the query nodes return loses an override

Status: open. Found by a tester (a model).

**Seen.** An old disk lacked a confirmed override, and its writer was replaced while every query node was down. The override was lost in silence, in 4 of 4 runs. Without that command the store stops.

**Cause.** [Only a store that has stopped refuses the command](seen-members-set-ends-stop-and-loses-override.md), and a witness of an order counts only while its writer is a member.

**Tried.** Nothing yet.

**Test.** None.
