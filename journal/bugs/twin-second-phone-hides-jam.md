# A driver's second phone hid a plain jam

Status: fixed in 0.11.1. Found by a tester (a model) on 0.11.0.

**Seen.** One of three standing cars had a second phone at home under the same id. The road had 0 to 35 s of delay, for 270 s with separate ids.

**Cause.** A driver has one track. Each phone's fixes were strays to the other's, and two in a row moved the track, so the car's lost time never added up.

**Fix.** From a leap that no car could make, `TwoPhones` keeps the two places apart. While only one has moved and is still heard, the other's fixes are left out before anything counts them.

| Option | Verdict |
|---|---|
| A track for each phone, under one driver | Not built. The parked phone's holds would move the car's spell |
| A driver for each phone | Not built. One device could then be two of a jam's drivers |
| **Leave out the phone that lies still** | Kept |

**Wrong guesses,** each shown by the random test or an older one:

- Each fix went to the nearer phone. A car that drove past its home then made the phone there seem to move (1 seed of 60).
- The first place had to be heard again after the leap. A phone that came on while the car stood could move the track before that (2 of 400). A car that is held up now gets the benefit at once.
- Once both had seemed to move, nothing was left out any more (1 of 600). The pair now starts anew.
- A pair lasted for five minutes. A car that jumped once, and later came by its old place, was then taken for two. It now ends once either phone has been silent for 35 s.
- The phones' own times said which had been heard last, and a test of clocks that are put back failed. The order of arrival says so now.

**Cost.** A held car whose place truly jumps is followed again once it has moved 60 m, or after 35 s. A checkpoint on disk has no pairs, so a new owner that starts from one must see the car move or be held up again.

**Not covered.** Two phones that both drive, and two within about 200 m of each other.

**Test.** `SecondPhone.ThatLiesAtHomeHidesNoJam`, which passed 600 seeds.
