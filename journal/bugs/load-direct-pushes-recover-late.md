# After a long freeze, callers that push straight to the ingest nodes keep narrow links full for over 20 s

Status: open. It is what the fix of [`load-freeze-collapses-narrow-links`](load-freeze-collapses-narrow-links.md) left, and was found while
measuring that fix.

**Seen.** Plain HTTP callers send 20 batches a second of 400 probes, each on a connection of its own. With their replication, these take
about two thirds of each ingest node's link of 4 Mbit/s. All three nodes are frozen for 50 s, and the callers wait. Of about 72 pushes
sent 20 to 24 s after the thaw, 65 and 73 failed in two runs. None failed if nobody pushed during the freeze.

It takes a fuller link than the first measurements suggest. With larger probes on links of 7, 8 and 10 Mbit/s, pushes sent after 20 s succeeded.
A repeat of the first case, at 12 Mbit/s and frozen for 55 s, had its last failure after 14 s and not 28.

**Cause.** The nodes' kernels accept the batches during the freeze. On the thaw each node writes them all to its log, as it has room for
64 MiB of waiting batches. A log is copied in order, so each new batch waits behind that backlog, and times out after 3 s. It stays
in the log all the same, so the backlog shrinks only by what the link has to spare.

**Fix.** None was tried. A node could refuse batches while its oldest unconfirmed one is seconds old, and not only by their size.

**Test.** `promises.narrow_links.backlog` is expected to fail. It needs root and real links, as messages in the simulation share none.
It passes also if the bug does not show, since a busy machine sends a smaller backlog.
