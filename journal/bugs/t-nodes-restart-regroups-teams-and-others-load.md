# A large node's restart made others load, if another team had a spare member

Status: fixed. Found by a tester (a model), before [the rules for restarts](../restarts.md) were released. It cost time and traffic, but no call and no answer.

**Seen.** Seven or eight query nodes shared 6 M segments, in teams of two and three. One of a team of two was restarted. Other nodes loaded 11 or 12 regions, it got back 12 of its 14, and the teams stayed changed.
The tester also suspected, by reading, that a drain could leave two replicas while another node was awaited. The simulation bore that out.

**Causes.**

- The teams were planned without the node that was awaited. Its team then seemed too small, and took another team's spare member.
- A region that awaited one holder let any draining holder go once two others served, even one that an operator had drained.
- The random test found a third, with five nodes. A full member sheds only a region that no teammate has, and while one was awaited, a shared region seemed to be such.

**Fix.** A step now takes in the reports before it plans the teams. A node keeps its seat, in its team and in its zone, as long as all its regions can wait for it. A second loss or a new node that ends the wait also frees the seat.
A region that an operator is draining from a node awaits nobody. No member sheds regions while a node is awaited.

**Tests.** `Restarts.InAClusterOfAnySizeNoOtherNodeLoadsAnythingAndTheTeamsStay` has 3 to 16 nodes with random limits, with and without zones. It passed on 32 seeds. It leaves out a node whose region would have all its other replicas in one zone, as that is not awaited.
`Restarts.ADrainLeavesThreeReplicasThoughAnotherNodeIsAwaited` has 6 to 14 nodes. Both fail without the fix. `Restarts.AClusterOfAnySizeIsSoonWhole*` shows that a kept seat holds up no repair.

**Cost.** For up to a minute, the calls for the absent node's regions go to other teams, where a spare member might have loaded them. Members that are over their fair share stay so for as long.

**Failed attempt.** The third cause was first taken for a copy that the shifted calls had paid for. Making no such copies during a restart did not cure it, and was undone. So a busy cluster still copies regions for its calls while a node is away.
