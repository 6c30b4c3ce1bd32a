# A first call with `avoid` across many regions times out

Status: eased, and open on large maps. Found by a tester (a model) while testing 0.9.0.

**Seen.** On 2 million segments, a matrix across all regions that avoided motorways failed after 3 s, three times in a row. Now it takes 1.4 s. On 8 million it fails twice, and is answered on the third try, after 6.2 s on one core with two idle.

**Cause.** Each region planned the avoided roads anew, one region at a time.

**Fix.** The regions share one survey of the roads.

**Open.** That survey serves one thread at a time, so regions are still planned in turn. Planning them side by side was not tried.

**Way round.** Retry: what was customized is kept.

**Test.** It has no test. The tester's case measures time on a real clock.
