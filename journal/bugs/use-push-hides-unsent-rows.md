# `probes push` exited 2 though rows were not stored

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**Seen.** A NUL byte or an endless line ended the command, and hid that earlier batches had failed.

**Cause.** `LineReader` threw, so `Pusher::finish` never ran. A batch refused as `invalid_argument` also gave exit code
2.

**Fix.** Only a damaged first line refuses the input. A later one is a bad row. A failed batch is reported first, always
with exit code 1 or 3 and the line to resume from. A batch also goes out at 1 MiB, so long rows cannot make it too
large.

**Tests.** `ProbeReader.ADamagedLineCostsOnlyItself`, `Pusher.KeepsABatchOfLongRowsWithinARequestsLimit`,
`end_to_end.push_test`.

**Cost.** None.
