# `members set` before the query nodes return loses an override

Status: fixed. Found by a tester (a model).

**Seen.** An old disk lacked a confirmed override, and its writer was replaced while every query node was down. The override was lost in silence, in 4 of 4 runs. Without that command the store stops.

**Cause.** [Only a store that has stopped refuses the command](seen-members-set-ends-stop-and-loses-override.md), and a witness of an order counts only while its writer is a member.

**Fix.** A former member's order counts like any other, unless an operator has given up data since its writer's start. A stopped store now takes a change
that drops no voter, so the node with the data can be added again.

**Tests.** `UnseenLostOrder.*`. `FormerWriter.*` shows that a sound or a salvaged store goes on. On real processes the store stopped, and the override came back with its holder.

**Cost.** After an accepted loss, an order is still passed over if its writer is no member and the store has never heard of the start that wrote it. A salvage loses just such starts.
That is open, and `SecondLoss.*` is its expected failure. Without the holder's restart, the store stops.
With another node as the holder, the store stops on some seeds, and others (27, 33 and 39) give one snapshot id two manifests. Neither was traced.

**Since 0.11.0.** The rest is fixed by [eras](../anchor-and-eras.md#eras), and the two manifests by [pacing ids](../anchor-and-eras.md#ids). Tests: `SecondLoss.*`, `Ledger.*`.
