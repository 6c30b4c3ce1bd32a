#include "tools/evaluate/past_cluster.h"

#include <tbb/parallel_for.h>

#include "base/features.h"
#include "snapshot/format.h"
#include "snapshot/weights/metric_recipe.h"

namespace kestrel::evaluate {
namespace {

constexpr int64_t kClusterStepMs = 5'000;
constexpr int64_t kSnapshotLastsMs = 30'000;
// Evidence fades and spreads with each seal. So they come often just before a question, and else only keep the week.
constexpr int64_t kRunUpMs = 600'000;
constexpr int64_t kSealsApartInRunUpMs = 60'000;
constexpr int64_t kSealsApartMs = 240'000;
// After so long without a fix, no evidence is left to fade.
constexpr int64_t kLongestClusterIdleMs = int64_t{6} * 3'600'000;

void enter(const snapshot::RegionSpeeds& own, RegionId region, snapshot::Conditions& all) {
  const uint32_t first = all.map.region(region).segments.first.value;
  std::ranges::copy(own.speeds, all.speeds.begin() + first);
  std::ranges::copy(own.waits, all.waits.begin() + first);
}

}  // namespace

PastCluster::PastCluster(const map::Map& map, std::span<const traffic::Fix> fixes, std::function<void(size_t)> report)
    : map_(map), unsent_(fixes), report_(std::move(report)), traffic_(map, nullptr), today_(map.regions().size()) {
  manifest_.set_version(snapshot::kManifestVersion);
  for (const RegionId region : map.regions()) {
    keepers_.emplace_back(map, region);
    barriers_.emplace_back(map, region);
    manifest_.add_seals();
  }
}

std::shared_ptr<const PastSnapshot> PastCluster::snapshot_at(int64_t unix_ms) {
  if (newest_ && unix_ms - sealed_unix_ms_ <= kSnapshotLastsMs) return newest_;
  go_to(unix_ms);
  PastSnapshot made{{map_, snapshot::AllSpeeds(map_.segments().size()), snapshot::AllWaits(map_.segments().size())},
                    today_,
                    manifest_};
  for (const RegionId region : map_.regions()) {
    enter(today_[region], region, made.live);
    barriers_[region].update({}, unix_ms);
    made.live.barriers.set(region, barriers_[region].barriers());
    made.blobs.insert(keepers_[region].blobs().begin(), keepers_[region].blobs().end());
  }
  barriers_.front().apply_rules(map_.segments(), {made.live.speeds.data(), made.live.speeds.size()});
  return newest_ = std::make_shared<const PastSnapshot>(std::move(made));
}

void PastCluster::go_to(int64_t unix_ms) {
  const auto next_event = [&] { return unsent_.empty() ? unix_ms : std::min(unsent_.front().unix_ms, unix_ms); };
  if (!now_unix_ms_) now_unix_ms_ = next_event() - 1;
  for (int64_t idle_since = *now_unix_ms_; *now_unix_ms_ < unix_ms;) {
    if (*now_unix_ms_ - idle_since > kLongestClusterIdleMs)
      now_unix_ms_ = std::max(*now_unix_ms_, next_event() - kRunUpMs);
    const int64_t apart_ms = unix_ms - *now_unix_ms_ <= kRunUpMs ? kSealsApartInRunUpMs : kSealsApartMs;
    const size_t unsent = unsent_.size();
    step_towards(std::min(std::clamp(next_event(), *now_unix_ms_ + kClusterStepMs, *now_unix_ms_ + apart_ms), unix_ms));
    if (unsent_.size() != unsent) idle_since = *now_unix_ms_;
    if (*now_unix_ms_ - sealed_unix_ms_ >= apart_ms || *now_unix_ms_ == unix_ms) seal();
  }
}

void PastCluster::step_towards(int64_t unix_ms) {
  const size_t count = std::ranges::lower_bound(unsent_, unix_ms, {}, &traffic::Fix::unix_ms) - unsent_.begin();
  traffic_.advance(unsent_.first(count), unix_ms);
  unsent_ = unsent_.subspan(count);
  sent_ += count;
  now_unix_ms_ = unix_ms;
}

void PastCluster::seal() {
  sealed_unix_ms_ = now_unix_ms_.value_or(0);
  tbb::parallel_for(size_t{0}, keepers_.size(), [this](size_t region) { seal(RegionId{region}); });
  traffic_.share_news();
  report_(sent_);
}

void PastCluster::seal(RegionId region) {
  snapshot::pb::Seal& seal = *manifest_.mutable_seals(static_cast<int>(region.value));
  snapshot::pb::SealRequest request;
  request.set_level(kOwnFeatureLevel);
  *request.mutable_previous() = seal;
  traffic::RegionTraffic& traffic = traffic_.of(region);
  ingest::WeekKeeper::Update update = keepers_[region].update(request, traffic.ended_lessons(), sealed_unix_ms_);
  if (update.expected) traffic.expect(std::move(*update.expected));
  *seal.mutable_week() = std::move(update.week);
  seal.set_made_unix_ms(sealed_unix_ms_);
  // In place of their hash.
  seal.set_speeds(sealed_unix_ms_);
  traffic::Estimate estimate = traffic_.speeds(region);
  today_[region] = {std::move(estimate.speeds), std::move(estimate.waits)};
}

Forecasts::Forecasts(const map::Map& map) : map_(map) {
  for (const RegionId region : map.regions()) plans_.emplace_back(map, region);
}

std::shared_ptr<const snapshot::Conditions> Forecasts::in_slot(const PastSnapshot& past, TimeSlot slot) {
  constexpr size_t kMostBytes = size_t{1} << 30;
  std::vector<uint64_t> keys;
  for (const RegionId region : map_.regions())
    keys.push_back(snapshot::metric_key(past.manifest, region, {.slot = slot}));
  const std::lock_guard lock{mutex_};
  if (2 * past.live.speeds.size() * latest_.size() > kMostBytes && !latest_.contains(slot)) latest_.clear();
  Forecast& forecast = latest_[slot];
  if (forecast.keys == keys) return forecast.conditions;
  // While it waits for its own tasks, this thread must not take up one that wants the lock.
  tbb::this_task_arena::isolate(
      [&] { forecast = {std::make_shared<const snapshot::Conditions>(foresee(past, slot)), keys}; });
  return forecast.conditions;
}

snapshot::Conditions Forecasts::foresee(const PastSnapshot& past, TimeSlot slot) {
  const snapshot::BlobSource blobs = snapshot::source_of(past.blobs);
  const snapshot::MetricRecipe recipe{map_, past.manifest, past.live.barriers, blobs, {.slot = slot}};
  snapshot::Conditions foreseen = past.live;
  for (const RegionId region : map_.regions_of(Profile::kCar)) {
    enter(value_or_fail(recipe.speeds(region, past.today[region])), region, foreseen);
    plans_[region].update(value_or_fail(recipe.barred(region)));
    foreseen.barriers.set(region, plans_[region].barriers());
  }
  return foreseen;
}

}  // namespace kestrel::evaluate
