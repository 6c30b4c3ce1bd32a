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
// The usual feed adds little to a burst, so refusing it would spare the owner nothing. It is taken while the backlog
// grows by no more than this, and is cleared within this time, which leaves the rest of the promise for a change of
// owner.
constexpr double kMostGrowth = 1.25;
constexpr Duration kLongestToWorkOff = 75s;

Result<> wait_for(RegionId region) {
  const std::string cause = fmt::format("region {} has too many probes to match; send this batch later", region);
  return tl::unexpected{Error{Code::kResourceExhausted, cause, 2s}};
}

}  // namespace

void Admission::update(const IdVector<RegionId, store::Backlog>& backlog, const snapshot::Snapshot* newest, Instant now,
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
      Region& one = regions_[region];
      if (std::exchange(one.bytes, backlog[region].bytes) > backlog[region].bytes) one.last_fell = now;
      one.is_full = to_clear > timers::kMaxTimeToClear || is_stuck;
      if (!one.is_full) one.overfilled.reset();
      if (!one.overfilled) one.overfilled_bytes = one.bytes;
      one.is_working_off = to_clear <= kLongestToWorkOff &&
                           static_cast<double>(one.bytes) <= kMostGrowth * static_cast<double>(one.overfilled_bytes) &&
                           (!is_stuck || now - one.last_fell < timers::kRecoveredWithin);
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
    if (overfilled <= now - kLongestOverfilled && !regions_[region].is_working_off) return wait_for(region);
  }
  return {};
}

}  // namespace kestrel::ingest
