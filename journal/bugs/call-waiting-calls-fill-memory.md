# Small requests filled a node's memory once decoded

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** Twelve OSRM tables of 64 kB took 3 GB, and 300 matrices of 390 kB took 2 GB.

**Cause.** Calls were charged by their bytes on the wire. A table copied a long hint for each index.

**Fix.** A query is also charged for its arena, or its table's points, until it ends. OSRM hints over 2 kB, which fit no point, are ignored.

**Tests.** `limits_test`: `test_waiting_calls_count_for_what_they_take_once_decoded`.

**Cost.** Fewer large calls can wait at once.
