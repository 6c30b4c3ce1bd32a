# Speeds and ages from one composition

## The problem

Taxis' and motorbikes' speeds were blended in one place, and their ages worked out again in three. The cars' traffic reached them a snapshot late. Of 442 bug files, 39 had taxis, motorbikes
or loans in their names, and 28 had vendors. Profiles were told apart by name in 14 files.

## The design

| Part | Job |
|---|---|
| `base/profile.h` | One row for each profile: its labels, its family of access rules, its OSM keys and size, and its list of sources |
| `snapshot/source_dates.h` | What a region's speeds rest on in each square. Owners and readers share its one rule for where old probes are kept |
| `ingest/sources/compose.h` | A pure function. It makes one choice for each square, from which both the speeds and the date follow |
| `ingest/sources/cars_seals.h` | Reads the cars' seals as sources |
| `snapshot/publishing/seal_orders.h` | Asks the cars' regions first, and the others once those have answered |

The stored forms did not change, so nothing waits for a feature level, and owners of either release can read each other's seals.

Vendors and the week are **not** separate arguments of `compose`. The estimator weighs each probe against them, and jams are found against that result, so they enter a region's own traffic before it.
Taking them out would have meant rebuilding the estimator. The seam that this leaves is where the seeded test found its bugs.

A new profile is a row, an enumerator, and perhaps a family of rules. A truck is the cars' family with other keys and another size, and with `kCars` as a source. Vehicles that are named when a map is built will need their rows in the map.

## The same snapshot

The plan was for one owner to compose all of a metro's profiles, so that nothing is lent. It was not built.

| Option | Outcome |
|---|---|
| One owner for a metro | Regions that share a square need each other's dates. On four maps (Porto and Malta in small regions, a generated continent, and eight generated metros), that chained all 9 to 30 regions into one group |
| One node for a region and its twins, and seals for the neighbours | Two ways to get a source, with every rule for late ones kept, and three times the memory on one node |
| Owners call each other | A new owner whose peer is down, or is of 0.10.0, still needs the seal. Two ways again |
| **The leader asks the cars first** | Chosen. One way, in about 30 lines. A late region of the cars holds up no other for over 1.5 s |

We guessed that a taxi region's roads would lie in several of the cars' regions, as each profile is cut alone. On those maps none of 50 did. Nothing guarantees that, and it is the squares that chain regions.

So the cars' seals still store their traffic from before any override (`KME1`), and the others still record what they took (`KLN1`) for an owner that starts after an outage.
The cost is that a round on a map with taxis lasts as long as two seals in turn. The wait is skipped where a region's last seal took over half of the round's patience, and those regions are a snapshot behind, as before. It has not been timed on large regions.

We first deleted the rule that [lays a new vendor's file at once](bugs/vendor-file-gives-taxis-free-flow.md), as the wait made it needless. That would have brought the bug back for just those large regions. It is now a step in reading a late seal.

## A file of unknown age

A vendor's file from a backup was dated by the calendar, and so was too young if that was behind the old cluster's. One from before every ingest node restarted dated no place, but could lie for any time beneath fresh probes, unmarked.

| Option | Outcome |
|---|---|
| It dates no place | Its speeds still reach answers that probes or another vendor date |
| Leave it out | Safe, but a restart of a lone node would put free flow in place of its speeds, in answers that are marked anyway |
| Mark its region until it is nine minutes old | Breaks the promise of recovery within 20 s |
| **Use it, marked, until there is anything of known age** | Chosen, and since then [kept only for backups](senders-clock.md). The seal lists it with a date of 0, and it goes with the region's first new batch or file |

A region with no probes of its own, whose places its neighbours date, is marked for one more round.

## The test

`SourcesOnSeeds` draws two vendors' files, slow seals, two fleets, lost feeds, pauses, power cuts with stopped clocks, map switches and steps of the calendar. Every file has its own speed, so the oracle
reads from each road which file it came from, and compares each unmarked answer with the simulator's true time. It found these:

| Fault | Fix |
|---|---|
| After a restart, a vendor dated a place at once, though its probes' speeds from seconds before the restart had not gone | An undated place gives way only once its last time is old, as any other does |
| The first seal under a vendor still had the zone's old pace, as each estimate goes by the paces of the one before | The pace is reset with the evidence |
| A motorbike region used an old file of the cars from before a power cut, while a neighbour that had kept running dated the square | The cars' files from an earlier run are passed on as of unknown age |
| With slow seals, a taxi region used the cars' file of unknown age in a square that a newer file dated | That mark is passed on, unless only the region's own probes date anything |
| A motorbike's answer was younger than a file that it used. One seed showed it, and stopped doing so when other changes shifted its draws | By reading, a newer file could date a square where the probes had prevailed over an older one. The oldest now decides. That case has its own test |

A zone that nobody is driving now forgets all its evidence when a vendor takes over, also if its feed was too small to count as lost. So a few rural probes are forgotten under a vendor when a region starts from a summary.

One failure was the oracle's: a jam may stay beside a vendor for nine minutes, as the manual says.
Another was at first taken for that too. A road that began in another place kept its old probes' speed in a place that a vendor dated. But a road can be kilometres long, and `VendorBorder` showed 22 km/h for 36 under the vendor's age.
A zone now gives way to a vendor in any place that its roads touch, as an old jam already did.

| Planted bug | Caught by |
|---|---|
| The newest file in use dates a square | 6 of 6 seeds |
| The cars' files are left out of a taxi's dates | The 3 of 6 seeds with slow seals |
| A restored file is dated by the calendar | 6 of 6 seeds |
| The cars' old speeds are never dropped | None of 12. No age is then too low, as their old jam dates its square |

The second was not caught at first. Half of the test's files named profiles, which a vendor's may not, and it ignored the refusals. Nor did it have slow seals.

## Lines

In `src`, about 760 lines went and 1,010 came, so **the code did not shrink** by the 1,000 that were estimated. The rules of composition were restated and not deleted, and the table and the files of unknown age are new.
Outside the table, the lines that name a profile other than the cars fell from 18 in 14 files to none. 56 lines name the cars, nearly all as the default or as the source for others.
