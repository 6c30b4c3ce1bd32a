# After a long freeze, callers that push straight to the ingest nodes kept narrow links full for over 20 s

Status: fixed. It is what the fix of [`load-freeze-collapses-narrow-links`](load-freeze-collapses-narrow-links.md) left, and was found while
measuring that fix.

**Seen.** Plain HTTP callers send 20 batches a second of 400 probes, each on a connection of its own. With their replication, these take
about two thirds of each ingest node's link of 4 Mbit/s. All three nodes are frozen for 50 s, and the callers wait. Of about 72 pushes
sent 20 to 24 s after the thaw, 65 and 73 failed in two runs. None failed if nobody pushed during the freeze.

It takes a fuller link than the first measurements suggest. With larger probes on links of 7, 8 and 10 Mbit/s, pushes sent after 20 s succeeded.
A repeat of the first case, at 12 Mbit/s and frozen for 55 s, had its last failure after 14 s and not 28.

**Cause.** The nodes' kernels accept the batches during the freeze. On the thaw each node writes them all to its log, as it has room for
64 MiB of waiting batches. A log is copied in order, so each new batch waits behind that backlog, and times out after 3 s. It stays
in the log all the same, so the backlog shrinks only by what the link has to spare.

**Fix.** A node writes to its log only while its unconfirmed bytes are fewer than 128 KiB more than a majority confirmed in the last second
(`store::WriteWindow`). Batches that have timed out count too. Others are held for up to 2 s, and then refused unwritten. A limit on age alone would
not do, as the whole backlog is written within milliseconds. Refusing at once would fail bursts that a fast link carries.

With that alone, pushes still failed after 20 s in 3 of 7 runs. A node that lagged took slow pushes for none, and pulled the same pages, which kept its
link full. Once a pushed page has come during a pull, it now waits 5 s for the next push, for the following 20 s. In four runs the last failure came
within 8 s of the thaw. The leader's link still stayed full in three of them, and its pushes took up to 12 s.

**Seen again.** CI failed on 64407c4: all 77 pushes sent after 20 s failed, 75 with 429 and 2 with 503. Of 16 runs side by side, 3 failed, with 503 or 504.

**Second cause.** That cluster has no traffic node, so an ingest node adopts the region. Its owner read from peers in three cases: its own copy was over 1 s
stale, it was behind and took its turn at another node, or its replay began at trimmed probes, when it fetched the same reply from every node. Those probes were
already crossing the link for the copy, which then lagged further. Replies of hundreds of kB timed out, went on arriving, and were asked for again. The sockets'
counters showed the peers' replies taking most of the link.

An owner that cannot read does not seal. The probes from before the freeze then pass the 65 s that they may wait for a snapshot, 15 s after the thaw, and every
node refuses every push with 429. That showed in 4 of the 16 runs, until up to 20.6 s. It fits CI's failure, whose log does not have the messages. The
write window was not seen to stay shut: it has room once the earlier batches are confirmed, and copying them does not depend on it.

**Second fix.** An owner on an ingest node keeps to that node's copy (`store::OwnCopy`), unless it fails, stands still for 5 s or lags for 30 s. If the copy
has trimmed some probes, peers send theirs only if they have all. Orders are still read from any node that is fresh. In 24 runs, eight at a time, no push failed that
was sent over 4 s after the thaw, and those sent after 16 s took under 0.1 s.

**Test.** `StoreStory.ABurstThatSlowLinksCannotCarryIsRefusedAndHoldsUpNoLaterBatch`, and `ABurstThatTheLinksCanCarryIsStoredWholeAndSoon` for the
opposite case. `ANodeThatLagsDoesNotGoOnPullingWhatIsBeingPushedToIt`. `promises.narrow_links.backlog` has the real links.
`ReaderOnC.FetchesNothing*` fail without the second fix, and the rest of `ReaderOnC` are its opposite cases.

**Cost.** A burst after a quiet second needs a round trip for each doubling, and each can wait 50 ms for the copier's next turn. In simulation 20 MB
took 0.2 s. A batch can take 5 s to time out, not 3. If a majority stalls for 2 to 3 s, held batches are refused that would have got through.
If a writer dies within 20 s of such a needless pull, that peer fetches the rest of its log after 5 s, not 0.2 s.

An adopted region's speeds can be up to 30 s older while its node's copy lags, and 5 s if the copy stands still. Its replay no longer spreads over several nodes.
`ReadRequest` has a new field, `whole_or_nothing`, which older nodes ignore.

**A traffic node** has no copy, and one that was far behind on a narrow link timed out on every read. Since 0.11.1, a read that has failed slowly limits the next to 512 KiB, and each further one to a quarter of that, down to 16 KiB. Quick reads double the limit (`store::ReadSize`).
`ReadRequest` has the new field `most_bytes`, which older nodes ignore. `StoreStory.AReaderOnANarrowLinkGetsThroughABacklog` is the test. It was not run on a real link.
