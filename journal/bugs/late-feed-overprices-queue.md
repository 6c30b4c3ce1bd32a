# A late feed made a lasting queue dearer

Status: fixed. Found by a model, while fixing [another bug of late feeds](hold-late-feed-keeps-cleared-jam.md).

**Seen.** A queue that cost at most 120 s under a prompt feed cost up to 198 s under one that was 90 s late or more.

**Cause.** Such a feed counted as failed, so a jam with any silent car on it was held, and could not ease.

**Fix.** A jam is not held while its place's feed is at most 75 s later than it was at that car's last fix. The car's silence still does not count, so no car lapses sooner.
The queue now costs 120 to 135 s, in batches of up to a minute too.

**Cost.** Over 180 simulated streets, with feeds that went on, stopped, paused or slowed, late feeds' delays mostly moved towards a prompt one's. So they also share its unsteadiness under a fix every 120 s.

**A fix that was undone.** Silence counted while the place's time went on rising. That ended it, but [a throttled feed then lost its standstill](wave-slow-feed-drops-standstill.md).

**Wrong guesses.** Taking the lag off the age of a queue's outflow changed nothing. Nor did forgetting the flow under a jam, or counting silence only once the feed is 15 s beyond the car's last fix.
Also asking that the feed had risen in the last 20 s left 150 s under batches of 30 s or more.

**Test.** `BrokenFeed.ALateFeedPricesAQueueAsAPromptOneDoes`.
