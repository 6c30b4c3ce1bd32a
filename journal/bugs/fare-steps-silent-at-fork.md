# Steps were silent where a route left its road

Status: fixed. Found by a tester (a model). 0.9.0 has it.

**Seen.** A route went gently into a road with no name while its own went on, and no step said so. The middle and the right of three branches were both `fork slight right`.

**Cause.** Only a new name, or a rival of the same class, made a gentle turn a step. The side was judged against one rival.

**Fix.** It is a turn if the former road goes on elsewhere, by its name or its higher class. A branch between two others is `straight`.

**Tests.** `Steps.LeavingARoadThatGoesOnIsToldThoughTheNextHasNoName` and `EachBranchOfAForkHasItsOwnWords`. `CrossingAMainRoadIsNotTold` guards against too many steps, and passed before.

**Cost.** Some routes have a step more. Of four branches, the two in the middle still share their words.
