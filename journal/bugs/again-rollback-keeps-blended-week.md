# A roll-back kept the week as the bad map had blended it

Status: fixed. Found by a tester (a model) in 0.10.0, before its release.

**Seen.** A road took 144 s in one direction's rush and 48 s in the other's. After a map that made it a side street, and a roll-back, both took 96 s. So did two stretches of 162 s and 37 s that a map had joined.

**Cause.** A roll-back took from the former week only the weight that had gone missing. Blending keeps all weight.

**Fix.** The owner carries the former week to the other map and back once more, which gives its echo. The real week differs from the echo by what was learned on the other map, and only that is added to the former week.
A flow whose roads have learned nothing gets its former hours exactly.

**Tests.** `CarriedWeek.ARollBackPartsRushesThatTheOtherMapBlendedAndKeepsWhatItLearned`, and `test_a_roll_back_parts_the_weeks_of_roads_that_a_map_joined` in history_test.py.

**Cost.** A roll-back carries each week three times in place of once. A road whose echo has lost over a tenth of its weight gets its former mean, without what the other map learned of the longer road that it was part of.

An echo of the region's own week was not enough: a road that was joined across a border came back 18% wrong, and with that rule still 46% if it was over nine tenths of the joined one.
So the owner also fetches its neighbours' former weeks, and echoes those of their squares that can come back to it. That is `test_a_roll_back_parts_a_long_road_from_a_short_one_of_another_region`.
Its time and memory were not measured on a large map.

Taking the former week whole was rejected, as it drops all that was learned since the switch. So was topping it up by weight: a busy road's weight is at its cap, and would hide the same.
