# A late feed made a lasting queue dearer

Status: open. Found by a model, while fixing [another bug of late feeds](hold-late-feed-keeps-cleared-jam.md).

**Seen.** A queue that cost at most 120 s under a prompt feed cost up to 172 s under one that was two minutes late or more.

**Cause.** Such a feed counted as failed, so the silence of cars that had gone never counted, and their jam could not ease.

**A fix that was undone.** Silence counted while the place's time went on rising. That ended it, but [a throttled feed then lost its standstill](wave-slow-feed-drops-standstill.md). Counting only as much as that time has risen was not tried.

**Wrong guesses.** Taking the lag off the age of a queue's outflow changed nothing. Nor did forgetting the flow under a jam, or counting silence only once the feed is 15 s beyond the car's last fix.

**Test.** `BrokenFeed.ALateFeedPricesAQueueAsAPromptOneDoes` is the expected failure.
