# In a map switch, a speed override took just over 10 s

Status: fixed. Found by a tester (a model) in the check of the promises: seed 93000 broke O2 in one list, 24 s after a fault in a roll-back.

**Seen.** That record is gone, and two repeats kept O2. But in their switches, and only there, it took 9 to 10.0 s from the start of a round until the next round's snapshot was in service. That is the longest wait of an override.
In a switch of seed 93001, on cores that other tests shared, it took up to 10.9 s for a minute, and that broke O2, O3 and N8.

**Cause.** An override that just misses a round waits 5 s for the next. Once a switch is due, that round waits up to 4 s for the next map's seals. Coming into service takes 1.75 s and the staging. The sum is over 10 s if the next map's owners are slow, as they were
[after that fault](strict-next-map-slows-recovery.md). A closure gets an early round.

**Fix.** A round with a new order waits for the next map only half a second longer than for the served one, and never over 3 s. The fear was that a large map's switch would then never end under a stream of overrides.
It does end, as the next map's seals [now stand from round to round](../ending-a-switch.md), and take new overrides by reseals.

**Tests.** `MapSwitch.AnOverrideShowsInTimeThoughARoundWaitsForTheNextMap`, which was an expected failure, and `MapSwitch.ItEndsUnderAStreamOfOverridesThoughSealsAreSlowAndEachShowsInTimeAndForGood`.

**Cost.** A switch can take one round more.
