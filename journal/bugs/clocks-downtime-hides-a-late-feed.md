# Clocks that lose time in a power cut hide that much of a feed's lateness

Status: [fixed](../senders-clock.md#time-that-is-lost-in-a-power-cut) once a prompt feed is heard, within ten minutes of the restart. The rest describes the fault before that. It is the part of [an older fault](promises-slow-clocks-hide-a-late-feed.md) that the senders' clocks do not mend, and 0.10.0 has it too. Found by a tester (a model).

**Seen.** One town's fixes came 100 s late beside a prompt city's, and its answers were 104 s old. All nodes were killed, and came back with clocks that were 150 s slower than before.
After 7 s without power, the town's answers were 97 s old until the clocks were put right. After 31 s they were 74 s old. A step back with no power cut hid nothing.

**Cause.** [The senders are believed](../senders-clock.md) only up to a time that the calendar itself has had. No clock counted the time without power, so that limit is too low by it. Clocks that stand still in the cut show no step at all.

**Why the cases look the same.** Take right clocks that were down for no time, a prompt town, and a city whose gateway comes back with a fast clock. The nodes get the same fixes at the same readings of their clocks.
And if the late feed is heard first, as a backlog is, it looks like a prompt one until another comes.

**What could be done.** The timeline could keep how far the senders led the calendar just before the cut, and raise the limit by what that lead gains in the first minutes after it.
A gateway that was fast all along would then change nothing. Dates from before the prompt feed is heard would need a doubt of their own.

**Bound.** An age is too low by no more than the time without power, nor than the clocks are slow. From five minutes on, prompt probes are rejected, so those feeds are marked.
