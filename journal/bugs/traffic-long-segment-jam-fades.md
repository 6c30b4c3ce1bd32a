# Inside a long segment, a queue's own cars disproved it

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** A queue in a segment of 2.6 km fell to 4 to 109 s once its first cars reached the segment's end.

**Cause.** A car that got away in mid-segment counted as a passer, and its time was capped at 255 s, so it seemed to
have overtaken others.

**Fix.** A car that has queued on a segment is no passer of it. A passer's time has 16 bits.

**Test.** `PlainJams.AQueueInsideALongSegmentLasts`.

**Cost.** An owner takes 4 more bytes for each segment.
