// A volume that was restored looks just like one whose node was down, so a starting node does not take its own disk's
// word. It votes once something outside the volume *vouches* for the disk:
//
//   An anchor     It lies in memory or on another disk, and has followed the node since that last served
//                 (disk_check.h).
//   Enough peers  The node has caught up with a sound one from every majority (recovery.h).
//   Query nodes   Most of those that vote have been heard (ingest/query_witnesses.h). The node and the peers that
//                 answer hold every snapshot and order that any node has named.
//   An operator   By --trust-disk, `init` or a salvage.
//
// This file has the test for the third. journal/safe-default.md says what each can miss.
#pragma once

#include "store/replica.h"
#include "store/replica/catalog.h"
#include "store/replica/logs.h"

namespace kestrel::store {

// Whether a node of this store has answered, and nothing is known against its disk.
bool is_sound_peer(const Result<pb::HelloReply>& reply, const Roster& roster);

// Whether this node and the sound peers among `replies` together hold all that has been named and not given up.
bool hold_all_named(const std::set<Named>& all, const Roster& roster, const Logs& logs, const Catalog& catalog,
                    const std::vector<Result<pb::HelloReply>>& replies);

// Whether that snapshot is among the last few on this disk, or later.
bool is_recent(SnapshotId id, const Catalog& catalog);

}  // namespace kestrel::store
