# Snapping and the spatial index

## The problem

A matching call snaps 51 points with cold caches, and the whole call has 80 µs. The starting design measured snapping
as 37% of OSRM's table time. The aim was 0.4 µs a point, and a million look-ups a second for the matcher.

## Options

Only the last was built; the others were judged by counting cache misses and bytes.

| Option | Verdict |
|---|---|
| An R-tree over roads | A chain of dependent misses down the tree, then more for each candidate's segment, road and points. Hard to overlap across a batch |
| A grid of road ids | Short to reach, but three more misses for each candidate |
| Tiles with whole 32-bit coordinates inline | 28 bytes a piece |
| Tiles with 16-bit coordinates inline, long lines split once for all tiles | Chosen: 20 bytes a piece, and 26 bytes a segment on the 20 M map (46 on Porto, whose roads bend more) |

Pieces are not clipped to tiles, so a piece has the same ends, and the same distance to the bit, in every tile. The
kernel keeps whole units until the last step, so roads that meet at a junction tie exactly and no tolerance is needed.
Cosines come from a polynomial, because the C library picks its code by processor. Tests compare the index with a search
of every road at five places on Earth, and all vector widths with each other.

## Attempts

Nanoseconds a point in batches of 51, by `kestrel_bench snap`, on a busy shared machine.

| Step | Porto | 20 M |
|---|---|---|
| First version | 482 | 785 |
| Tiles of half and a third as many pieces | 453 and 630 | |
| Prefetches that really run | 232 | 294 to 406 |
| Pieces fetched three points ahead, not all at once; no library sine | | 274 to 301 |

A last run with fresh seeds, at a load average near 90 on 32 cores:

| Nanoseconds a point | Porto | 20 M | 60 M |
|---|---|---|---|
| In a matching call | 375 | 322 | 431 |
| Alone | 531 | 940 | 1,341 |
| One of a pair | 441 | 605 | 834 |
| In a batch, up to about 200 m off the road | 701 | 727 | 1,102 |
| The 6 nearest roads within 25 m | 372 | 357 | 479 |
| The same within 50 m | 583 | 561 | 721 |
| The same within 100 m | 1,034 | 1,122 | 1,404 |
| Regions near a point | 12 | 34 | 41 |

A point alone waits for its three misses one after the other, so single trips pay about twice what a batch does.

## Wrong guesses

- The kernel took 30% of the time, and we blamed a stalled store of its mask. The profile of its instructions put 77% on
  its two loads, and the object file had one prefetch instruction where four were written: g++ 12 takes a function that
  only prefetches for one without effect, and deletes the calls. `base/prefetch.h` prevents that.
- Smaller tiles do not help. They add copies and tiles a look-up, and a vector measures 16 pieces at once anyway.
- A point beside a bend could get one segment twice, a unit of offset apart. Ties now keep one position a segment.

## The rule

The penalties in [docs/snapping.md](../docs/snapping.md) were set by reasoning about road widths and GPS error, and are
checked on drawn maps. They were not fitted to recorded trips. A filter on heading was ruled out from the start: it is
what sends other engines' drivers on long detours when a phone's compass is off.
