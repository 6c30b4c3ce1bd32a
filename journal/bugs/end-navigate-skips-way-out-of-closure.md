# `Navigate` skips the way out of a closed road

Status: open. Found by a tester (a model). 0.9.0 has it.

**Seen.** A driver with a trail is on a closed road. The route turns round, and later follows a street 45 m aside. Of its 1,110 m, `Navigate` says that 545 m are left. With 5% of Porto's ways closed, 55 of 13,146 new routes were over 80 m off.

**Cause.** By reading: `Finder::find_remainder` tries the start for a trail only if no later part fits.

**Tried.** Nothing yet.

**Test.** None.
