# Many closures made departures fail

Status: fixed, probably by 242f974e. Found by a tester (a model) while testing 0.9.0. The tester's case passes now.

**Seen.** With 1,800 closures, each under its own name, a departure failed after 3 s, and again after each further closure.

**Cause.** A metric's first call fetched each override's blob in turn.

**Fix.** `MetricBlobs` fetches them when a snapshot is staged, and keeps them.

**Test.** None of its own was found.
