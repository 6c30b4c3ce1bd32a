#include "snapshot/weights/forecast.h"

#include <tbb/parallel_for.h>

#include <cmath>

#include "base/hash.h"
#include "snapshot/format.h"
#include "snapshot/week/usual_reader.h"
#include "snapshot/weights/forecast_seals.h"

namespace kestrel::snapshot {
namespace {

using history::Going;
using history::Slot;

// The seal's time is rounded to this, so that a road's forecast changes only with its speed in most snapshots.
constexpr int64_t kHorizonStepMs = 300'000;
// Half of a deviation is left after so many minutes: see journal/week-table.md. It is tapered off between the next two.
constexpr float half_gone_min(FeatureLevel level) { return level < 3 ? 37 : 18; }
constexpr float kTaperFromMin = 60;
constexpr float kAllGoneMin = 180;

struct Horizon {
  Horizon(const pb::Seal& seal, int64_t slot_start_unix_ms)
      : now(history::slot_at(seal.made_unix_ms())),
        then(history::slot_at(slot_start_unix_ms)),
        step(then <= now ? 0 : seal.made_unix_ms() / kHorizonStepMs) {}

  // The share of today's deviation that is left in the middle of the slot.
  float kept(FeatureLevel level) const {
    if (then <= now) return 1;
    const float minutes =
        static_cast<float>((2 * then + 1) * history::kSlotMs - (2 * step + 1) * kHorizonStepMs) / 120'000;
    return std::clamp((kAllGoneMin - minutes) / (kAllGoneMin - kTaperFromMin), 0.F, 1.F) /
           (1 + minutes / half_gone_min(level));
  }

  Slot now;
  Slot then;
  int64_t step;
};

const pb::Week& week_in_use(const pb::Seal& seal) {
  return is_in_use(seal.week(), seal.made_unix_ms()) ? seal.week() : pb::Week::default_instance();
}

// A delay lasts as so many seconds. A gain lasts as a share, so that a light rush hour cannot outrun the night.
float with_deviation(float usual_then, float today, float usual_now, float kept) {
  return usual_then + kept * (today >= usual_now ? today - usual_now : usual_then * (today / usual_now - 1));
}

// In seconds, with a wait that has no sign.
struct Times {
  Times(const map::Segment& segment, Going going)
      : moving(going.pace * history::free_flow_s(segment)), waiting(std::max(going.wait_s, 0.F)) {
    moving = std::max(moving + going.wait_s - waiting, moving / 2);
  }

  float moving;
  float waiting;
};

Going going_of(const map::Segment& segment, const RegionSpeeds& today, size_t index) {
  return {static_cast<float>(segment.free_flow.half_kmh()) / static_cast<float>(today.speeds[index].half_kmh()),
          today.waits.empty() ? 0 : static_cast<float>(today.waits[index].seconds)};
}

// A wait has whole seconds, so the rest of it is spread over the road.
[[gnu::always_inline]] inline void set_speed(const map::Segment& segment, Times times, map::Speed& speed,
                                             map::Wait& wait) {
  wait = map::Wait::from_seconds(times.waiting);
  const float moving_s = std::max(times.moving + times.waiting - static_cast<float>(wait.seconds), times.moving / 2);
  speed = map::Speed::from_kmh(segment.free_flow.kmh() * history::free_flow_s(segment) / moving_s);
}

std::vector<store::BlobHash> blobs_in_use(const pb::Week& week) {
  std::vector<store::BlobHash> blobs{week.index(), week.fit().rhythms()};
  for (const auto* list : {&week.roads(), &week.hours(), &week.fit().roads(), &week.fit().ratios()})
    blobs.insert(blobs.end(), list->begin(), list->end());
  std::erase(blobs, 0);
  return blobs;
}

}  // namespace

std::vector<store::BlobHash> blobs_of(const pb::Week& week) {
  std::vector<store::BlobHash> blobs = blobs_in_use(week);
  for (const pb::Week* side : {&week.probes(), &week.vendors()})
    std::ranges::copy(blobs_in_use(*side), std::back_inserter(blobs));
  for (const pb::WeekTable& table : week.tables()) std::ranges::copy(blobs_of(table), std::back_inserter(blobs));
  return blobs;
}

std::vector<store::BlobHash> forecast_blobs(const pb::Manifest& manifest, RegionId region) {
  return blobs_in_use(week_in_use(seal_for_slots(manifest, region)));
}

size_t Groundwork::bytes() const { return usual ? std::span{usual->roads}.size_bytes() : 0; }

uint64_t groundwork_key(const pb::Manifest& manifest, RegionId region) {
  const pb::Week& week = week_in_use(seal_for_slots(manifest, region));
  uint64_t key = mix64(mix64(hash64(manifest.map()) + region.value) + week.index());
  for (const store::BlobHash roads : week.roads()) key = mix64(key + roads);
  for (const store::BlobHash roads : week.fit().roads()) key = mix64(key + roads + week.fit().rhythms());
  return mix64(key + level_of(manifest));
}

ForecastBasis forecast_basis(const pb::Manifest& manifest, RegionId region, int64_t slot_start_unix_ms) {
  const pb::Seal& seal = seal_for_slots(manifest, region);
  const Horizon horizon{seal, slot_start_unix_ms};
  ForecastBasis basis{.kept = horizon.kept(level_of(manifest)),
                      .uses_today = horizon.kept(level_of(manifest)) > 0,
                      .has_history = is_in_use(seal.week(), seal.made_unix_ms()) && !is_damaged(seal.week())};
  const auto mix = [&](uint64_t value) { basis.key = mix64(basis.key + 1) ^ value; };
  mix(horizon.then);
  mix(groundwork_key(manifest, region));
  std::ranges::for_each(week_in_use(seal).hours(), mix);
  std::ranges::for_each(week_in_use(seal).fit().ratios(), mix);
  if (basis.uses_today) {
    mix(horizon.step);
    mix(seal.speeds());
    std::ranges::for_each(seal.speed_changes(), mix);
  }
  return basis;
}

Result<RegionSpeeds> forecast(const map::Map& map, const pb::Manifest& manifest, RegionId region,
                              int64_t slot_start_unix_ms, const RegionSpeeds& today, const BlobSource& blobs,
                              Groundwork* known) {
  const pb::Seal& seal = seal_for_slots(manifest, region);
  const Horizon horizon{seal, slot_start_unix_ms};
  const float kept = horizon.kept(level_of(manifest));
  std::vector<Slot> slots{horizon.then};
  if (kept > 0) slots.push_back(std::min(horizon.now, horizon.then));
  const uint64_t key = groundwork_key(manifest, region);
  const Result<Usual> read = read_usual(map, region, week_in_use(seal), level_of(manifest), slots, blobs,
                                        known != nullptr && known->key == key ? known->usual : nullptr);
  if (!read) return error_of(read);
  const std::shared_ptr<const history::UsualRoads>& usual = read->roads;
  if (known != nullptr) *known = {key, usual};
  const std::span<const history::Beat> beats_then = read->beats.front();
  const std::span<const history::Beat> beats_now = read->beats.back();

  const IdRange<SegmentId> segments = map.region(region).segments;
  KESTREL_CHECK(kept == 0 || today.speeds.size() == segments.size());
  RegionSpeeds foreseen{std::vector<map::Speed>(segments.size()), std::vector<map::Wait>(segments.size())};
  const bool limits_gains = level_of(manifest) >= 2;
  constexpr size_t kLeastRange = 32'768;
  tbb::parallel_for(tbb::blocked_range<size_t>{0, segments.size(), kLeastRange}, [&](const auto& range) {
    for (size_t index = range.begin(); index < range.end(); ++index) {
      const map::Segment& segment = map.segment(segments[index]);
      const float free_flow_s = history::free_flow_s(segment);
      Times times{segment, usual->going(index, free_flow_s, beats_then)};
      if (kept > 0 && !today.speeds[index].is_closed()) {
        const Times live{segment, going_of(segment, today, index)};
        const Times expected{segment, usual->going(index, free_flow_s, beats_now)};
        // A delay that stays away takes away delay, and no more.
        const float least_s = limits_gains ? std::min({free_flow_s, times.moving, live.moving}) : 0;
        times.moving = std::max(with_deviation(times.moving, live.moving, expected.moving, kept), least_s);
        times.waiting = with_deviation(times.waiting, live.waiting, expected.waiting, kept);
      }
      set_speed(segment, times, foreseen.speeds[index], foreseen.waits[index]);
    }
  });
  return foreseen;
}

// Lights and queues add up by chance, so the spread grows with the root of the time, and in part with the time itself.
// The numbers are fitted to real cabs: see journal/week.md.
LikelyRange likely_range(uint32_t ms, int64_t horizon_ms, bool degraded) {
  const double seconds = ms / 1000.0;
  const double ahead = std::clamp(static_cast<double>(horizon_ms) / (60'000 * kTaperFromMin), 0.0, 1.0);
  const double spread = std::sqrt(0.028 + 24 / (seconds + 30)) * (degraded ? 1.3 : 1 + 0.05 * ahead);
  return {static_cast<uint32_t>(ms / (1 + 0.87 * spread)),
          static_cast<uint32_t>(std::min<double>(ms * (1 + 1.45 * spread), INT32_MAX))};
}

}  // namespace kestrel::snapshot
