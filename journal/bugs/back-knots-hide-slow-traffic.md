# Speeds in knots hide slow traffic

**Status:** fixed in 0.11.1. A tester (a model) found it in 0.11.0.

**How it showed.** Trackers that gave knots and no accuracy turned a trip of 327 s into about 200 s.

**Cause.** The test of a device's speeds allows a slack that grows with its GPS error. Wrong speeds make fixes fit badly, so that error was learned upwards until the slack hid them.

**Fix.** GPS error lengthens steps on the whole, so it is no excuse for a speed that is too high. Against those it now counts as at most 4 m. Trails keep the old slack, as their answers go by the version of the snapping rule.

**Test.** `Devices.AndWhateverAccuracyIsReportedWithIt`. Before the fix, five of its first 100 scenes lacked about 150 s of their delay.

**Cost.** None was measured. Traffic at nearly a third of free flow is still overstated by about a fifth once its speeds are set aside.
