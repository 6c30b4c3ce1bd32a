# Motorbikes' week stopped following the cars'

Status: fixed. Found by reading the design (a model), and then shown by a test.

**Seen.** Motorbikes ride a street for one half hour. A week later the cars' pace there goes from 2 to 4. After two more weeks the forecast was 3.6 for cars, and 2.8 for motorbikes.

**Cause.** With any probes of their own, motorbikes [take only the weight that they lack](../profiles.md#the-cars-week). Earlier loans counted as their own, so in the end they lacked none.

**Fix.** The seal keeps the week of their probes alone too. Each loan is mixed with that, and replaces the last.

**Test.** `BorrowedWeek.MotorbikesThatRodeOnceStillFollowTheCarsWeeksLater`.

**Cost.** A region with motorbikes' probes stores two weeks. Where 0.9.0 had mixed a vendor's week with such probes, all of that counts as theirs.
