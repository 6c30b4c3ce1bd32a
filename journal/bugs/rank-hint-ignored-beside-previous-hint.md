# A hint was ignored beside its previous hint

Status: fixed in 0.11.1. Found by a tester (a model) on 0.11.0.

**Seen.** A driver who was sent with the new `hint` and the old `previousHint`, but no `unixMs`, was placed as a lone fix: 24 s for 73 s.

**Cause.** The hint's hash of the past also covered the point's time, speed and accuracy, which the manual says to leave out.

**Fix.** The hash covers only the earlier fixes, and a `previousHint` with no time is no past. `client::asked_pin` is the one function that turns a point into what decides its placing, for nodes and for `verify`. `map::key_of` is the one that turns that into a key, for checksums, seals and kept placings, and it fails to compile if `Pin` gains a field. Hints of version 6 hold under version 7.

**Tests.** `PreviousHint.MayStayBesideTheNewHintWhateverElseIsLeftOut` and `AndItsHintOutlastTheUpgradeFromTheSixthRule`.
