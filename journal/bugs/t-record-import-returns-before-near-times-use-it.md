# An import returned before trips for now used it

Status: fixed in 0.11.1. Found by a tester (a model), with real processes.

**Seen.** After `history import-speeds` into Porto, trips for now had only a part of the week, and changed again by 7% within 30 s.

**Cause.** A region of 65,536 segments or more holds small changes of its speeds back for up to 30 s, and nothing let those of a new week pass.

**Fix.** The seal whose week has taken an offer holds nothing back.

**Tests.** `SteadySeal.HoldsNothingBackAfterAnImport`.

**Cost.** That one snapshot customizes every cell that the import has changed.
