# A frozen gateway with no name makes false jams

**Status:** open. The review of 0.11.0's known issues (by a model) asked for a default that prevents it.

**How it shows.** A gateway that sends neither `sender` nor `sequence` repeats its cars' last places with new times, while another fleet drives nearby. Its roads get false jams.

**Cause.** Its fixes are those of a standstill whose phones pin their places.

**Failed attempt.** All fixes without a name were taken for those of one sender, which is what the caller's name or address comes to where one program pushes them all.
That hid real standstills in which eight cars halt between two fixes and nobody else moves: `MapSwitch.AStandstillOutlastsARestartOfItsOwnersAndASwitch` and `AStandstillIsInheritedFromSealsOfDifferentTimes` failed.
A sender who gives a name accepts that trade. As a default it would swap a false jam for a hidden one, so it was taken out.

**Test.** `Senders.ANameOrNumbersTellAFrozenGatewayFromStandingCarsThoughOthersMoveNearby` has it as an expected failure.
