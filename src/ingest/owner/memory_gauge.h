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
  // Whether a region went a moment ago, and its last jobs will have ended. The heap's free pages should then go back to
  // the system at once, as they count as allocated until then.
  bool has_memory_to_release() const { return recent_segments_[2] > recent_segments_[1]; }

 private:
  // The newest first. A region's memory may outlast it by this many seconds.
  boost::circular_buffer<uint64_t> recent_segments_ = boost::circular_buffer<uint64_t>(6, 0);
  // What the process had allocated when it last had no region.
  uint64_t base_bytes_ = 0;
  double bytes_per_segment_ = 0;
};

}  // namespace kestrel::ingest
