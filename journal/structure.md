# The structure of the code

The question was whether a newcomer can follow one probe and one matching call without doubling back. Both were read
from the socket to the answer, and then the other modules, the tools and the scripts. The folders already formed a
ladder with no cycle, and few functions were over 35 lines. What stood in the way was logic that had been written more
than once, in modules that were built at the same time.

## Faults that the copies hid

| Fault | Cause | Test |
|---|---|---|
| `evaluate` replayed bicycles, and fixes at 0,0, as cars | It turned probes into fixes by rules of its own. It now uses the intake's | `Trips.LeavesOutWhatAClusterWouldNotCount` |
| `--degraded-after nan`, `--snapshot-period nan` and other options in seconds passed their range checks | The tools had a check that refuses NaN, and the services used CLI11's, which does not | `test_options_that_would_break_a_promise` |
| `kestrel_bench snap` timed `roads_near` with a prefetch that the matcher never makes | Only the benchmark still called it. The rows for nearby roads in [snapping](snapping.md) had its help | |

## What now stands once

| Logic | Stood in | Is now in |
|---|---|---|
| Reading a number, or splitting text | Seven places | `base/text.h` |
| Writing a file aside and renaming it | Six, of which only three synced it and none synced the folder | `base/draft_file.h` |
| Which error codes mean silence, or may pass | Seven | `base/error.h` |
| Reading `LON,LAT`; wrapping a longitude | `sim`, twice in `cli`; `base` and `map` | `base/geo.h` |
| A message's point or position in the map's terms | `query`, `api`, `check` and `bench` | `client/points.h` |
| A route's length once its gaps are filled | `query` added it up again after `overlay` | `overlay::splice`, by `map::Path` |
| What the engine asks of a job | Three headers, each pointing to a fourth that did not say | The concept in `query/job.h` |
| Making a command's options and keeping them alive | Every command, in one of two styles | `cli::Command` |

## What was taken apart

- `Search::Scratch` was named for memory and held two search methods. They are now `TripSearch` and `ThinSearch`.
  `Search::fill` did two things, and is now two functions.
- `src/overlay` had 34 files in one folder, of which other modules need three headers. The rest is in `cells/` and
  `search/`. Customization included a header of the searches for one helper, and no longer does.
- The region grid left `build_regions.cc`, `map info` left the summary that `map build` shares, and OSRM's `nearest`
  left `table.cc`.

A generated extract of 200,000 segments and its map are the same byte for byte. Wall times on the busy machine varied
by a third, and at first suggested that the searches had slowed. Cachegrind, on `kestrel_bench overlay --seed 1`, counted
1.7% more instructions, and showed by function that they were in drawing the calls, which had changed meanwhile.

## What was dead

Little was: `Report::merge`, `World::jams`, `prefetch_roads_near`, `Directory::my_regions` and three includes. They were found by listing, with `nm`,
the functions that no object of the program refers to, and with `clang-include-cleaner`. A count of each protobuf
field's readers and writers, and a search for each option in the docs and tests, found nothing to remove.

## Weighed and left

| What | Why it stays |
|---|---|
| `check` has its own Dijkstra and adds up paths itself, and `tests/overlay` has a third search | A checker that shared that code would share its faults |
| Small `--json` outputs are written with `fmt` | As messages they would leave out zeros and quote large numbers, which scripts would notice |
| Two `quantile` functions | They round the rank differently, and each is behind published figures |
| `traffic` has its own flat frame, and its own prefetch of a range | They are in the matcher's innermost loop, in `float`, and touch fewer cache lines |
| `import` has its own splitter | It trims each item, and only spaces. The common one would read some tags differently, and so change maps |
| `prepare` joins towns without Boost's disjoint sets | Which of two towns absorbs the other matters, and each carries sums |
| `ok ? this() : that();` as a statement, in about twenty short handlers | One line that reads aloud is clearer than five. The long and the nested ones became `if` |
| `Client::counters`, which nothing here calls | It is in a released header |
| The store's `Node` builds twelve parts and takes them through its phases | The order of those phases is the safety argument, and is best read in one file |
