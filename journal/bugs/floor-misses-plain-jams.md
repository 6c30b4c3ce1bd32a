# The floor misses some jams that its promise covers

Open. Real nodes were fed scenes in which three cars drive up and then stand for five minutes, with nobody passing. A check
worked out from the cars' true paths when the promise was due, and compared a `Route` with free flow. Each scene ran once
on each cluster. The causes are guesses from reading the code.

| Scene | Delay once due | Likely cause |
|---|---|---|
| The cars stand 85 m apart, and the first is past a roundabout of radius 22 m | None | A corridor ends at the roundabout, and all three must be on one |
| The same, where a named road turns a right angle and a side street goes straight on | 4 to 11 s; 50 to 55 s with the cars 8 m apart | The corridor follows the side street |
| They are heard for only 115 m before they stop, every 10 s, on a ramp or beside a frontage road | None on the ramp; fades to 3 s beside the frontage road | The first fix may leave under 100 m heard, so these may lie outside the promise. The loss meter also wants two fixes on the way in |
| Fixes have no speed or heading, and other cars drive freely on a frontage road 12 m away | 22 s | Those cars are matched to the main road, and count as passers |
| Three cars stand on a living street, and the map is switched and then rolled back | 70 s, then none | The floor's cars are not carried over whole |
| They stand 80 m apart on OSM way 513983770, a motorway in San Francisco, with bare fixes every 15 s | 1 s | Not examined. The exception for ramps may apply |

All but the living street fail alike in 0.10.0, which was not tried with a switch. In San Francisco the promise held in 111 of 112
random scenes, with and without killed traffic nodes. With 0.10.0 it held in 105.

Three standing motorbikes give cars and taxis no delay, in both releases. The manual now says so.

The floor's cars now [cross a map switch whole](../summary-takeovers.md#the-floor), which settles the living street.
[The second floor](../jam-floor.md#on-any-way-that-a-car-can-drive) mends the roundabout, the bend and the frontage road. It still misses 3 of 1,170 random scenes, which the manual reports.
