# Fast clocks in phones delayed a blockage

Status: fixed. Found by a tester (a model). 0.9.0 has it too.

**Seen.** With clocks 240 s fast, it showed after about 375 s in place of 210, and stayed cheaper.

**Cause.** A car's silence was counted from the time in its last fix, with no regard to its clock's lead.

**Fix.** One function gives a fix's age, for legs and for silent cars. A car is also listed as silent by its own clock.

**Test.** `Tunnels.FastClocksDelayNoBlockage`.

**Cost.** None seen.
