#pragma once

#include <boost/circular_buffer.hpp>

#include "base/memory.h"
#include "cluster/cluster.pb.h"

namespace kestrel::ingest {

// The regions that a node works on.
struct Holdings {
  uint64_t segments = 0;
  // Of those that have caught up once, and so have their full size.
  uint64_t grown_segments = 0;
  // Their part of the maps' files, which must stay in memory too.
  uint64_t map_bytes = 0;
};

// Finds what a segment costs from the memory of the whole process. It does no I/O.
class MemoryGauge {
 public:
  // Call it once a second.
  cluster::pb::OwnerMemory measure(const Holdings& held, const MemoryUse& use);
  // Whether the heap's free pages should go back to the system now, as they count as allocated until then. So they
  // should when a region went a moment ago and its last jobs will have ended, and now and then after the process has
  // grown, as what a replay, a backlog or a gap in the feed needed is soon freed.
  bool has_memory_to_release() const;

 private:
  // The newest first. A region's memory may outlast it by this many seconds.
  boost::circular_buffer<uint64_t> recent_segments_ = boost::circular_buffer<uint64_t>(6, 0);
  // What the process had allocated when it last had no region.
  uint64_t base_bytes_ = 0;
  double bytes_per_segment_ = 0;
  // The least that it has had allocated since it last grew, and for how many more seconds that growth may be undone.
  uint64_t least_bytes_ = 0;
  int swollen_for_s_ = 0;
  uint64_t seconds_ = 0;
};

}  // namespace kestrel::ingest
