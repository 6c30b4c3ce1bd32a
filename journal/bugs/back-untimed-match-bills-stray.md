# With no times, Match bills two near strays

Status: open. Found by a tester (a model).

**Seen.** A real trip of 1,387 m gave 4,744 m with no times.

**Cause.** Two strays in a row lie 500 m off the path and 250 m apart. With times, no car could have reached them. With none, only the trace's other steps of up to 180 m speak against a drive there and back.

**Tried.** Nothing yet but this tracing.

**Test.** `Fare.LeavesOutTwoNearStraysWithoutTimes` is expected to fail.
