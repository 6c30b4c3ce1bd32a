# A large batch ran on past its deadline

Status: fixed, probably by 5b17d5d1. Found by a tester (a model) while testing 0.9.0. The tester's case passes now.

**Seen.** A `Batch` of 10,000 routes with a deadline of 1 s was worked on for 7 to 8 s, and a small isochrone failed behind it. Now the batch ends after 1.1 s.

**Cause.** The deadline was looked at only when a large call left the line.

**Fix.** `BatchJob` stops at its deadline. A call that waits in the line still learns of its own deadline only when it leaves it.

**Test.** None of its own was found.
