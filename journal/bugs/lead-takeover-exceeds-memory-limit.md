# A lost traffic node's regions killed the survivor

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** The survivor passed its limit 15 times in 70 s. With [limits on room](../lost-zone.md#room) it still did once, after a minute of
turns.

**Cause.** Placement knew nothing of memory. Later, what did not fit took turns on the full node, though an ingest node had room. Each turn
is a takeover, and those are the suspects for the growth.

**Fix.** Regions that fit no traffic node go to the ingest node with the most measured room, and back when a traffic node has some. Only the
rest take turns. An ingest node counts only such of its machine's memory as the traffic nodes there cannot use, gets nothing that is not
known to fit, and loses what outgrows it.

**Test.** `OwnerRoom.IngestNodesWithRoomTakeWhatDoesNotFitUntilTheZoneIsBack`. The two tests of turns now give the ingest nodes no room, and
assert the same.

**Cost.** Ingest nodes may match probes while traffic nodes run. `--owner-memory` bounds that.

**Left.** Where no node has room, regions still take turns, and a node may then creep past its limit. Memory is measured once a second, and
not reserved.
