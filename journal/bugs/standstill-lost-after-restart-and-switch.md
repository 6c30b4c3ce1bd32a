# A standstill was lost after a restart of its owners and a map switch

Status: fixed. Found by a model, in the simulation.

**Seen.** With [orders witnessed](plain-cp-over-own-files.md), one seed in 160 of `MapSwitch.AStandstillOutlastsARestartOfItsOwnersAndASwitch` failed. That change only shifted the random numbers.
All four blocks of one old region went from 4 to 36 km/h within 40 s of the switch, and stayed there while the cars stood. The log had no warning.

**Cause.** The times in a checkpoint count from when it was made. A region of the next map inherits several checkpoints, and took them all to be as new as the latest.
But regions take turns over 30 s. They all make one once a switch is ordered, but a seal may be late for that round, or its owner away.
Here the region ahead had one that was 11 s older, so its cars seemed to have stopped 11 s later. A car that stops ahead of another over 10 s later has overtaken it. So all cars behind counted as a rank, for as long as they stood. It takes no restart.

**Fix.** Each source of an inheritance has its checkpoint's time, and `CarryOver` moves its spells, ended spells, passers and overdue cars back by its age.
The heir's clock starts at the latest of all sources, also where only some seals name a checkpoint. It also gets the places of the cars on its rim.

**Failed attempt.** With only the times moved, the first case passed, but the new test failed on all of 40 seeds. A rim car had no place and had not been heard for over 30 s, so its next fix began a new spell, which was again the later one.

**Not tried.** A seal's evidence has no rim places either. An owner that starts from that alone, with over 30 s of probes lost, may make the same mistake.

**Tests.** `MapSwitch.AStandstillIsInheritedFromSealsOfDifferentTimes` leaves the region ahead with no owner as the switch begins. `CarryOver.TheTimesOfAnOlderEstimateCountFromTheNewOne` checks each kind of time.

**Cost.** One field in a request for a seal. Nothing stored changes. A switch under a publisher or an owner of 0.9.0 still has the bug.

**Wrong guesses.** That the restarted owner had lost its cars, and that spells with no marks were dropped. The heir had every car. Comparing the delay model's inputs on two seeds showed `kOutOfOrder`.
