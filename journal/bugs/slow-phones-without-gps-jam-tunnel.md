# Phones that lose their GPS inside a slow tunnel overstate its delay

Status: open. Found by a tester (a model). 0.11.0 has it too, and [a fix for missed standstills](t-record-phones-without-gps-jam-free-tunnel.md#the-fix-hid-some-standstills) brought it back.

**Seen.** Cars flowed at 32 km/h through a tunnel of 1,500 m. Their phones kept GPS for 180 m, and then repeated their last place with no speed. Answers had 251 s of delay for a true 73, with no mark.

**Cause.** Repeats count once a car is 100 m inside and at under 60% of free flow. That does not tell a car that has braked from one that is steadily slow.

**Why it is open.** Undoing that fix would hide whole standstills again, which is worse. Asking for a fall in speed within the tunnel needs a track to keep an earlier speed, and was not tried.

**Test.** `Tunnels.NorWhereTheyLoseItInSlowTraffic` is expected to fail.
