# A slow switch brought back jams that had ended

Status: fixed. A tester (a model) saw it once.

**Seen.** Fifteen jams whose cars had fallen silent were gone from answers, and nine came back with the new map.

**Cause.** A jam ends after five minutes of silence, but each estimate counted at most 15 s of that, and took the rest for an outage.
An owner makes no estimate while it catches up, so the next map's jams lasted longer than the served map's. The same held after a takeover.
This was found from the code, and shown in a test. The tester's run was not repeated.

**Fix.** Only a step of over 15 s in the matcher's own time is an outage. It takes short steps through a backlog.

**Test.** `BrokenFeed.ASilentJamEndsAsSoonForAnOwnerThatMakesNoEstimateWhileItCatchesUp`, in which the jam lasted 110 s too long.

**Cost.** None. A region that gets no probe at all while its owner starts still counts only 15 s of that time.
