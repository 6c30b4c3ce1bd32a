# A jump of the sender's clock still made jams, if it was short or anybody else was heard

Status: fixed. Found by a tester (a model) while trying to break [the first fix](traffic-clock-jump-makes-jams.md).

**How it showed.** A gateway's clock was put forward by 60 s, and free roads got 150 s of delay, or up to 6,438 s under
fixes with no speed. A jump of 500 s gave 223 s while another sender had one parked phone there.

**Cause.** A jump of under 75 s was one slow leg of every car. A longer one was known only by the silence of the whole
square, which one phone broke.

**Fix.** `SenderClock` watches how late each driver's fixes arrive. A fix that comes at least 8 s too long after the last
by its stamp, and is about that much less late than any before, starts a new track. The time between counts for nothing.
A backlog differs in that every one of its fixes is less late than the last.

**Test.** `BrokenFeed.NorDoesAShortJumpOrOneWhileAnotherSenderIsHeard`.

**Cost.** A jump is not noticed this way in a driver's first two fixes, or if it is shorter than the wait between the
sender's uploads. If a late feed catches up while a car is in a tunnel, that car's time there is lost.
