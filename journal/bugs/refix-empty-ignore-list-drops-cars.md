# An empty `--ignore-vehicles` dropped every probe with no label

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** The exit code was 0.

Another tester found it as `conn-empty-ignore-list-drops-cars`.

**Cause.** The empty list held one empty label, which is a car's.

**Fix.** An empty label is never unwanted.

**Tests.** `Pusher.AnEmptyLabelIsNeverUnwanted`.

**Cost.** None was seen.
