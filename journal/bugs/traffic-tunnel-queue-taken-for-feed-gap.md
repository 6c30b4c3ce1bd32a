# A queue in a tunnel did not show where probes were few

Status: fixed. Found by a tester (a model) while trying to break [the fix for clock jumps](traffic-clock-jump-makes-jams.md),
which caused it. No release had it.

**How it showed.** Five probes lost 385 s each in a tunnel, and answers gave 0 s. So they did for a lasting queue of 185 s
with a probe every 120 to 190 s.

**Cause.** When the only probes near were in the tunnel, the silence at its mouths passed for a gap in the whole feed.

**Fix.** Silence is a gap in the feed only if the place was heard for three quarters of the 400 s before, or if the whole
region fell silent too.

**Test.** `BrokenFeed.AQueueInATunnelShowsWhereProbesAreFew`.

**Cost.** If the feed of a quiet place is lost while the rest of the region is heard, its cars' gaps count as waits again.
If a region's only probes enter a tunnel within seconds of each other, that still passes for a gap in the feed.

**Verdict.** What is left was not tried again. A region whose only probes fall silent together has the fixes of a lost feed, but no test builds both worlds.
