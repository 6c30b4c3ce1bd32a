# A young queue in a tunnel is lost five minutes after its feed

Status: open. Found by a tester (a model).

**Seen.** The feed stops within about 90 s of the queue's showing. Five minutes later its delay goes, and answers are unmarked for five more. An older queue stays.

**Cause.** By reading, free passages from before the queue pass for cars that got through, and so end the hold on a starved place's jams. Only a deep jam has them forgotten.

**Tried.** Nothing.

**Test.** `Tunnels.AYoungQueueOutlastsItsFeed` is the expected failure.
