# An upgrade from 0.8.0 makes a mostly lost feed fresh

Status: fixed for a feed that had collapsed under 0.8.0, by [counting each fix at its own time](../feeds.md). The rest tells of the time before that. Found by a tester (a model) while testing 0.9.0.

**Seen.** 600 drivers sent a fix every 15 s to a cluster of 0.8.0, and all but 30 were lost. Answers were degraded. After the upgrade they were unmarked and 13 s old, with 95% of the feed still away. The same loss after the upgrade stays degraded.

**Cause.** 0.8.0 stores a place's usual fixes a minute. `unpack_usual` assumes a fix every 2 s, so 600 drivers become 80. `Places::restore` lets that figure stand for only one minute, so the remainder soon becomes usual.

**Fix.** Fixes are compared with fixes. A place from such a seal keeps its `UsualFixes` until one minute has had a quarter of them, counted as 0.8.0 did. Meanwhile its age is unknown,
and its drivers do not become usual. One that was not starved is trusted for three minutes, so a whole feed is not marked. `--usual-drivers` ends the wait, as does the fifth day.

**Not built.** Any fixed number of fixes for a driver either hides a loss of sparse phones, or puts the quorum out of reach of frequent ones.

**Tests.** `UpgradedFeed.*`, which rewrite a seal as 0.8.0 wrote it.

**Cost.** A new list in the places' memory, which 0.9.0 ignores. A lost feed that comes back takes up to 30 s longer to be fresh. A cluster that went through 0.9.0 has no such figure left.

**Since then.** [One time](../one-time.md) deleted `UsualFixes`, as a rolling upgrade is from 0.10.0 alone. A store of 0.8.0 or earlier that is opened directly has this bug again, if its phones sent much less often than every 2 s.
`UpgradedFeed.ThatWasMostlyLostBeforeStaysOldThoughItsPhonesSentSeldom` is an expected failure, and shows that `--usual-drivers` mends it. The other `UpgradedFeed` and `UpgradedBatches` tests of a loss assume a fix every 2 s.
