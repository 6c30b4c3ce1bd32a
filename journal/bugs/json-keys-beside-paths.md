# An empty id hid another key, and keys beside a path were not named

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** `{"device":"a","device_id":""}` was refused. With `--field driver=vehicle.id`, `vehicle.type` was dropped in silence.

Another tester found it as `conn-nested-keys-dropped-in-silence`.

**Cause.** Only null counted as absent, and nothing looked into an object that a path leads into.

**Fix.** An empty string is absent too, and such keys are named.

**Tests.** `ProbeReader.AnEmptyStringHidesNoOtherKey` and `ProbeReader.NamesAKeyBesideAPath`.

**Cost.** None was seen.
