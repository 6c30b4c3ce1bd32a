# Where a ramp forked, steps gave no side or the wrong one

Status: fixed. Found by a tester (a model). 0.9.0 has most of it.

**Seen.** Into two motorways, both ways were `turn straight`. Into a motorway and a ramp, the left was `merge slight right`, and the right had no step.

**Cause.** A link onto a fast road was settled before any fork was looked for.

**Fix.** A link with two gentle, fast branches forks.

**Test.** `Steps.ARampThatForksIsToldBySidesWhateverItLeadsOnto`.

**Cost.** A ramp that joins just where another leaves is a `fork`, not a `merge`.
