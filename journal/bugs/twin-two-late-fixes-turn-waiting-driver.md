# Two late fixes turned a waiting driver round

Status: fixed in 0.11.1. Found by a tester (a model) on 0.11.0.

**Seen.** Two fixes that came 50 s late left a waiting driver facing the wrong way for good: 9 s for 126 s to a pickup behind.

**Cause.** A second late fix was taken for a clock that had been put back, and the memory went back to it. One fix that was over 75 s late wiped the memory.

**Fix.** Only the first fix that is not late can tell the two apart. So the memory sets a copy of itself aside before it goes back, and that fix restores the copy, unless it comes within one and a half steps of the late ones. The copy is dropped after 75 s. Meanwhile the hint is about twice as long. A clock that is put back is followed as well as before: 1.0% of the next fixes are wrong, against 0.4% with steady times.

**Wrong guesses.** Distance cannot tell a late fix, as in this case one lies 40 m from the waiting car. The step was at first measured from the memory's time, which stands still when the filter passes over a fix as a stray. 22 of the 1,000 drives then kept the wrong memory.

**Tests.** `RandomPreviousHints.AreJustAsWithoutFixesThatCameLate` asks for exactly the same positions, on 1,000 drives.
