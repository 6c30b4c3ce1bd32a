# A first call with `avoid` across many regions times out

Status: fixed for this case, and open for calls across all of a large map. Found by a tester (a model) while testing 0.9.0.

**Seen.** On 2 million segments, a matrix across all regions that avoided motorways failed after 3 s, three times in a row. Now it takes 1.4 s. On 8 million it fails twice, and is answered on the third try, after 6.2 s on one core with two idle.

**Cause.** Each region planned the avoided roads anew, one region at a time.

**Fix.** Regions are planned side by side, and a plan [no longer follows the motorways over the whole map](../forecasts.md#the-first-call-with-avoid).

**Open.** A first call that needs every region of 20 million segments still takes over 3 s.

**Way round.** Name the metric with `--keep-metric`, or retry: what was customized is kept.

**Test.** It has no test. The tester's case measures time on a real clock.
