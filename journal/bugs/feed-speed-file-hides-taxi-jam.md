# A speed file hid the taxis' own jam

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** With the cars' fixes late, a taxi got the file's 216 s in place of 480 s.

**Cause.** The borrower lent the file's bare speed and wrote it over the taxis' estimate.

**Fix.** Only measured traffic is lent. The taxis' sealer applies the file, as the cars' does.

**Tests.** `Borrowing.NoOverrideIsLentButASpeedFileOfTheLastFormat`.

**Cost.** See [the layers](../layers.md).
