# Ages that compare like with like

This changes [the quorum of drivers](quorum-of-drivers.md). The usual drivers are those under way at once. The quorum was filled from
all ids of the last ten minutes, so drivers who take turns, or change their ids, hid a loss of 85%.

## The choice

A place's time is now no later than the last tick at which a quarter of the usual were under way. Ticks are exact, need no ids and were
in the census already, so no format changes. Sightings still give the second, and the least of three drivers.

A tick is complete only once its drivers' next fixes are in. So a quorum that was sighted within 10 s needs none. Over 32 drivers are
estimated, so that takes twice the quorum if the census has any earlier tick.

## The margin that chance needs

The usual number is the least of a minute's ticks, and one good tick in ten minutes keeps a place fresh. Both work for freshness. If the
drivers that are left are under way independently, with a mean of m at once, the best tick has about m + 2√m. By that estimate, a loss shows
throughout where it is at least this:

| Usual drivers at once | 400 | 100 | 40 | 12 |
|---|---|---|---|---|
| Loss | 80% | 83% | 87% | 92% |

A fleet whose drivers never wait has no such margin. An owner that has no ticks at all, as after a seal of 0.8.0, goes by the sample once.

## Measurements

`kestrel_bench feed-loss` on San Francisco's cabs, with a pickup wherever a fare begins. With an id for each fare, a cab takes a new one as a fare begins.

| Pickups that are degraded | Target | First week | Second week |
|---|---|---|---|
| The feed as it was | 0.1% at most | 0.084% | 0.022% |
| The same, with an id for each fare | | 0.018% | 0.019% |
| 95% of the cabs lost | 98% | 99.3% | 99.3% |
| 95% of the cabs 12 minutes late | 98% | 99.3% | 99.3% |
| 85% of the cabs lost | | 90.0% | 86.4% |
| 85% lost, with an id for each fare | | 88.4% | 87.9% |

The rows with 85% lost or an id for each fare are from before [the fixes for young and late feeds](bugs/traffic-young-feed-hides-its-loss.md).
0.9.0 degraded 0.016% and 0.010% of the healthy feed's, and 98.6% with 95% lost.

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
