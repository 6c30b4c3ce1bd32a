# A closure behind a driver hid the pickup ahead

Status: fixed in 0.11.1. Found by a tester (a model) on 0.11.0.

**Seen.** A driver 100 m before a pickup got 188 s for 14 s, and nothing was listed as moved.

**Cause.** A pickup lost its positions that were cut off, if it had any other, or if it moved by under 1 m.

**Fix.** An end never loses a position. See [A point stays for whoever can reach it](../points-stay.md). Such a pickup has a position or two more to search from.

**Tests.** `Pairs.APickupStaysForEveryDriverWhoCanGetToIt`.
