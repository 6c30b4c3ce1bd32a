# HAProxy holds calls with hints for 35 s on a frozen node

Status: fixed. Found by a tester (a model).

**Seen.** A matching call with `previousHint`, a `Place` of 100 drivers and a small batch each took 35 s if they met a frozen node.

**Cause.** HAProxy took any body of 12,000 bytes for a large call, unless it found a trail in it.

**Fix.** Every query that fits the buffer gets the short tries. For one of 12,000 bytes or more they carry `Kestrel-Only-Small`, and a node refuses it at once if it is large by its own rule.

**Test.** `test_haproxy_gives_short_tries_to_any_long_query_that_fits_its_buffer` and `call_sizes_test.py`.

**Cost and wrong turns.** There is a new header, and a large call of 12 to 70 kB is decoded twice. [Classing a call once](../classing-calls.md) has the other designs.
