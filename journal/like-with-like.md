# Ages that compare like with like

This changes [the quorum of drivers](quorum-of-drivers.md). The usual drivers are those under way at once. The quorum was filled from
all ids of the last ten minutes, so drivers who take turns, or change their ids, hid a loss of 85%.

## The choice

A place's time is now no later than the last tick at which a quarter of the usual were under way. Ticks are exact, need no ids and were
in the census already, so no format changes. Sightings still give the second, and the least of three drivers.

A tick is complete only once its drivers' next fixes are in. So a quorum that was sighted within 10 s needs none. Over 32 drivers are
estimated, so that takes twice the quorum if the census has any earlier tick.

## The margin that chance needs

The usual number is the least of a minute's ticks, and at first one good tick in ten minutes kept any place fresh. Both work for freshness. If the
drivers that are left are under way independently, with a mean of m at once, the best tick has about m + 2√m. By that estimate, a loss shows
throughout where it is at least this:

| Usual drivers at once | 400 | 100 | 40 | 12 |
|---|---|---|---|---|
| Loss | 80% | 83% | 87% | 92% |

That was still unlike with unlike, and `AgesOnSeeds` failed on 5 of 200 seeds. Each left 9 of 60 waiting cars, of which five were briefly under way at once, against a usual 20.
So up to a quorum of 32, a tick now counts only if no tick of the minute before had fewer, outages aside, or if it has twice the quorum. All 200 seeds pass. The table is now an upper bound for such fleets.
The same rule for larger ones was dropped: a whole feed that came back took over 10 s to date its place.

Some margin must stay. Remains that keep a quarter of the usual under way for a minute send the same fixes as a whole fleet in a lull.

A fleet whose drivers never wait has no such margin. An owner that has no ticks at all, as after a seal of 0.8.0, goes by the sample once.

## Measurements

[The docs](../docs/measurements.md#accuracy) have the figures of `kestrel_bench feed-loss` on San Francisco's cabs. A pickup is a cab's first hired fix after one that was not.
With an id for each fare, a cab takes a new one at each such fix. 0.9.0 degraded 0.016% and 0.010% of the healthy feed's pickups, and 98.6% with 95% lost.

The figures were measured again before and after [the fixes for rare batches](bugs/ages-ids-of-few-batches-hide-loss.md), which moved none by over 0.05 points. Those by cab were as recorded.
With an id for each fare, 95% lost gave 99.1% in the second week, for 99.3%, and 85% lost gave 88.3% and 87.0%, for 89.9% and 88.5%. The ids were made anew, and their hashes choose who is lost, which probably explains that.

The healthy first week once seemed to rise from 0.018% to 0.084% with [the fixes for young and late feeds](bugs/traffic-young-feed-hides-its-loss.md). That was the list of pickups.
The figure comes back exactly if each cab that is already hired at its first fix counts as a pickup. Of the 114 that are then degraded, 98 lie before the trace is 80 s old, when no place has an age yet.

| | One tick dates a place | A minute does, in a small fleet |
|---|---|---|
| Healthy pickups that are degraded, second week | 0.022% | 0.026% |
| With 95% lost, first and second week | 99.3%, 99.3% | 99.6%, 99.4% |
| Time with an alarm on the healthy feed | 0.25%, 0.37% | 0.37%, 0.55% |

## Vendors

| A file that is over ten minutes old | Why not |
|---|---|
| Degrades the places that use it | A stuck vendor would degrade a town whose probes are whole |
| Is left out at ten minutes | Seals take seconds to come into service, and that town would be marked meanwhile |
| Is left out at nine, as a jam is (chosen) | |

## Wrong guesses

- That a quorum without a tick matters only in the last 10 s. A new owner whose feed stopped just after it began called its place 10 s too old, which `StepBack.MakesNoSilentTownYoungerUnderANewOwner` showed.
- That a trip could pass a square if its ends' distances from it add up to its length. Each end has its own nearest point, so a straight trip was marked by a dead place 400 m beside it. The way must now touch one point.
- That a matrix need not name a vendor whose place is fresh. A route through that place does.
