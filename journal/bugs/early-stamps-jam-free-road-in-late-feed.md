# In a late feed, a few fixes that are stamped ahead jam a free road

**Status:** open. A developer (a model) found it while fixing [the same fault in prompt feeds](early-stamps-jam-free-road.md). It was not tried on 0.11.0, but by reading, [counting each fix once](../each-fix-once.md) caused it too.

**How it shows.** All fixes come 45 s late, and each tenth has a time that is 50 s ahead. A free road gets 114 s of delay.

**Cause.** The wrong fix comes only 5 s before its time, so its times alone do not tell it from a prompt fix that has overtaken late ones. `Rewind` follows it in order of its false time.

**What might fix it.** Its place does tell, as it lies between those of the fixes that came just before and after it. That has not been tried.

**Test.** `FixOrder.NorDoTheyInALateFeed`, which is expected to fail.
