// Whether a disk that has just been opened still holds all that its node has confirmed, as far as the node's own
// machine can tell. The peers have their say afterwards (survey.h).
//
//   Sign                                              The disk is
//   It has lost synced writes                         not trusted
//   It is behind its anchor (base/anchor.h)           not trusted, and *outdated*
//   Its files are copies                              not trusted, but *copied*
//   It had an anchor, and that is now gone            copied
//   It is on another block device, and no anchor      copied
//     that has stayed in place vouches for it
//
// A copy may be old or current. So it counts only after enough peers have been heard (recovery.h), and a store whose
// disks have all been moved starts once all of its voters answer.
#pragma once

#include "store/disk.h"
#include "store/replica/starts.h"

namespace kestrel::store {

// How far either anchor has seen this node get in this cluster. Empty if they have no such mark.
std::optional<Progress> anchored_progress(const Disk::Opened& opened, uint64_t cluster, MemberId node);

// Whether an anchor would have shown it if the disk were old. One that may have been restored with the disk would not,
// nor one that has failed, or that was not written in `served_in`, the last epoch in which the node served.
bool has_vouching_anchor(const Disk::Opened& opened, uint64_t cluster, MemberId node, uint64_t served_in,
                         const pb::Footing& footing);

// Enters the findings in the roster that the disk holds, and gives true if that changed it. `progress` is how far the
// disk has got, and `is_own` is false for a disk that was written at another URL.
bool check_disk(const Disk::Opened& opened, Progress progress, bool is_own, pb::Roster& stored);

}  // namespace kestrel::store
