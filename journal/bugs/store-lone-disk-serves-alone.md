# A disk from a cluster of one took over a cluster of three

Status: fixed. Found by a tester (a model) while testing 0.5.0.

Such a disk is its own majority, so it passed the survey before the real peers were up.

A node that no peer has answered now waits unless most of `--ingest` have belonged to its cluster, or have answered and
do not list it. The roster already remembers former members, so salvaged and shrunk clusters of earlier releases start
too. A disk that is a copy or has lost writes counts only its present voters: the simulation showed one that had lost
the growth of its cluster. A lone disk that once had the same peers still passes. It stops serving when their cluster
calls, and a restart then rebuilds it. Taking over within the process was rejected, as the process has by then given out
the other cluster's snapshots.

Tests: `DiskStory.ADiskFromAClusterOfOneWaitsForTheOtherSeeds`, `ALoneDiskThatOnceHadTheSeedsStopsWhenTheirClusterCalls`,
`ACopyFromWhenTheNodeWasAloneWaitsThoughItKnowsTheSeeds`, `ANodeThatWasLeftAloneStartsThoughItsSeedsAreOutOfDate`.

Cost: a real cluster of one does not restart while half of its `--ingest` are silent nodes that it never had.
