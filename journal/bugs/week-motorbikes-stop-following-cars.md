# Motorbikes' week stops following the cars'

Status: open. Found by reading the design (a model), and then shown by a test.

**Seen.** Motorbikes ride a street for one half hour. A week later the cars' pace there goes from 2 to 4. After two more weeks the forecast is 3.6 for cars, and 2.8 for motorbikes.

**Cause.** With any probes of their own, motorbikes [take only the weight that they lack](../profiles.md#the-cars-week). Once both weights are full, that is none.

**Test.** `BorrowedWeek.MotorbikesThatRodeOnceStillFollowTheCarsWeeksLater` is an expected failure.
