# Classing a call once

**The problem.** A node, HAProxy and the Python client each had a rule for which calls are large. HAProxy [held hinted matching calls for 35 s](bugs/door-haproxy-holds-calls-with-hints.md), and Python [hurried large calls](bugs/door-python-hurries-large-calls.md).

| Design for HAProxy | Verdict |
|---|---|
| Add `previousHint`, `Place` and `Batch` to its patterns | It is one more copy of the rule, over bytes, which the next field would break |
| Give short tries to all that fits the buffer | A matrix of a million pairs is 40 kB, and would be begun on three nodes before its long try |
| Have the node refuse every large call in a short try | A route with steps, which takes a few milliseconds, would lose its way round a frozen node |
| Do that only for requests of 12,000 bytes or more | Chosen. HAProxy knows only sizes, and the node's rule decides |

None of the first three was built. The chosen one takes a header, `Kestrel-Only-Small`, which older nodes ignore, so the settings are installed after the upgrade.
The header also lets a test ask a node for its verdict, and `call_sizes_test.py` holds Python's rule to that on random calls. The C++ library calls the node's own functions.

**What is left.** A node ranks a call for admission by a glance at its first bytes, before it is decoded, so a batch of trips that begins with a matching call is admitted early. HAProxy still tells single trips from other small calls by their bytes.
