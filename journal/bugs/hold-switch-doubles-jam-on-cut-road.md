# A map switch doubled a jam on a road that the new map cuts

Status: fixed. Found by a tester (a model). 0.9.0 has it too.

**Seen.** The next map had a new side street within a queue. A trip of 236 s went from 254 s to 428 s at the switch, unmarked, and stayed there if the feed had stopped.

**Cause.** A car's mark on a cut segment became one for each of its ends. Each had no length and all of the time.

**Fix.** A mark becomes one for each part that it covers, and they share its time by their lengths.

**Test.** `CarryOver.TheTimeThatACarLostOnACutSegmentIsSharedByItsParts`.

**Cost.** None seen.
