# A step of the clocks marks a place for ten minutes

Status: fixed. Found by `SourcesOnSeeds`, whose limit had been raised from 90 s to 11 minutes for it.

**Seen.** After the clocks stepped forward, a place with a whole feed stayed marked for up to ten minutes.

**Cause.** The step made a jam from before it count as too old, which marks its place. But the jam ended only by its undoubted age.

**Fix.** Such a jam ends once its place has had a quorum 30 s after the jam's last fix, by when any car that still stood there would have been heard.

**Failed attempt.** At first its cars' spells lapsed too. A jam whose cars were then heard again came back 31% too long, on one seed of `Calendar.NoWaitIsTooLong*`. Now only the jam is left out.

**Tests.** `SlowBoot.EndsThatMarkOnceTheFeedHasGoneOnWithoutTheJamsCars`, and `SourcesOnSeeds.NoAnswerIsYoungerThanWhatItsSpeedsRestOn` with its limit of 90 s again.

**Cost.** If the step was no correction, a jam with no probe car in it ends after 30 s, and not after five minutes. That takes a step of over four minutes.
