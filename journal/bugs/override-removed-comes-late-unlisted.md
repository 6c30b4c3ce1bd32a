# A removed closure came into effect after it had left the list

Status: fixed. Found by a tester (a model) with a starved traffic node.

**Seen.** A closure was set, and removed a period later. The list was empty, and only then did answers go round it.

**Cause.** A manifest kept an ended override only if one of its own seals had it. A seal that had been ordered with
the override could arrive a round later.

**Fix.** The leader knows its unanswered requests. A manifest also keeps the ended overrides that those name, and the
list shows them as not in effect. Dropping such seals instead would stall a slow region whose overrides often change.

**Test.** `BriefOverride.IsNeverUsedOnceItHasLeftTheList`.

**Cost.** `OverrideTable` has two new fields, which are usually empty. While an owner is silent, a removed override can
stay listed until another takes over or the request times out.

**A second gap.** The list went by the newest snapshot and the one in service, and missed an override that only one between them had. One list in 90 rounds of
cuts and restarts lacked an override that was in use, on a node that had just restarted. That this gap was its cause is a guess. The list now takes in those snapshots too
(`OverrideList.OneThatOnlyASnapshotOnItsWayIntoServiceHasIsListed`).

**A third gap.** A late seal could have an ended override that no committed manifest had under that blob: it was ordered in a round that failed, or for the next map before a switch.
A round now passes over a seal with an override that it could not list, which costs that region one seal. `BriefOverride.IsNeverUsedUnlistedIfItsOnlyRoundFailed` shows the first case.
The second is known only from reading: 160 simulated switches with a slow owner did not show it, even without the fix.

**A fourth gap**, from reading. A new leader may have to keep a seal of a manifest that it does not know to be committed. An override that was new in that one, and had since been removed, was unlisted until the next seal.
The leader now knows the overrides of every accepted manifest (`Basis.ARemovedOverrideStaysListedWhileASealOfAnAcceptedManifestHasIt`).
