# Two salvages at once left two stores

Status: fixed. Found by a tester (a model) while running `members salvage` on both survivors of five, a second apart.

**Seen.** Both commands succeeded. Each node then served alone, and what one of them acknowledged never reached a snapshot.

**Cause.** A node decided on replies that were as old as the dead nodes' timeout, and asked the other survivors for no promise.

**Fix.** As its last step, a salvage has every survivor that answered promise not to be salvaged for two minutes. After that the first one's majority
refuses it. Survivors that cannot reach each other can still both be salvaged: each takes the operator's word that the rest are gone.

**Test.** `DiskStory.OfTwoSalvagesAtOnceAtMostOneSucceeds`.

**Cost.** Two salvages at once may both be refused, and a node that has promised must wait out the two minutes. Members serve a new call, `GiveWay`.
