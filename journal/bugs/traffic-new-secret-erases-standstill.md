# After a change of the secret, a standstill became free flow for good

Status: fixed. Found by a tester (a model) while running an operator's tasks beside planted jams.

**Seen.** Lines of 3 to 20 cars stood and kept reporting. Five to seven minutes after a restart with a new secret, their delays were gone, and answers were fresh.

**Cause.** Drivers' names are hashed under a key from the secret. The old names fell silent, and the new ones had stood since their phones came on, so they counted as parked.

**Fix.** A car that an owner has inherited in a hold-up, and has not heard in 75 s of a living feed, is taken to be the nearest phone that has come on
since within 15 m and its GPS error, and has stood for 100 s.

**Tests.** `Handover.AStandstillOutlastsNewNamesForItsCarsUntilTheyLeave`, and `ButPhonesThatAreParkedBesideItDoNotTakeTheirPlace` for the opposite case.

**Failed attempt.** Without the 100 s, a car at a red light or a kerb took the place of one that had left in a gap of the feed. `Handover.ANewOwnerChangesNoVerdict` caught it.

**Cost.** If a jam's cars all fall silent just as their region changes owner, and other phones are parked right beside them, the jam lasts until two drivers get through.
A sender that renames its drivers with no change of owner is not helped. No format changed.
