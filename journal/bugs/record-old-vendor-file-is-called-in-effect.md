# A vendor's file that is too old is listed as in effect

Status: fixed. Found by a tester (a model).

**Seen.** A file that was measured two days before was accepted, and listed just like a fresh one. No answer used it, so an operator whose vendor's feed had stuck got no sign.

**Cause.** The list asked only whether the seals name the override. Owners leave an old file out, but still name it.

**Fix.** A file is in effect only while it is young enough for the seal of one of its regions. `kestrel override` says why it is not, both in the list and when it is set. It costs nothing.
`OverrideList.AVendorsFileIsInEffectOnlyUntilItIsTooOldForTheSeals` shows it. Asking whether any seal lists the vendor's places was weighed, but a fresh file beneath a newer one would then never be in effect for a script that waits.
