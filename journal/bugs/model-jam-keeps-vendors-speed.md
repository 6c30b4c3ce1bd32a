# A jam kept a vendor's old speed for two minutes

Status: fixed. Found by [a model of the manual's table](../layers.md#a-model-from-the-manual), which a model wrote, with seed 2.

**Seen.** Cars crept at 15 km/h on like roads. A vendor gave 12, and some roads went to 13.0 while others stayed at 15.5 for 119 s. In another run they stayed at 13.0 for over a minute after the vendor gave 36.

**Cause.** In a jam, a slower vendor counts. `HeldJams` keeps a jam's speed through changes from 13% slower to 35% faster, and took a new file for such noise.
The [earlier fix](stress-vendor-speeds-come-late.md) covered only `SteadySpeeds`.

**Fix.** Where the pace that is expected of a jammed road changes, the jam's two minutes are up. The manual now gives the rule for holding.

**What stays.** By the code, a file that changes just as a region changes owner can still wait two minutes. That was not run. [Silent jams](feeds-vendor-speed-sticks-in-silent-jam.md) took a second fix.

**Test.** `Queues.AVendorsSlowerSpeedInAJamComesAndGoesWithItsFile`, and `layers_test.py` with seed 2.

**Cost.** A jam may change its speed once more with each file that changes its road, and with each half hour of the week.
