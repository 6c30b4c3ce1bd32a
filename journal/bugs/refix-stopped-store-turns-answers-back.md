# A stopped store's members granted a snapshot older than the one that they lacked

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** Query nodes gave leased answers without a confirmed override, with nothing cut off.

**Cause.** [Their grants for earlier lives](core-stopped-store-refuses-calls.md) took no notice of which snapshot the store was stopped for.

**Fix.** Their notes name it, and no older one is granted that way.

**Tests.** `SeatStory.AStoppedStoreGrantsNothingOlderThanWhatItLacks`.

**Cost.** Where no running node knows the last switch, plain calls are refused until the store goes on.
