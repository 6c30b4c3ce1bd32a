# A plain jam is missed if one of its three drivers rides a motorbike

Status: **open.** Found by a tester (a model) on 0.11.0. No fix has been tried.

**Seen.** Two cars and a motorbike stand in line on a map with both profiles. The road has 1 s of delay for both, where three cars give it 115 s or more.

**Cause.** A motorbike's fixes go only to the motorbikes' regions, and each region has its own floor. One sees two drivers and the other one, and `compose` joins only their speeds.

**Ways to fix it.** The cars' floor must see the motorbikes, and need one car among its three. Motorbikes then get that delay through `compose`.

| Option | What it takes |
|---|---|
| Send a motorbike's fixes to the cars' regions too, marked as for the floor alone | A new mark in stored parts, and twice the matching for motorbikes. They must count for no speed, age or pass |
| Give the cars' owner the held drivers of the motorbikes' last seals | No more matching, and a round's delay. Seals then flow both ways, and followers need those drivers as a step. This looks the better one |

**Test.** `MixedJam.ShowsThoughOneOfItsThreeDriversRidesAMotorbike` is expected to fail. It follows the fixes from the intake to the cars' estimate, so the second option would have to extend it.
