#include "history/old/rhythm.h"

#include <tbb/parallel_for_each.h>

#include <map>

namespace kestrel::history::old {
namespace {

using map::DayKind;

// What the half hours around one say of it.
constexpr std::array<float, 5> kNearness{0.3F, 0.7F, 1, 0.7F, 0.3F};
constexpr int kReach = kNearness.size() / 2;
// What a day says of others like it while there is only a week to go by, and of the rest.
constexpr float kLikeDay = 0.4F;
constexpr float kUnlikeDay = 0.03F;
constexpr float kMostWeeks = 4;
// What each guess counts for in the next finer one, in minutes of driving.
constexpr float kRegionWeight = 10;
constexpr float kSlotWeight = 30;
constexpr float kPatchWeight = 8;
constexpr float kOwnWeight = 3;
constexpr float kOwnSlotWeight = 20;
constexpr float kKnownMinutes = 2;

struct Tally {
  void add(const Tally& more, float share) { *this = {sum + share * more.sum, weight + share * more.weight}; }
  float mean_with(float prior, float prior_weight) const {
    return (sum + prior * prior_weight) / (weight + prior_weight);
  }

  float sum = 0;
  float weight = 0;
};

// For each kind of day, and each half hour around the one that is wanted.
template <typename T>
using Around = std::array<std::array<T, kNearness.size()>, kKindsOfDay>;

// The patches that share a clock and a calendar.
class District {
 public:
  District(const map::Map& map, const Week& week, std::span<const float> paces, map::LocaleId locale, Hour hour,
           size_t half_hours)
      : week_(week),
        paces_(paces),
        hour_(hour),
        weeks_(std::clamp<float>(static_cast<float>(half_hours) / (7 * kSlotsInDay), 1, kMostWeeks)) {
    for (size_t day = 0; day < kKindsOfDay; ++day) is_off_[day] = is_day_off(DayKind(day), map.locale(locale));
  }

  void find_beats(std::span<const uint32_t> patches, std::span<Beat> beats) {
    survey(patches);
    tbb::parallel_for_each(patches, [&](uint32_t patch) { find_beats(patch * Patch::kFlows, beats); });
  }

 private:
  float likeness(size_t day, size_t other) const {
    return day == other ? 1 : (is_off_[day] == is_off_[other] ? kLikeDay : kUnlikeDay) / weeks_;
  }

  void for_each_mean(uint32_t flow, auto take) const {
    for (size_t at = 0; at < kNearness.size(); ++at) {
      const int slot_of_day = hour_.moved(static_cast<int>(at) - kReach).slot_of_day;
      for (size_t day = 0; day < kKindsOfDay; ++day) {
        const HourMean mean = week_.mean(flow, {DayKind(day), slot_of_day});
        if (mean.minutes_code != 0) take(day, at, Tally{mean.minutes() * mean.pace() / paces_[flow], mean.minutes()});
      }
    }
  }

  void survey(std::span<const uint32_t> patches) {
    std::array<Around<Tally>, Patch::kKindsOfRoad> heard{};
    float minutes = 0;
    for (const uint32_t patch : patches) {
      for (uint32_t flow = patch * Patch::kFlows; flow < (patch + 1) * Patch::kFlows; ++flow) {
        for_each_mean(flow, [&](size_t day, size_t at, Tally one) {
          heard[Patch::kind_of_road(flow)][day][at].add(one, 1);
          minutes += kNearness[at] * one.weight;
        });
      }
    }
    known_ = std::min(minutes / kKnownMinutes, 1.F);
    for (size_t kind = 0; kind < Patch::kKindsOfRoad; ++kind) {
      for (size_t day = 0; day < kKindsOfDay; ++day) ratios_[kind][day] = ratios_on(day, heard[kind]);
    }
  }

  std::array<float, kNearness.size()> ratios_on(size_t day, const Around<Tally>& heard) const {
    Tally any;
    Tally like;
    std::array<Tally, kNearness.size()> slots{};
    for (size_t other = 0; other < kKindsOfDay; ++other) {
      for (size_t at = 0; at < kNearness.size(); ++at) {
        any.add(heard[other][at], kNearness[at]);
        if (is_off_[other] != is_off_[day]) continue;
        like.add(heard[other][at], likeness(day, other) * kNearness[at]);
        slots[at].add(heard[other][at], likeness(day, other));
      }
    }
    // A day off has the nights of a working day, but not its rush hours.
    const float of_any = any.mean_with(1, kRegionWeight);
    const float around = like.mean_with(is_off_[day] ? std::min(of_any, 1.F) : of_any, kRegionWeight);
    std::array<float, kNearness.size()> ratios{};
    for (size_t at = 0; at < ratios.size(); ++at) ratios[at] = slots[at].mean_with(around, kSlotWeight);
    return ratios;
  }

  void find_beats(uint32_t first_flow, std::span<Beat> beats) const {
    const auto today = static_cast<size_t>(hour_.day);
    std::array<Tally, Patch::kFlows> around{};
    std::array<Tally, Patch::kFlows> in_slot{};
    // Highways, and the rest.
    std::array<Tally, 2> patch{};
    for (uint32_t flow = 0; flow < Patch::kFlows; ++flow) {
      const uint32_t kind = Patch::kind_of_road(flow);
      for_each_mean(first_flow + flow, [&](size_t day, size_t at, Tally one) {
        one.sum /= ratios_[kind][day][at];
        around[flow].add(one, likeness(today, day) * kNearness[at]);
        if (at == kReach) in_slot[flow].add(one, likeness(today, day));
      });
      patch[std::min(kind, 1U)].add(around[flow], 1);
    }
    for (uint32_t flow = 0; flow < Patch::kFlows; ++flow) {
      const uint32_t kind = Patch::kind_of_road(flow);
      const float of_patch = patch[std::min(kind, 1U)].mean_with(1, kPatchWeight);
      const float own = in_slot[flow].mean_with(around[flow].mean_with(of_patch, kOwnWeight), kOwnSlotWeight);
      beats[first_flow + flow] = {own * ratios_[kind][today][kReach], known_};
    }
  }

  const Week& week_;
  std::span<const float> paces_;
  Hour hour_;
  float weeks_;
  std::array<bool, kKindsOfDay> is_off_{};
  std::array<Around<float>, Patch::kKindsOfRoad> ratios_{};
  float known_ = 0;
};

}  // namespace

std::vector<Beat> beats_at(const map::Map& map, const Week& week, std::span<const float> paces, const HourIn& hour_in,
                           FeatureLevel level) {
  const size_t half_hours = level < 2 ? week.sources.size() : std::max(week.sources.size(), week.half_hours);
  std::map<map::LocaleId, std::vector<uint32_t>> districts;
  for (uint32_t patch = 0; patch < week.patches.size(); ++patch) districts[week.patches[patch].locale].push_back(patch);
  std::vector<Beat> beats(paces.size());
  for (const auto& [locale, patches] : districts)
    District{map, week, paces, locale, hour_in(locale), half_hours}.find_beats(patches, beats);
  return beats;
}

}  // namespace kestrel::history::old
