# Taxis' and motorbikes' ages hid how old the cars' speeds were

Status: fixed. Found by a tester (a model). 0.9.0 has it too.

**Seen.** Their answers lacked a batch that was acknowledged up to 4 s before their `ageMs`, or 11 s after a burst of cars' probes.

**Cause.** The age of the processing was that of the borrowing region alone. Its speeds come from the cars' seals of the round before, which may have a backlog too.

**Fix.** Lenders and borrowers note in each seal when it was complete. A borrower's also says how far the oldest of its loans is behind, and `cite` adds that to the age of the processing.
A loan that could not be fetched counts as the last one that was, and degrades answers if there is none. No metric changes, so it waits for no feature level.

**Rejected on paper.** An older `complete_as_of` would also steer takeovers, map switches and the detection of clock steps. Older places would not count for a trip that only passes quiet ones.

**Test.** `Profiles.AnAnswerIsAsOldAsTheCarsSpeedsThatItBorrows`.

**Cost.** Those profiles' ages are up to one period greater. A region of cars that is 10 minutes behind degrades every region that borrows from it, neighbours included.
The lag compares two owners' readings of the calendar, so it is too small for a round or two after a step back.
