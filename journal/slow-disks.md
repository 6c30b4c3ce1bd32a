# Slow disks, and ingest nodes that vanish

## A slow disk

With one zone down and syncs of 1 s on another's disk, 313 of 361 pushes failed. Three guards against narrow links each took the disk for one.

| Guard | Change | Pushes that failed after it |
|---|---|---|
| One page is under way to a peer, and pages shrink when they are late | The peer answers after 50 ms with what it has received, and confirms it in a later header. The writer has a window for the link and one for the disks | 55 of 433 |
| The library keeps in flight what was acknowledged in a second | Replies say how long syncs take, and twice that is added | 94 of 435 |
| A node stops reading a connection whose batch has waited 250 ms | Likewise | 0 of 454 |

Longer limits for all would have been simpler, but would let senders fill a narrow link. The store's simulation passed after the first change, as it has neither the library nor the server.

An acknowledgement waits for the sync under way and for its own: 1.5 s in the median, and up to 3 s as the disk turns slow. No design gets below one sync. With syncs of 100 ms, the longest fell from 1,191 ms to 294.

Snapshots still come seldom on such a disk: answers were 26 s old after 25 s. Writing 64 blobs at once, and not 16, did not change that. The likely cause is that a commit takes three rounds of syncs,
and each attempt is given 3.3 s.

## A node that vanishes

A batch went to a second node after an eighth of its deadline, or 1.25 s. It now goes after 200 ms plus three usual acknowledgements, if the first node has said nothing meanwhile. Only one
copy is that early. With more, a caller that was cut off used up its attempts before it knew to go through a query node.

At 30 batches a second, none failed while a zone was lost and came back. The longest took 306 ms in the other zones, and 629 ms in the lost one. It was not run at full load.
