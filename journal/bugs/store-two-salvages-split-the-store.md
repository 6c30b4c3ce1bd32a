# Two salvages at once left two stores

Status: fixed for survivors that reach each other, and impossible for others. Found by a tester (a model) while running `members salvage` on both survivors of five, a second apart.

**Seen.** Both commands succeeded. Each node then served alone, and what one of them acknowledged never reached a snapshot.

**Cause.** A node decided on replies that were as old as the dead nodes' timeout, and asked the other survivors for no promise.

**Fix.** As its last step, a salvage has every survivor that answered promise not to be salvaged for two minutes. After that the first one's majority
refuses it. Survivors that cannot reach each other can still both be salvaged: each takes the operator's word that the rest are gone.

**Why no rule can mend that.** A salvage must succeed on A if all other nodes are gone for good, and likewise on B. Across a cut, each gets the same
messages as in that case, so both succeed. A restore beside a cluster that it cannot reach is the same. Asking the query nodes would only move the
cut, as they can be lost or split too. So the operator has to fence the others.

**When they meet.** Open. Neither store lists the other, so both go on confirming after the cut has healed.

**A failed attempt.** A salvaged node kept the URLs of the members that it gave up, said hello to each once a second, and left the store if one had a higher membership.
[A live store then yielded to a stale one](live-store-yields-to-stale-salvage.md), and [the secret went to those addresses for ever](salvaged-node-sends-secret-for-ever.md).
Both are worse than this bug, which needs an operator's mistake, so it was undone. Another try must compare what each side has confirmed, and send no secret.

**Tests.** `DiskStory.OfTwoSalvagesAtOnceAtMostOneSucceeds`. `OfTwoSalvagesAcrossACutAtMostOneSucceeds` and `OfTwoSalvagedStoresOneStopsWhenTheyMeet` are expected failures.

**Cost.** Two salvages at once may both be refused, and a node that has promised must wait out the two minutes. Members serve a new call, `GiveWay`.

**Since 0.11.0.** With [eras](../anchor-and-eras.md#eras), at most one store confirms once they or their query nodes meet. Tests: `DiskStory.OfTwoSalvagedStoresOneStopsWhenTheyMeet`, `Ledger.*`.
