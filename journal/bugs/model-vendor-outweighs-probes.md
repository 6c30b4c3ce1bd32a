# A vendor's standstill outweighed any number of cars

Status: fixed. Found by [a model of the manual's table](../layers.md#a-model-from-the-manual), which a model wrote.

**Seen.** A vendor gave 0 for a road on which a probe car passed every 20 s at 46 km/h. Answers had 5.5 km/h.

**Cause.** The week or a vendor counts as about one car in a mean of paces. A pace has no upper bound, so one car at 1 km/h outweighs fifty.

**Fix.** Beside two cars, what was expected counts as at most twice their time. That sets in only above the weight that one device can have.

**What stays.** In a jam that probes show, a slower vendor or week can still count, as the slower of the two estimators wins. Bounding it by the jam's delay was rejected:
a jam that is just forming has little delay, and would hide a standstill that the vendor knows of. The manual now says so.

**Test.** `WeekTest.AnExpectedStandstillGivesWayToManyCarsThatDriveThroughButNotToOne`, and `layers_test.py`.

**Cost.** One more division for each driven road in an estimate, where there is a week or a vendor.
