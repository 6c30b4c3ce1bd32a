# A driver on a motorway from beyond the map was put on another road

Status: fixed. Found by a tester (a model) while testing 0.5.0.

A road that comes in over the extract's edge cannot be reached, so it has the island mark, which cost a driver on it
500 m of penalty. One mark served sources and targets alike.

A source with a heading now has no penalty on an island segment that leads off its island. `Map::open` finds those, so
the file's format stays, and old maps gain too. With a driver in the middle of each such main road of over 15 m, 32 of
64 times on Porto were over a minute wrong, and 2 of 3 on Malta. Now none is.

Cost: opening a map takes one more pass over its segments. A point with a heading on such a road is placed differently as
a source and as a target, so its time to itself is not 0. A point with no heading is still an address, and avoids it.

Test: `Placing.ARoadThatOnlyLeadsInTakesDriversButNoPickups`.
