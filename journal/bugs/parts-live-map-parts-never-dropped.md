# Parts that the live map read were kept for ever

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** Six tiles added 2 MB to a node's map, which were still there after 11 idle minutes.

**Cause.** A page that was read unasked was never swept, nor counted against the limit for a full disk.

**Fix.** What the live map's thread reads counts as asked for, and so is swept and counted. Sweeping every touched page was tried first, but staging and owners read some unasked too, and must not wait for those again.

**Tests.** `PagedFileTest.DropsAnIdlePageThatWasReadUnaskedByAThreadThatMayWaitAgain`.

**Cost.** Only the first read marks such a page as used, so a live map that stays open fetches it again every ten minutes.
