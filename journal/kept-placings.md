# Keeping lone points' placings

## The problem

Placing 51 lone points takes 20 to 25 µs of a matching call on a crowded machine. [Its misses already overlap](placing-speed.md), and Porto, whose map fits the cache, takes as long as the 20 M map.
So no more prefetching can help: what is left is arithmetic and branches that no predictor can guess. Only not placing a point is cheaper. [Hints](sealed-hints.md) do that, but
callers of the OSRM interface and simple ones send none, and [dispatch asks about one fix](platform-load.md) two to four times.

## The design

A process has one table of 2^20 entries of 64 bytes, and a pin has one slot. An entry holds a snap of up to four positions, and the range of segments whose turns placing has read.
As with a hint, it is used only while no barrier lies in that range, so it outlasts snapshots. The map's id is in the key, so nothing is ever cleared.

| Question | Chosen | Not chosen |
|---|---|---|
| Sharing | One table, as the next call about a driver comes to any thread | A table for each thread would divide the hits by the threads |
| Races | The last word is a seeded hash of the pin and of the other words, so a torn entry is a miss | A sequence lock needs a locked instruction for each write, and room for the key |
| Callers who never ask again | A thread looks up a sixteenth of the pins, chosen by place, until a quarter of those are found | Always looking up cost them 2 to 4 µs |
| Single trips | They pass the table by | A look-up would be one more miss in a row |

The sample has the first 4 MB to itself, and the other 60 MB are not touched until it pays.

## Results

These are µs to place the 51 points of a call of the load tool on the 20 M map, with 1,500 random loads between calls. A point that comes again is one of the last 2,000 calls'.
The two versions took turns in one process, at a load average of over 100. No sampled placing differed.

| Points that come again | Not kept | Always looked up | As shipped, with the sample |
|---|---|---|---|
| None | 20.3, 20.2, 20.8 | 24.1, 22.4, 24.8 | 19.5, 19.8, 20.5 against 18.5, 18.4, 20.6 |
| Half | 21.1, 21.5, 20.2 | 16.5, 15.3, 15.9 | 17.6, 15.3, 15.0 against 21.1, 19.9, 20.7 |
| Three quarters | 21.9, 22.1, 21.9 | 11.5, 11.7, 11.5 | 11.7, 11.8, 12.5 against 19.4, 21.6, 19.1 |

The load tool's plain calls never come again, so they gain nothing, and the plain row of the targets does not move.
The table holds a fix for about 4 s only up to some 250,000 new points a second, or 10,000 matching calls at half reuse. A busier node finds fewer (an estimate).

**The limit.** A hit is one overlapped miss and about 100 instructions, so 50 take about 2 µs, and the pickup's own four misses in a row take 2 to 3 more.
At half reuse that gives 13 µs against the 15 to 18 that were measured. A batch of 25 pins waits for as many rounds of misses as one of 51.
