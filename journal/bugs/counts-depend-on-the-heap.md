# The count of cache misses differed from run to run

Status: fixed, as far as it could be seen. Found by CI, which failed on `bench.counts` alone.

**Seen.** CI kept no figures. With one binary, a matching call's misses lay from 0.6% to 3.7% over their budget in 76 runs, where 5% fails. No run here failed, so this cause is likely and not proved.

**Cause.** Which blocks `malloc` hands out decides how many lines a call touches. That changed with the temporary folder's path, the environment, and a race with the loop's thread as it started. The fixes since 0.9.0 had also used up half of the margin.

**Fix.** The programs run with fixed relative paths and no environment, and the loop is never run. The budgets are today's counts, and the limits are the same.

**Test.** Eight runs at once, on 1 to 32 cores, agree in every digit. Before, 24 runs gave two sets of figures.

**Cost.** The budgets take in what the fixes cost: 2.6% more instructions and 3.4% more misses for a probe. A matching call's instructions are the same, and its misses' budget is 3.1% higher.

**Wrong guesses.** Crowded cores, and a build without the compiler cache's relative paths, changed nothing more.
