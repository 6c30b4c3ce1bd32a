# An upgrade from 0.8.0 makes a mostly lost feed fresh

Status: open. Found by a tester (a model) while testing 0.9.0.

**Seen.** 600 drivers sent a fix every 15 s to a cluster of 0.8.0, and all but 30 were lost. Answers were degraded. After the upgrade they were unmarked and 13 s old, with 95% of the feed still away. The same loss after the upgrade stays degraded.

**Cause.** 0.8.0 stores a place's usual fixes a minute. `unpack_usual` assumes a fix every 2 s, so 600 drivers become 80. `Places::restore` lets that figure stand for only one minute, so the remainder soon becomes usual.

**Fix.** None was tried.

**Way round.** Upgrade while the feed is whole, or set `--usual-drivers`.

**Test.** `UpgradedFeed.ThatWasMostlyLostBeforeStaysOld`, which is expected to fail. It rewrites a seal as 0.8.0 wrote it.
