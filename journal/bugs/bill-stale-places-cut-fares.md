# A phone that repeats stale places had its fare cut

Status: fixed. Found by a tester (a model). [The fix for frozen places](fare-frozen-position-is-no-gap.md) made it worse.

**Seen.** A phone reported every 15 s, and renewed its place every 60 to 90 s. Of 2,009 traces of Porto, 64 were cut or split, and over 300 m short. With no repeats, 17 were.

**Cause.** Repeats were dropped only before a step that was out of reach. So a true place could be left alone, 15 s after the repeats of the one before, and seemed a stray.

**Fix.** Once a trace shows that its phone freezes, every long run of repeats that a new place follows is dropped. Now 18 are cut.
Timing the leap to a run of strays from the first fix at its place was tried first. It changed none of the 64, and billed strays after a stand.

**Tests.** `Fare.IsTheSameWhetherOrNotAPhoneRepeatsItsStalePlaces`.

**Cost.** In such a trace, a true stand is followed as a silence. With a new place every two minutes, 11 of 268 other trips are over 300 m long, up from 2. Those that are as much short fell from 102 to 14.
