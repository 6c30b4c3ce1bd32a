# A slow queue vanished once its first cars got through

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** A lasting queue of 80 m at 0.5 m/s, which cost every car 160 s, was answered as 0 to 10 s on half of
the roads.

**Cause.** The delay model took cars that move up and leave from the head for a taxi rank, and nothing bounded a moving
queue from below.

**Fix.** Once a car has queued through, `Bounds` holds each cell to at least what the latest cars lost on it. That does
not apply to a rank: a line whose cars are passed, or a slow single file of 15 or more probe cars with no room for
others between them. Such a file is left to the model.

**Test.** `PlainJams.ALastingQueueCostsWhatItsCarsLose`, `PlainJams.AQueueThatMovesUpCarByCarCostsWhatItsCarsLose`.

[Bounds on the model](../measured-bounds.md) has the cost and what else was tried.
