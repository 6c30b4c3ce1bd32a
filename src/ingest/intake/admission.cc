#include "ingest/intake/admission.h"

#include <algorithm>

#include "base/timers.h"
#include "traffic/fix.h"

namespace kestrel::ingest {
namespace {

// Until there is a seal to go by.
constexpr double kAssumedFixesPerS = 400'000;

}  // namespace

Admission::Admission(const IdVector<RegionId, store::Backlog>& backlog, const snapshot::Snapshot* newest) {
  const auto seal_of = [newest](RegionId region) -> const snapshot::pb::Seal& {
    const bool known = newest != nullptr && newest->freshness.ids().contains(region);
    return known ? newest->seal(region) : snapshot::pb::Seal::default_instance();
  };
  for (const RegionId region : backlog.ids()) {
    // An owner's regions take turns, so a smaller backlog waits for only as much of a larger one.
    uint64_t bytes = 0;
    for (const RegionId other : backlog.ids()) {
      if (seal_of(other).owner() == seal_of(region).owner())
        bytes += std::min(backlog[other].bytes, backlog[region].bytes);
    }
    const uint32_t measured = seal_of(region).fixes_per_s();
    const double fixes = static_cast<double>(bytes) / traffic::kPackedFixBytes;
    time_to_clear_.push_back(from_seconds(fixes / (measured != 0 ? measured : kAssumedFixesPerS)));
  }
}

Result<> Admission::admit(std::span<const RegionId> regions) const {
  for (const RegionId region : regions) {
    if (!time_to_clear_.ids().contains(region) || time_to_clear_[region] <= timers::kMaxTimeToClear) continue;
    Error wait{Code::kResourceExhausted, fmt::format("region {} has {:.0f} s of probes to match; send this batch later",
                                                     region, to_seconds(time_to_clear_[region]))};
    wait.retry_after = 2s;
    return tl::unexpected{wait};
  }
  return {};
}

}  // namespace kestrel::ingest
