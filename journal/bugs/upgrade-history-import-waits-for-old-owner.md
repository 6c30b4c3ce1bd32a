# `history import` failed against owners of 0.9.0

Status: fixed. Found by a developer (a model) while testing the upgrade, before 0.10.0 was released.

**Seen.** On a map with taxis, the command waited for two minutes and ended with "region 3 has yet to take on the cars' week".

**Cause.** It waits until taxis and motorbikes have borrowed the week, which an owner of 0.9.0 never does.

**Fix.** It waits for that only from feature level 2 on.

**Tests.** `SameWeights` in `release_0_9_test.py`.

**Cost.** In an upgrade, those profiles may get the week only after the command has returned.
