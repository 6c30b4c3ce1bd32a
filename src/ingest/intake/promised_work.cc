#include "ingest/intake/promised_work.h"

#include "base/timers.h"

namespace kestrel::ingest {
namespace {

// Five ingest nodes may each promise as much.
constexpr double kMostForOneOwnerS = to_seconds(2 * timers::kMaxTimeToClear) / 5;
// Work that is promised within this time shares an entry.
constexpr Duration kGrain = 250ms;

}  // namespace

Result<> PromisedWork::admit(std::span<const ExtraWork> work, const snapshot::Snapshot* newest, Instant now) {
  const auto is_sealed = [&](RegionId region) { return newest != nullptr && newest->freshness.ids().contains(region); };
  const auto owner_of = [&](RegionId region) { return is_sealed(region) ? newest->seal(region).owner() : 0; };
  if (newest != nullptr) std::erase_if(undone_, [&](const auto& entry) { return !is_sealed(entry.first); });
  std::map<uint32_t, double> by_owner_s;
  for (auto& [region, promises] : undone_) {
    const Instant done =
        is_sealed(region) ? newest->freshness[region].complete_as_of.value_or(Instant::min()) : Instant::min();
    while (!promises.empty() && promises.front().first + kGrain < done) promises.pop_front();
    for (const auto& [when, seconds] : promises) by_owner_s[owner_of(region)] += seconds;
  }
  for (const ExtraWork& part : work) {
    if (by_owner_s[owner_of(part.region)] <= kMostForOneOwnerS) continue;
    const std::string cause =
        fmt::format("region {} has many sparse probes to match; send this batch later", part.region);
    return tl::unexpected{Error{Code::kResourceExhausted, cause, 2s}};
  }
  for (const ExtraWork& part : work) {
    auto& promises = undone_[part.region];
    if (promises.empty() || promises.back().first + kGrain < now) promises.emplace_back(now, 0);
    promises.back().second += part.seconds;
  }
  return {};
}

}  // namespace kestrel::ingest
