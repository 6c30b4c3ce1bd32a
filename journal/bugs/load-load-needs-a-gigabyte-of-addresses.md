# `kestrel load` died under a limit on its address space

Status: fixed, and never released. Found by a tester (a model) while testing the [slabs](../slabs.md).

**Seen.** Under `ulimit -v 1000000`, a tiny load ended with `std::bad_alloc`. Before the slabs it ran in 600 MB.

**Cause.** The slabs reserve all of their addresses at once, and the tool asked for the most, 1 GiB. A query node reserves up to as much.

**Fix.** `open_slabs` takes at most 1/32 of any such limit. Doing without slabs when the reservation fails would not be enough, as one that just fits leaves nothing for the rest.

**Test.** `SlabsDeathTest.LeaveMostOfALimitedAddressSpaceToOthers`. It is skipped under the sanitizers that take terabytes of addresses themselves.

**Cost.** None without a limit.
