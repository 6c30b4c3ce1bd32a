# After a change of the secret, a standstill became free flow for good

Status: fixed in part. Found by a tester (a model) while running an operator's tasks beside planted jams.

**Seen.** Lines of 3 to 20 cars stood and kept reporting. Five to seven minutes after a restart with a new secret, their delays were gone, and answers were fresh.

**Cause.** Drivers' names are hashed under a key from the secret. The old names fell silent, and the new ones had stood since their phones came on, so they counted as parked.

**Fix.** A car that an owner has inherited in a hold-up, and has not heard in 75 s of a living feed, is taken to be the nearest phone that has come on
since within 15 m and its GPS error, and has stood for 100 s.

**Tests.** `Handover.AStandstillOutlastsNewNamesForItsCarsUntilTheyLeave`, and `ButPhonesThatAreParkedBesideItDoNotTakeTheirPlace` for the opposite case.

**Failed attempt.** Without the 100 s, a car at a red light or a kerb took the place of one that had left in a gap of the feed. `Handover.ANewOwnerChangesNoVerdict` caught it.

**The fix made false jams after a plain restart.** A tester (a model) found that while trying to break it: phones parked beside a jam whose cars had fallen silent took their
places for good. Cars are now renamed only if the old owner heard them in its last 75 s, and only while no driver that its seal knew has been heard again. Fixes from the first 30 s after
the seal do not count as that, since they may have been named under the old secret. `Handover.NorDoThoseAmongCarsThatHaveFallenSilentIfNamesStay` and `NorIfNamesChangeAfterThat` test it.

**Still open, after a new secret.** The same tester found the next two, which 0.7.0 has too. Their causes were not traced, and no fix was tried.

A standstill whose cars drive off during the restart or just after it keeps its delay, if no later probes come: 700 to 1,420 s, still there eight minutes on.
Probably the old names are never heard to leave. `Handover.AStandstillThatDrivesOffUnderNewNamesEnds` is expected to fail.

A steady queue of 306 s in a tunnel of 1.2 km shows as 3 to 8 s for 90 to 150 s, five minutes after the change. Probably the cars that were inside come out
as strangers, so no crossing is measured for that long. `Tunnels.ALongQueueOutlastsNewNamesForItsCars` is expected to fail.

**Cost.** If a jam's cars all fall silent in the last 75 s before a new secret, and other phones are parked right beside them, these keep the jam up. That half of
`NorIfNamesChangeAfterThat` is expected to fail. A plain change of owner looks the same if none of the region's drivers is heard again.
If the last seal is over 30 s older than the change of the secret, the standstill can still be lost.
A sender that renames its drivers with no change of owner is not helped. No format changed.

**A second change of owner.** A tester (a model) showed that the guard against false jams lets the first bug back, if the region changes owner again before the cars are renamed.
That happened on 6 of 6 streets when the traffic node started 45 s late, or was killed after 90 s. The seal then knows the new names. The guard stays, as its bug needs only a restart.
`Handover.AndASecondNewOwnerSoonAfterThat` is expected to fail.
