# A sender over 18 minutes late, in rare batches, passed as fresh

Status: fixed, by [counting each fix at its own time](../feeds.md). The rest tells of the time before that. Seen once by a tester (a model), and then shown by a test.

**Seen.** 100 cars that are 1,500 s late join 8 prompt ones. With a batch every five minutes, the mark came 15 minutes after the sender began, and lapsed before each batch.
With one every ten, it came after 30, and held for under half of the time.

**Cause.** All fixes that are over 18 minutes late fell on one tick. So a batch covered 75 s of the pause before it, and left the census after four minutes.

**Fix.** If such a fix ends a pause of a known driver, the later ones are moved as far as it was, but stay 11 minutes old. A batch so covers up to seven minutes. Both marks now come after ten minutes, and hold.
A first upload is counted as before, or the trips of an hour's backfill would pile up for longer.

**Tests.** `RareLateBatches.*`, and an expected failure in `PlacesTest.RareLateBatchesMarkAPlaceThoughIdsAreMuchShorter`.

**Cost.** 360 made-up backfills ran beside a whole feed. Six were marked for 830 s in place of 590: they had ten times its cars, in such batches, from its first minute. Three were marked for less, and the rest as before.

**What stays.** With ids of two minutes, the mark comes as late as before, and lapses between batches that are ten minutes apart. By the code, it also lapses between any that are over 11 minutes apart.
