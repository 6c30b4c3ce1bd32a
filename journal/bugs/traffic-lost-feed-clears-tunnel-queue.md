# A tunnel's queue vanished about a minute after its feed stopped

Status: fixed. Found by a tester (a model) while trying to break the fixes for tunnels. It is in 0.6.0 too.

**How it showed.** Cars crossed a tunnel of 400 m at 3 m/s, and answers carried 92 s of delay. From 40 to 100 s after the feed stopped they carried 1 or 2 s, and were
not degraded. A jam whose cars fall silent should last for 5 minutes. With a healthy feed, the queue also came and went if probes were over 45 s apart.

**Cause.** The jam rested only on cars that had come out, so it ended as if its last car had left. But those behind cannot be heard.

**Fix.** In a mapped tunnel, a jam eases off only in the 20 s after a car has come out, or once one has got through. Else it stands for as long as
that car's spell, which is 5 minutes.

Two more faults showed in the random streets:

- If the tunnel had been free before, the cars that were in it when the feed stopped made it blocked, with up to 549 s. They had entered over a longer time
  than [a crossing was taken to last](traffic-lost-feed-blocks-slow-tunnel.md). That time is now at least what the last car took.
- Traffic at a third to two thirds of free flow cost nothing, if cars were unheard for over 75 s. A tester (a model) saw that in 800 m at 5 m/s. Such a gap
  was too fast for a jam and too slow for a pass. In a mapped tunnel it is now a pass, and counts for ordinary speeds.

These are wrong answers on 200 [random streets](traffic-garage-blocks-free-tunnel.md) of each kind, with a probe every 10 to 100 s. An answer is wrong if it is off by about
a factor of two.

| World | Before | After |
|---|---|---|
| A lasting queue | 29.8% | 10.3% |
| Its feed stops | 16.1% | 3.0% |
| Its feed stops, and other cars are heard | 20.0% | 3.2% |
| It eases to a third of its delay | 48.1% | 7.4% |
| Slow, but no jam | 40.5% | 0.5% |
| A queue has ended | 1.8% | 4.2% |
| Slow traffic has ended | 1.8% | 5.1% |
| A queue turns into a blockage | 9.8% | 11.7% |
| Free, but a probe rests in the tunnel every 200 s | 4.9% | 10.9% |

**That first erased a queue with a faster lane.** A tester (a model) found it while trying to break the fix: a few probes at 40% of free flow counted as passers, and 204 s of
delay became 45. No release had it. Such a car is now no passer within 100 s of a slow car that one of them had overtaken. On 100 random streets, missed answers fell from 15.8% to 2.0%, and wrong
ones after a queue had eased or ended stayed as they were. Taking any slow car for that changed a new owner's verdict as a queue ended.
Never counting it missed 33% of answers in blockages after heavy traffic, in place of 6%. The test is
`Tunnels.AndThoughSomeProbesAreInAFasterLane`.

**Failed attempt.** Counting a jam's cars for ordinary speeds too gained about a point in the first row, and tripled the wrong answers after a queue had ended.

**Tests.** `Tunnels.ASlowQueueOutlastsItsFeed`, `ButIsNoBlockageThoughOtherCarsAreHeard`, `ASlowQueueLastsFromOneRareProbeToTheNextUntilItEnds` and
`TrafficThatIsSlowButNoJamCostsWhatItLoses`.

**Cost.** The last four rows. One car that took 350 to 500 s delays a blockage after it by two to four minutes. A seal's overdue cars have one more field, `crossing_s`, which older releases ignore. Where the map has no tunnel, nothing has changed.
