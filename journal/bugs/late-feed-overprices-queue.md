# A late feed made a lasting queue dearer

Status: fixed up to 340 s, and open at 480 s, for a reason that was not traced. Found by a model, while fixing [another bug of late feeds](hold-late-feed-keeps-cleared-jam.md).

**Seen.** A queue that cost at most 120 s under a prompt feed cost up to 172 s under one that was two minutes late or more.

**Cause.** Such a feed counted as failed, so the silence of cars that had gone never counted, and their jam could not ease.

**Fix.** Silence counts once the feed has got well beyond the car's last fix, as for jams that are held.

**Wrong guesses.** Taking the lag off the age of a queue's outflow changed nothing. Nor did forgetting the flow under a jam.

**Test.** `BrokenFeed.ALateFeedPricesAQueueAsAPromptOneDoes`, which has the expected failure too.

**Cost.** None was seen.
