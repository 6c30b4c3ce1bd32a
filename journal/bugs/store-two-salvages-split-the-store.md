# Two salvages at once left two stores

Status: fixed for survivors that reach each other, and impossible for others. Found by a tester (a model) while running `members salvage` on both survivors of five, a second apart.

**Seen.** Both commands succeeded. Each node then served alone, and what one of them acknowledged never reached a snapshot.

**Cause.** A node decided on replies that were as old as the dead nodes' timeout, and asked the other survivors for no promise.

**Fix.** As its last step, a salvage has every survivor that answered promise not to be salvaged for two minutes. After that the first one's majority
refuses it. Survivors that cannot reach each other can still both be salvaged: each takes the operator's word that the rest are gone.

**Why no rule can mend that.** A salvage must succeed on A if all other nodes are gone for good, and likewise on B. Across a cut, each gets the same
messages as in that case, so both succeed. A restore beside a cluster that it cannot reach is the same. Asking the query nodes would only move the
cut, as they can be lost or split too. So the operator has to fence the others.

**When they meet.** Neither store listed the other, so both went on confirming after the cut had healed. A salvaged node now keeps the URLs of the members that it gave up,
and says hello to each once a second. If one serves under a higher membership, this node takes that, and so leaves the store for good, with any members that it has gained.
The side that has changed its members more often stays, and otherwise chance decides. What the other has confirmed meanwhile is not carried over. Only the salvaged node asks,
so a side that has since lost that node or its disk does not notice. A restored cluster has another id, and may well be meant to run beside the old one.

**Tests.** `DiskStory.OfTwoSalvagesAtOnceAtMostOneSucceeds` and `OfTwoSalvagedStoresOneStopsForGoodWhenTheyMeet`. `OfTwoSalvagesAcrossACutAtMostOneSucceeds` is the expected failure.

**Cost.** Two salvages at once may both be refused, and a node that has promised must wait out the two minutes. Members serve a new call, `GiveWay`.
