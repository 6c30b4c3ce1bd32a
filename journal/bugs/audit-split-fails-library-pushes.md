# In a split, pushes failed though a majority was in reach

Status: fixed. Found by a tester (a model) while testing 0.5.0.

The minority's ingest node refused, and the client then chose among ingest nodes and its seeds alike. A query node on the
minority's side kept the batch until the deadline. No second copy was sent, as the node that had refused was still heard.

Ingest nodes that the view has lost now come before seeds. Only nodes that still have the batch count as signs of progress,
and a node that merely passes it on does not count once an ingest node has refused. While the one that has the batch is
silent, those that refused are tried again, from the budget for hedges.

Tests: `Split.Batches*` in `tests/client/split_test.cc`. `AnOverloadedMajorityGetsFewSecondCopiesAndRecovers` checks that
[the collapse](../push-collapse.md) stays away. In simulation it offers three times what the majority can take, for 15 s.
The nodes get fewer copies than there are batches, and 10 s later no batch fails and under 5% are sent twice.
