# A new owner can jam the other side of a two-way road

Status: fixed. Found by reading the design (a model), and then shown by a test.

**Seen.** Twelve cars with no heading halt 5 s before a takeover with only a summary. The free side then has 2.5 km/h. After a stand of 20 s it stays free.

**Cause.** They have stood [too briefly for a seal to have their places](../driver-key.md#a-wrong-guess), and the new owner hears them only standing.

**Fix.** A summary has the point of the compass that each slow car faced. If its next fix comes within 75 s and shows no motion, the new owner rules out the roads that lead the other way.

At first that was kept also where both sides were as likely. A guess then outlived each takeover, and `AgesOnSeeds` failed on seed 25.

**Cost.** A byte a driver in each summary, before compression. It tells no place.

**Limits.** A summary of 0.9.0 lacks it. After a longer gap in its fixes a car may have turned, so it is not used then.

**Test.** `BrokenFeed.CarsThatHaltJustBeforeATakeoverLeaveTheOtherSideOfTheRoadFree`.
