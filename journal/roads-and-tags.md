# Access tags, islands and toll booths

Eight wrong answers came from the import and from placing. Testers (models) found them, mostly by trying what other
routers' users had reported. Each was a sample of a kind, so each fix has a seeded test whose oracle is the plain
description that the random tags or roads were made from (`RandomTags.*`, `SnapTwinOnIslands`, `Placing.*`).

## Tags

Nearly all of these were silent: the importer did not know a key, and nothing said so. So the first change is that every
reader of a tag names what it does not understand, and `map build` counts those by key and value. On the four real maps
that gave 1, 0, 0 and 6 different tags for cars (Malta, Monaco, Porto, San Francisco). The commonest is
`access:delivery=no`, on 154 barriers.

| Kind | Rule | Rejected |
|---|---|---|
| Sizes | One table of dimensions (`vehicle.cc`) serves both keys and conditions. A limit is a timeline like any access rule, so hours, directions, modes and `none @ destination` come from the same code. A lorry needs only its row | Barring through traffic for a number that cannot be read. A slip in a bridge's height would cut a main road for cars |
| Seasons | They bar through traffic all year, as `no @ summer` already did, unless an access rule names months | Guessing months from the latitude. A pass opens in May one year and in July the next |
| `vehicle` on a path | It opens the path, as the hierarchy says | Letting it open motorways to bicycles |
| Barriers | More kinds leave the road clear. An unknown kind still stops cars, and is now named | Letting unknown kinds pass. The unknown ones on the real maps were `wedge`, `barricade`, `cliff` and `Stones` |
| Days | `M`, `W` and `F` are read. A rule with other unknown days keeps its times | Keeping the times after any unknown word, which may mean "except" |
| Garages | `location`, `level`, and a negative `layer` with a roof or on a parking aisle make a tunnel. Upper decks count as bridges | A negative `layer` alone, which says only that another way passes above |

Only the last row changed any way of the real maps: 1, 2, 8 and 44 ways. All but four are service roads. Building took
at most 4% more processor time for Malta, Porto and San Francisco, in one run each.

## A driver on a street that joins nothing

The island cost 500 m and a motorway nothing, so the driver went onto the motorway.

- A penalty for any motorway that is far from a fix was not built. It would move the poor fixes of cars that are on one.
- Version 6 of the rule acts only when a motorway, ferry or tunnel has won, and an island's street is over 25 m nearer.
  The point is then placed again with no heading, and those roads cost 500 m. Other points pay one comparison, or the
  load of one segment if they are over 25 m from their road.

Of drivers put on each island segment of a map (at most 900 a map), those moved over 25 m onto a motorway or tunnel were:

| | Malta | Monaco | Porto | San Francisco |
|---|---|---|---|---|
| 0.10.0 | 10 | 31 | 51 | 54 |
| Now | 0 | 0 | 1 | 0 |

The independent oracle agreed on all 164 points that the new rule took to be on an island.

## A booth's own road

`avoid` bars whole segments, so the booth needed a short one. The wrong guesses were these.

1. **A road of 1 m on either side.** Placing takes junctions under 6 m apart for one, so a stop at the booth arrived at
   one end, left from the other, and paid nothing. It is now 6.5 m.
2. **That nobody else would notice the new junctions.** OSM has no node there. The added point repeats the id of its
   neighbour, so rows of speed files for neighbouring nodes match as before. But a closure that named the two ends of the
   old road no longer matched, and a roll-back was refused, as the short road was not found in the old map. `NodeFinder`
   now follows a way over such cuts, and a repeated node is no anchor when maps are compared. The first form of that closed
   only one lane of a toll plaza, which showed on Porto.
3. **Always cutting.** Booths a few metres apart left slivers. A side is now cut only if no junction is within 13 m.

The earlier attempt had been undone for `GpsNoise`, and this one failed it too, at 0.103% against 0.1% on Malta. On 1.2
million junctions, 0.10.0 itself has 0.125% there, and the new maps 0.119%. The test had passed by its sample of 10,000.
It now searches only where a point's positions have changed, and so takes 300,000 in about the same time.

A tester (a model) then compared 0.10.0 and the new maps on drawn roads, and found that the added points still showed.

| Where | Seen | Now |
|---|---|---|
| OSRM's `nodes`, in annotations and `nearest` | A booth's id three times in a row | Each piece has the real nodes beyond its ends, and a piece that two drives share is written once |
| `override --at` and `--nodes` | Only the road up to the cut was selected: 374 s for 677 s at 5 km/h | The choice is extended across the cuts |
| Speed files and typical weeks | No row reached the booth's own road: 669 s for 677 s | An added point is no place of a node, so a row runs to the real one |
| Rows that overlap | Their order decided (677 s or 169 s), as a row's length was counted for each road apart. Rows of equal length did so on any road | A row's steps are counted over all its roads, and its nodes break a tie |
| A switch from a map without the cuts | The roads beside a booth claimed its metres, so its own road lost its override, traffic and week | An added point is no anchor for the adjoining road either |
| `speeds export` | Both directions of a booth's road had one key, so a join doubled its rows | The key has the nodes beyond |

`PlacingAtBooths.*` and `toll_booths_test.py` cover these. The same tester found that `seasonal` was read on ways but not on gates.

## One toll for one crossing

Dropping the booth at import would lose the toll of a trip that passes only the booth. Joining all stretches that are
close would make one toll of a bridge that is crossed there and back. So only a booth's entry is dropped, when the trip
has a toll road within 500 m or has just passed another booth. It works on the list of stretches, which is all that a
route across regions has. The Golden Gate now has one entry. A booth is known by its length, so a map must be built again.

## Shut gates

See [the bug](bugs/use-shut-gate-beats-open-one.md). No further trips were mended, and it shows why no fix can end the kind. A route now lists the shut ways that
it enters. The first try took every lifted ban for a shut road, but bans also stand before open roads that lead only to
shut ones. Maps now mark the shut turns that are banned as well, and only marks count.
