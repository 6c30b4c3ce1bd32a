#include "ingest/intake/admission.h"

#include <algorithm>
#include <map>

#include "base/timers.h"
#include "traffic/fix.h"

namespace kestrel::ingest {
namespace {

// Until there is a seal to go by.
constexpr double kAssumedFixesPerS = 400'000;
// A stuck owner's last seal says nothing of its speed.
constexpr Duration kLongestWait = 60s;
// A refusal holds up other regions too, so one that is only the last to recover from a fault is given time.
constexpr Duration kLongestOverfilled = 30s;

Result<> wait_for(RegionId region) {
  const std::string cause = fmt::format("region {} has too many probes to match; send this batch later", region);
  return tl::unexpected{Error{Code::kResourceExhausted, cause, 2s}};
}

}  // namespace

void Admission::update(const IdVector<RegionId, store::Backlog>& backlog, const snapshot::Snapshot* newest,
                       Duration since_outage) {
  const auto seal_of = [newest](RegionId region) -> const snapshot::pb::Seal& {
    const bool known = newest != nullptr && newest->freshness.ids().contains(region);
    return known ? newest->seal(region) : snapshot::pb::Seal::default_instance();
  };
  std::map<uint64_t, std::vector<RegionId>> by_owner;
  for (const RegionId region : backlog.ids()) by_owner[seal_of(region).owner()].push_back(region);
  regions_.resize(backlog.size());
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
      const Duration to_clear = from_seconds(fixes / (measured != 0 ? measured : kAssumedFixesPerS));
      const bool is_stuck = backlog[region].age > kLongestWait && since_outage > timers::kRecoveredWithin;
      regions_[region].is_full = to_clear > timers::kMaxTimeToClear || is_stuck;
      if (!regions_[region].is_full) regions_[region].overfilled.reset();
    }
  }
}

Result<> Admission::admit(const store::Entry& batch, Instant now) {
  std::vector<RegionId> full;
  size_t full_bytes = 0;
  size_t other_bytes = 0;
  for (size_t index = 0; index < batch.part_count(); ++index) {
    const store::Part part = batch.part(index);
    const bool is_full = regions_.ids().contains(part.region) && regions_[part.region].is_full;
    (is_full ? full_bytes : other_bytes) += part.bytes.size();
    if (is_full) full.push_back(part.region);
  }
  if (full_bytes > other_bytes) return wait_for(full.front());
  for (const RegionId region : full) {
    std::optional<Instant>& overfilled = regions_[region].overfilled;
    overfilled = overfilled.value_or(now);
    if (overfilled <= now - kLongestOverfilled) return wait_for(region);
  }
  return {};
}

}  // namespace kestrel::ingest
