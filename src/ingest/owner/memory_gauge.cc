#include "ingest/owner/memory_gauge.h"

#include <algorithm>

namespace kestrel::ingest {
namespace {

// A gap in the feed takes memory for 75 s.
constexpr int kSwollenForS = 120;
constexpr uint64_t kReleaseEveryS = 15;

}  // namespace

bool MemoryGauge::has_memory_to_release() const {
  return recent_segments_[2] > recent_segments_[1] || (swollen_for_s_ > 0 && seconds_ % kReleaseEveryS == 0);
}

cluster::pb::OwnerMemory MemoryGauge::measure(const Holdings& held, const MemoryUse& use) {
  recent_segments_.push_front(held.segments);
  const uint64_t most_segments = *std::max_element(recent_segments_.begin(), recent_segments_.end());
  base_bytes_ = most_segments == 0 ? use.allocated : std::min(base_bytes_, use.allocated);
  const uint64_t allocated = use.allocated - base_bytes_;

  // A round's own ups and downs are smaller.
  const bool has_grown = held.segments > 0 && use.allocated > least_bytes_ + least_bytes_ / 10;
  least_bytes_ = has_grown ? use.allocated : std::min(least_bytes_, use.allocated);
  swollen_for_s_ = has_grown ? kSwollenForS : std::max(swollen_for_s_ - 1, 0);
  ++seconds_;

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
