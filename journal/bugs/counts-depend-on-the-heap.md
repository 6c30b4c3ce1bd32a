# The count of cache misses differed from build to build

Status: fixed. Found by CI, which failed on `bench.counts` alone and kept no figures.

**Seen.** With one binary, a matching call's misses lay from 0.6% to 3.7% over their budget in 76 runs, where 5% fails. A later build failed here: a route's were 6.2% over, with exactly the same instructions.

**Cause.** The simulated last cache had 8 ways, so hot code and data pushed each other out wherever their addresses happened to collide. Those move with the build, the temporary folder's path, the environment, and a race with the loop's thread.

**Fix.** That cache has 64 ways, and the same size. The programs run with fixed relative paths and environment, and the loop is never run. The budgets are today's counts, and the limits are the same.

**Test.** Over four builds with two paths each, a route's misses spread by 0.08%, where 8 ways give 5.4%. A matching call's spread by 0.8%, for 1.9%.

**Cost.** The check no longer sees misses from a stride that would collide in every build. The budgets take in what the fixes since 0.9.0 cost: 3.1% more instructions for a probe, and 6% more misses by the old count.

**Wrong guesses.** The heap's layout was first taken for the whole cause. Fixing it made runs of one binary agree in every digit, and two builds to 1%, but a third failed. Crowded cores change nothing.
