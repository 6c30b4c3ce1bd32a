# A node kept damaged blobs and said `serving`

Status: fixed. Found by a tester (a model) while testing 0.5.0.

Disks that were zeroed one at a time lost an override, because a file counted as held by its name alone.

A blob now counts once this start has hashed it. The live ones are checked before the node votes, and the history in the
background before it says `serving`. Also, the publisher dropped an override when *most* nodes lacked its blob, though the
one that was down might have it. It now needs every voter to say so (`StoreClient::is_blob_lost`).

Tests: `DiskStory.ANodeHasCheckedEveryBlobOnceItSaysServing`, `ABlobIsNotCalledLostWhileANodeThatMayHaveItIsDown`.

Cost: each start reads the live blobs before it votes, and all of the history before `serving`. While a voter is down and
no other has an override's blob, snapshots wait until it returns or is removed, or the override is set again. A file that
rots while its node runs is still found only when it is read.
