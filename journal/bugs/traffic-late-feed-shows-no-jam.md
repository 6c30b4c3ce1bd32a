# A feed 5 to 10 minutes late showed no jam, and was not degraded

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** With every fix 330 or 480 s late, a delay of 278 s was answered as about 12 s.

**Cause.** Holds over 300 s old by the cluster's clock were dropped, while answers count as fresh for 600 s.

**Fix.** A fix counts if it was under 600 s old when the cluster got it. A spell whose fixes keep coming with a lag is
surveyed as of its own clock. Passers still disprove it by their own times.

**Test.** `BrokenFeed.ALateFeedShowsItsJams`, and `BrokenFeed.ALateSenderRaisesNoJamWhereTimelyCarsDrive` for the other
side.

**Not done.** Ageing by each place's feed time was rejected on paper: that time jumps when a feed returns, which would
expire every spell before its car is heard again.
