# Two waiting taxis jammed a free street more often

Status: undone with its cause. Found by a tester (a model).

**Seen.** Two taxis waited 150 m apart, and one rolled 16 m. The street had a flickering delay of over 60 s in 12% to 23% of answers, for 2% to 4% before.

**Cause.** [The sums for young jams](../jam-sums.md#the-second-design), which are not served. What is left is the known fault of [cars that wait at a kerb](traffic-kerb-stops-show-as-standstill.md), which has its test.
