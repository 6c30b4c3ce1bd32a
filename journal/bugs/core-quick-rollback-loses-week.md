# A prompt roll-back erased the week, or hung a traffic node

Status: fixed. Found by a tester (a model).

**Seen.** Tomorrow's trips fell from 360 s to 85 s. With more regions in the new map, a node stood still for 34 s.

**Cause.** As in [parts-quick-rollback-loses-week](parts-quick-rollback-loses-week.md).

**Fix.** The same. A region's number is also checked against the map.

**Test.** `WeekInSwitch.ItOutlastsARollBackAtTheNewMapsFirstSnapshot`.

**Cost.** None more.
