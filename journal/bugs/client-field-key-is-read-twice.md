# A key was read as two fields

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** `--field driver=vehicle` also sent the id as the label, so no probe was stored.

**Cause.** Keys were picked by name without regard to the paths.

**Fix.** A key that a path leads into gives no other field.

**Tests.** `ProbeReader.AKeyThatAPathLeadsIntoGivesNoOtherField`.

**Cost.** None was seen.
