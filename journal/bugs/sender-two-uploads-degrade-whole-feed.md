# Two uploads of the same cars' old trips degrade a whole feed

Status: fixed for a declared backfill, and else bounded to 65 minutes, by [counting each fix at its own time](../feeds.md). The rest tells of the time before that. Found by a tester (a model).

**Seen.** 12 cars are prompt. 80 others upload fixes that are over 40 minutes old: twice 540 s apart, or three times 270 s apart. After the last upload, the age jumps from 5 s to over 600 s.
One upload, or other ids each time, leaves the place fresh. In the test, the mark is gone 12 minutes after the second.

**Cause.** [A very late batch covers the pause before it](ages-rare-late-batches-pass-as-fresh.md). So history has come for over eight minutes, and counts as a late feed.

**Test.** `Uploads.TwoOfTheSameCarsDoNotAgeAWholeFeed` is expected to fail.

**Tried.** Without that rule the place stays fresh. The rule is kept, as these uploads look just like the first batches of a very late sender, which would else pass as fresh.
