# A restart hid a late sender for some minutes

Status: fixed. Found by a tester (a model).

**Seen.** 60 of 66 drivers were 700 s late from second 120 on, and all nodes restarted at second 480. At second 840, answers were unmarked and 364 s old.

**Cause.** A place's time stood as far as a restart had forgotten its sightings. It had come of the six prompt cars, before the late sender raised the quorum.

**Fix.** Forgotten sightings vouch for no quorum that has more than doubled in a round.

**Test.** `LateSender.ShowsAsSoonThoughAllNodesRestartMeanwhile`.

**Cost.** None that is known.
