# A first call with `avoid` across many regions timed out

Status: eased, probably by 242f974e. Found by a tester (a model) while testing 0.9.0. The tester's case passes now.

**Seen.** On 2 million segments, a matrix across all regions that avoided motorways failed after 3 s, three times in a row. Now it takes 1.4 s.

**Cause.** Each region planned the avoided roads anew, one region at a time.

**Fix.** The regions share one survey of the roads.

**Left.** That call still used one core, on a crowded machine. No larger map was tried, and there it may well take over 3 s.

**Test.** It has no test. The tester's case measures time on a real clock.
