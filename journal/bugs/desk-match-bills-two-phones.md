# Match bills the hops between two phones

Status: fixed. Found by a tester (a model).

**Seen.** Two devices under one id, 5 km apart, gave fares of 218 to 1,586 km for a drive of 6, with a confidence of 1.

**Cause.** A clock by which most moves are too fast is dropped, and the confidence did not know that.

**Fix.** The finished path is held against the stated times, whatever the search made of them. If some stretch is longer than 250 km/h allows, or 90 for a bicycle, by more than a fare may err, the confidence is 0 and the stretch is `disputed`.

**Test.** `Fare.IsPossibleOrHasNoConfidenceIfTwoPhonesShareAnId`, on 20 random pairs.

**Cost and wrong turns.** The length is marked and not mended, as nothing tells which phone was in the car. The benchmark's fares are as right as before. But of 512 real trips whose clock skips a minute, 369 have a confidence of 0.8, where 420 had. A call takes 1.1% more instructions. A trace whose times are those of its upload has no confidence either, and should be sent without times. My first test used times that count from 0, and failed: such times are read as seconds if no car could make the steps in milliseconds, and then the drive is possible. That ambiguity remains.
