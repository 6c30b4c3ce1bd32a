# One red light or four stops at a kerb made a jam of five minutes

Status: fixed by undoing its cause. Found by a tester (a model), in a fix that was never released.

**Seen.** After one red of 90 s at a light that the map lacks, 117 s became over 400 s on 6 of 7 streets. Four cars that stopped 75 m apart did the same on 10 of 10.

**Cause.** [The rule for long waves](traffic-stop-and-go-flickers.md#long-waves-never-show) needed only one stop, which was then priced as a new standstill. Its 300 random streets of each kind had not shown that.

**Test.** `PlainJams.FourCarsThatStopFarApartAtAKerbMakeNoJam`.

**Cost.** Long waves do not show. Pricing such a line by its longest wait was not tried.
