# A wrong `--field` committed a whole topic

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** With `lon` and `lat` swapped, the cluster rejected 3,000 probes, and all their offsets were committed.

**Cause.** `Pusher` called every line of an answered batch stored.

**Fix.** It reports only the lines that are surely stored: not rejected, and not ignored for their vehicle (K6). A reply names at most eight ignored labels, so if those do not account for its count, no line of that batch moves an offset. From a file, an ignored probe now makes the exit code 2. `--ignore-vehicles` says that a label is unwanted.

**Tests.** `Pusher.CallsNoProbeStoredThatMayBeRejectedOrIgnored`, `kafka_test`, `vehicles_test`.

**Cost.** Scripts that push vehicles of no profile need `--ignore-vehicles`. Bad messages at a partition's end count as lag, and are read again after a restart.
