# An address in a closed street was minutes from itself

Status: fixed in 0.11.1. Found by a tester (a model) on 0.11.0.

**Seen.** A table had 110 s from a shop to the same shop, outside its street's delivery hours.

**Cause.** The source stayed on the closed road, and the target was moved and lost its closed positions.

**Fix.** An end keeps its closed positions, and with no heading always shares one with the start at the same point. See [A point stays for whoever can reach it](../points-stay.md). An end that barriers touch is snapped once more.

**A first attempt** derived the start from the end's own snap. Seed 79 of the test showed that a car with `curb` gets other arms of a junction than a pickup does, so the point is now really placed as a start.

**Tests.** `Pairs.AnAddressIsNoTimeFromItself`.
