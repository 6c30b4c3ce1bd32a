#include "ingest/owner/memory_gauge.h"

#include <algorithm>

namespace kestrel::ingest {

cluster::pb::OwnerMemory MemoryGauge::measure(const Holdings& held, const MemoryUse& use) {
  recent_segments_.push_front(held.segments);
  const uint64_t most_segments = *std::max_element(recent_segments_.begin(), recent_segments_.end());
  base_bytes_ = most_segments == 0 ? use.allocated : std::min(base_bytes_, use.allocated);
  const uint64_t allocated = use.allocated - base_bytes_;

  // While regions come and go, the total only bounds the cost.
  const auto shared_by = [&](uint64_t segments) {
    return static_cast<double>(allocated + held.map_bytes) / static_cast<double>(segments);
  };
  bytes_per_segment_ = most_segments == 0 ? 0 : std::max(bytes_per_segment_, shared_by(most_segments));
  if (held.grown_segments > 0) bytes_per_segment_ = std::min(bytes_per_segment_, shared_by(held.grown_segments));

  cluster::pb::OwnerMemory memory;
  memory.set_allocated_bytes(allocated);
  memory.set_segments(held.segments);
  memory.set_bytes_per_segment(bytes_per_segment_);
  memory.set_available_bytes(use.available);
  memory.set_limit_bytes(use.limit - std::min(use.limit, base_bytes_));
  return memory;
}

}  // namespace kestrel::ingest
