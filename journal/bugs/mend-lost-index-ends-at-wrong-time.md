# After a lost index, the wrong file ended the mark

Status: fixed. Found by a tester (a model) in 0.10.0, before its release.

**Seen.** A file of other weeks' nights ended it, and a rush of 447 s was answered as 118 s. A week of two imports stayed degraded after both had come again.

**Cause.** With the sources gone, an offer was judged by its roads' passages.

**Fix.** The seal has a hash of the week's files. The mark ends when just those have come again.

**Test.** `WeekTest.AfterALostIndexOnlyAllItsOwnFilesEndTheDamage`.

**Cost.** Ten bytes a week in each manifest. If a new file comes first, or the region has since been cut from a larger one, the mark can stay until a day has been learned live.
