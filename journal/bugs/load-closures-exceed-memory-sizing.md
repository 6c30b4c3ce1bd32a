# Closures took a query node past the memory that it was sized for

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** With a closure in every region every few seconds, a node went from 218 to 388 bytes a segment besides its map.

**Cause.** New barriers mean a second layout, with its own costs and labels, while the snapshot in service keeps the first. Labels
made way only for a map switch. And the C library kept the scratch of each new layout.

**Fix.** Labels now make way for the second layouts too. A query node has the C library return blocks of 1 MB or more as they are
freed, which needs no trimming that calls would wait for. With the first change alone the peak was 294, and still rising. With both
it was 254. Two later runs on three cores peaked at 298 and 290. The second had 24 waves of closures, whose median peak was 254 with no
trend. The case allows 300, which is what a node is sized for besides its map.

**Tests.** `Labelling.TheShelfCountsEachSecondLayoutThatNewBarriersNeed` and `Memory.LargeBlocksGoBackToTheSystemAtOnce`. The
process's peak is measured only by the original case, which takes minutes.

**Cost.** A node with little memory to spare has no labels for a snapshot or two after closures change, and its calls then take
about twice the CPU. A block of 1 MB or more is faulted in each time it is allocated.
