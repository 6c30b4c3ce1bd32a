#include "ingest/intake/admission.h"

#include <algorithm>
#include <map>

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
  std::map<uint64_t, std::vector<RegionId>> by_owner;
  for (const RegionId region : backlog.ids()) by_owner[seal_of(region).owner()].push_back(region);
  time_to_clear_.resize(backlog.size());
  for (auto& [owner, regions] : by_owner) {
    // An owner's regions take turns, so each waits for all of a smaller backlog, and for its own size of a larger one.
    std::ranges::sort(regions, {}, [&](RegionId region) { return backlog[region].bytes; });
    uint64_t smaller_bytes = 0;
    size_t not_smaller = regions.size();
    for (const RegionId region : regions) {
      const uint64_t bytes = smaller_bytes + backlog[region].bytes * not_smaller--;
      smaller_bytes += backlog[region].bytes;
      const uint32_t measured = seal_of(region).fixes_per_s();
      const double fixes = static_cast<double>(bytes) / traffic::kPackedFixBytes;
      time_to_clear_[region] = from_seconds(fixes / (measured != 0 ? measured : kAssumedFixesPerS));
    }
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
