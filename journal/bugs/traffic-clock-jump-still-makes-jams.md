# A jump of the sender's clock still made jams, if it was short or anybody else was heard

Status: open. Found by a tester (a model) while trying to break [the first fix](traffic-clock-jump-makes-jams.md).

**How it showed.** A gateway's clock was put forward by 60 s, and free roads got 150 s of delay, or up to 6,438 s under
fixes with no speed. A jump of 500 s gave 223 s while another sender had one parked phone there.

**Cause.** A jump of under 75 s was one slow leg of every car. A longer one was known only by the silence of the whole
square, which one phone broke.

**Test.** `BrokenFeed.NorDoesAShortJumpOrOneWhileAnotherSenderIsHeard`.
