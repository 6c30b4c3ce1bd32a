# A timed turn ban was dropped beside a ban on red

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**Seen.** That, and `type=restriction:vehicle` was skipped, and `except=psv, motorcar` did not free cars.

**Cause.** The first value that did not apply dropped the whole relation, and lists were split only at semicolons.

**Fix.** Each value is judged alone, and an unknown one is reported.

**Tests.** `Restrictions.AreReadPartByPart`.

**Cost.** Maps must be built again.
