# Timing the features that nobody had tuned

The matching call had benchmarks and little else did. `bench/features` [times everything](feature-table.md), and
counts the CPU time of server threads apart, since that is what matching calls wait for. Figures are single runs on a
shared, busy machine, in milliseconds of CPU unless marked.

| Gap | Cause | Change | Before | After |
|---|---|---|---|---|
| 1,000 x 1,000 in JSON, sent to a node that lacks the region (2 M segments): on server threads | That node read the reply and wrote the JSON on a server thread | It passes large calls on from a thread for large calls | 63 | 16 |
| The same with distances, through the OSRM API | | | 165 | 22 |
| 10 x 10 with distances (20 M): on server threads | It counted as small, by its pairs | Distances to several targets count tenfold | 4.6 | 0.2 |
| 50 points 5 to 10 km from a road (Porto) | The search tripled its reach, and then opened every tile within it | Nearest blocks first, and no tile beyond the best score | 4.6 | 0.7 |
| 10,000 such points (20 M) | | | 1,122 | 270 to 403 |
| A speed file of 500,000 rows (20 M): the wait | A hash look-up for every point and segment of the map | A bit filter on ids, and a sorted array | 7,786 | 2,828 to 4,587 |
| The same: CPU | The slow call was hedged to other ingest nodes | | 20,674 | 3,067 to 5,529 |
| An OSRM table of 1,000 x 1,000 (Porto) | Each number was printed as the shortest double | Printed as an integer | 109 | 69 |
| A route of 500 points and its coordinates, in Python (Porto): the wait | The polyline was decoded letter by letter | NumPy | 74 | 35 |

**Wrong guesses.** Points off the map looked dangerous, and cost 3 µs each, since empty blocks are not in the index. The
dear ones are those that just reach a town. Parsing a large JSON request on a server thread looked dangerous too, and
10,000 points take about 2 ms.

**Not chosen.** A matching call with distances holds its thread for 3 ms in a city and 11 ms across the country. On a
thread for large calls it would wait behind whole matrices and be the first to be shed, so it stays. The cure is a
cheaper way to lengths in the search itself.

**Left.** What remains of a large speed file is cache misses, when its rows come in random order. `explain` runs a plain
Dijkstra, so a trip across 20 million segments takes 5 to 8 s. Starting that map takes 22 s.
