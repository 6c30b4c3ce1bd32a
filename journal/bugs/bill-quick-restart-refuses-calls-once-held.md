# A quick restart of most hosts refuses calls that were once held

Status: kept, as the cost of a fix. Found by a tester (a model).

**Seen.** Two of three hosts were killed and started at once. In two runs 326 and 181 of 770 calls failed, against 107 and 27 before.

**Cause.** [Calls no longer wait](majority-return-holds-calls.md) for a switch that ends over 2 s after the last lease.

**Why it stays.** No promise covers calls while a majority is away, and a matching call that is held for seconds has missed its 300 ms.
