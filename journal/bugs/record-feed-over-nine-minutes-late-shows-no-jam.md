# A feed that is over nine minutes late shows no jam

Status: fixed. Found by a tester (a model) in 0.11.0.

**Seen.** A queue cost 183 s. Its cars' fixes came 570 s late, while other cars nearby were prompt. The answer had 3 s of delay and an age of 5 s, and was not marked.

**Cause.** `Places::has_outlived` ended any jam whose newest fix was over nine minutes old, once the place had newer drivers. That margin keeps an old jam out of unmarked answers, but it also hit a jam that was still being heard.

**Fix.** While such a queue's fixes keep coming, the jams of its place stay, and date it as old jams always have. The case now gives a delay of 231 to 272 s, as at 480 s late, with an age of 575 s.

**Wrong guess.** It was not enough to keep the jam. Each car's spell lapsed for the same reason, before it had come for the 20 s that show a steady lag. A spell that was received in the last 45 s now stays.

**Test.** `LateCrowds.ThatStandInAQueueShowItOrMarkItsPlace`.

**Cost.** Answers near such a queue are nine to ten minutes old, and can be marked for up to 45 s after its last fix came. One more pass over the spells in each round.
