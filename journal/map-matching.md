# Map matching

## The problem

Fixes 1 to 30 s apart, with an error that persists, must land on the right road 97% of the time at 4 m of error and 85%
at 35 m, at a million fixes a second a core. OSRM's matcher does 62,000 (the starting design's measurement). The first
version was committed before the simulated world's GPS model, and tuned only afterwards, on seeds 1 to 9 of Porto and of
the generated map of 200 k segments. Figures here are for seed 1 and a fix every 4 s, as **generated / Porto**, on a
sample of the drivers. [A later entry](manual.md#accuracy-of-matching) has those for other seeds.

## Decisions

**Walk the roads, and do not look up candidates.** The textbook model finds candidates in a spatial index and then
searches between each pair. Walking onward from each hypothesis does both at once, on 32-byte straight pieces. The index
is used for about 2% of fixes, most of them a track's first. The textbook look-up was not built.

**Carry the GPS error as a state.** Each hypothesis has a Kalman filter over its distance along the road and the bias.

| Model of the error | Right at 4 m | Right at 35 m |
|---|---|---|
| New in every fix, as in the textbook | 98.3 / 98.5 | 79.9 / 84.9 |
| A bias with a memory of 10 s | 98.7 / 98.9 | 85.0 / 87.5 |
| Of 20 s (chosen) | 98.7 / 98.9 | 85.4 / 87.4 |
| Of 60 s | 98.6 / 98.9 | 83.2 / 86.6 |
| 20 s, with no allowance for jumps | 98.7 / 98.9 | 84.0 / 86.9 |

All rows are today's code with other constants in `receiver.cc` and `motion.cc`. The world's own memory is 30 s, and it
too is a first-order process, which flatters this design. That 10 s and 60 s do nearly as well is some comfort.

**Decide at once.** The first version held up to three fixes back for later ones to settle (commit 59a58bf).

| Longest wait, Porto | Fix every 4 s: at 4 m, at 35 m | Every second |
|---|---|---|
| None (chosen) | 98.8, 82.3 | 98.2, 80.9 |
| 2 s | 98.8, 82.3 | 98.6, 81.7 |
| 8 s | 99.4, 84.8 | 98.6, 81.8 |

An acknowledged fix must reach answers within 10 s, of which the snapshot takes 7, so 8 s was too long and 2 s gained
nothing. Dropping the wait halved a hypothesis to 44 bytes and removed all tracking of what is undecided.

## How 35 m got from 62% to 85%

| Step | At 35 m |
|---|---|
| As first written | 62.6 / 74.6 |
| Average the claimed accuracy, allow for a new bias, widen the beam | 78.0 / 82.3 |
| Decide at once, prefer halts near junctions, and tune | 77.9 / 83.9 |
| Let a heading show a turn that the position has not reached yet | 81.0 / 85.1 |
| Shrink the variance when a car is held at the end of a piece | 82.3 / 86.2 |
| Judge jumps from heading and speed alone, in one pass; cap the learned error; tune | 85.3 / 87.3 |

The wrong guess was that constants were the trouble: two rounds of tuning them gave two or three points each. The clue
was that a *lower* weight on headings scored better, though they are the best evidence there is. The search was throwing
away the road after a turn whenever the position had not got there yet.

A speed estimated from matched positions fed on itself. Phones with no speed, at one fix a second, fell 40 m behind while
the bias took up the slack. It now comes from the fixes' own steps.

## Where the limit lies

Downtown blocks on the generated map are 60 m wide, so a path one block over fits 35 m of error almost as well. At 35 m,
moving cars with heading and speed are right 91% of the time, standing ones 85%, and phones with neither 67%. Twice the
beam gives 85.6 / 87.2. With fixes 15 or 30 s apart the target is missed, at 76 to 80% and 71 to 75%: the error has
changed by the next fix, and the path's shape is lost. Twice the hypotheses gave under 0.2 points there, and a
breadth-first search lost 1 to 3.

## Speed

`kestrel_bench traffic`, on one core of a shared 32-core AMD EPYC VM whose load average was 20 to 75, so these are noisy.
They include unpacking, and an estimate every 5 s.

| Version | Map | ns a fix to match | Fixes a second |
|---|---|---|---|
| Deciding at once, with a second pass for jumps | 2 M | 1,663 | 583,000 |
| One pass; no look-up for a single stray fix | 2 M | 1,206 | 799,000 |
| Stop at a piece that fits; a queue for a heap after short gaps; huge pages | 2 M | 903 | 1,029,000 |
| The same, with 6 M drivers | 20 M | 794 | 1,192,000 |

The last row is 1.25 cores for 1.5 M fixes a second. Before the third step, a fix visited 3.6 pieces at 4 m of error and
20 at 35 m, so the tenth of the cars that are downtown cost two fifths of the search. Fixes 15 and 30 s apart cost about
three and six times as much each. A track takes 256 bytes and its hypotheses; fixes are sorted by track, and each is
prefetched in four steps.

An estimate takes 17 ns a segment, not the few that were planned: about half is the one pass over 32-byte records, and the rest is
finding jams. That is 0.07 cores at 20 M segments, so it was left.
