# Beside a ramp, a few cars on the shoulder can jam a free motorway

Status: open. Found by a tester (a model) while trying to break [the fix for hidden standstills](traffic-free-ramp-hides-motorway-standstill.md).
That fix caused it, and no release had it.

**Seen.** Four cars stood on the shoulder, and a probe passed at 100 km/h every 20 or 40 s. Nobody drove the ramp, 7 to 14 m away.
In 5 of 12 cases the motorway showed a delay of 307 to 695 s, in some for as long as the run lasted. Before the fix none did.

A queue on the ramp also shows on such a motorway, under a GPS error of 5 m or more. Before the fix it came and went, with up to
191 s. Now it often stays, with 215 to 335 s. In those cases release 0.5.0 gave a few seconds, but it failed where GPS was better.

**Cause.** `Ramps::weigh` drops passers until their fading evidence outweighs the cars that are held up. Few passers with poor
GPS, or in the lane next to the ramp, seldom get there.

**Test.** `Ramps.NorAreTheyWherePassersAreFew` is expected to fail.
