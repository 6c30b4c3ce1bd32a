# Clocks that were minutes behind hid a standstill

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** Three or four standing cars whose clocks were 90 to 180 s behind gave free flow.

**Cause.** They seemed silent beside other cars, and cars that had driven by before seemed to have overtaken them.

**Fix.** A spell knows when the cluster got its reports. If they keep coming with a lag, it is surveyed as of its own
clock, those who passed before it was first received are no overtakers, and it is believed over them after 90 s with
nobody else passing.

**Test.** `BrokenFeed.ClocksThatAreBehindHideNoStandstill`.

**Cost.** A slow sender looks the same. Its old jam can show where no timely car has passed for 90 s.
