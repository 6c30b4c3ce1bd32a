#include "history/rhythm.h"

#include <algorithm>

namespace kestrel::history {
namespace {

constexpr std::array<float, 5> kNearness{0.3F, 0.7F, 1, 0.7F, 0.3F};
constexpr int kReach = kNearness.size() / 2;
// No driving is so much quicker than its roads' means. A wait that is net of a turn's cost can make it seem so.
constexpr float kLeastPooledRatio = 0.15F;

auto day_in(auto& hours, int day) { return std::span{hours}.subspan(day * kSlotsInDay).template first<kSlotsInDay>(); }

// The ratio of the time taken to that expected, which leans on a guess.
float leaning(float expected, float excess, float guess, float guess_weight) {
  return std::max((expected + excess + guess * guess_weight) / (expected + guess_weight), kLeastPooledRatio);
}

// The sums of all working days, or of all days off.
struct LikeDays {
  LikeDays(const Tallies& tallies, DaysOff days) {
    for (int day = 0; day < kKindsOfDay; ++day) {
      for (int slot = 0; days[day] && slot < kSlotsInDay; ++slot) {
        expected[slot] += tallies.expected[day * kSlotsInDay + slot];
        excess[slot] += tallies.excess[day * kSlotsInDay + slot];
      }
    }
    expected_around = spread(expected);
    excess_around = spread(excess);
  }

  ByTimeOfDay expected{};
  ByTimeOfDay excess{};
  ByTimeOfDay expected_around;
  ByTimeOfDay excess_around;
};

ByTimeOfDay ratios_of(const LikeDays& like, const LikeDays& others, bool is_off, const Pooling& pooling) {
  ByTimeOfDay ratios;
  for (int slot = 0; slot < kSlotsInDay; ++slot) {
    float guess = 1;
    if (pooling.spans_days)
      guess = leaning(others.expected_around[slot], others.excess_around[slot], 1, pooling.around_s);
    // A day off has the nights of a working day, but not its rush hours.
    if (is_off) guess = std::min(guess, 1.F);
    const float around = leaning(like.expected_around[slot], like.excess_around[slot], guess, pooling.around_s);
    ratios[slot] = leaning(like.expected[slot], like.excess[slot], around, pooling.slot_s);
  }
  return ratios;
}

}  // namespace

DaysOff days_off_in(const map::Locale& locale) {
  DaysOff days;
  for (int day = 0; day < kKindsOfDay; ++day) days[day] = is_day_off(map::DayKind(day), locale);
  return days;
}

ByTimeOfDay spread(std::span<const float, kSlotsInDay> day) {
  std::array<float, kSlotsInDay + 2 * kReach> wrapped;
  std::ranges::copy(day.last<kReach>(), wrapped.begin());
  std::ranges::copy(day, wrapped.begin() + kReach);
  std::ranges::copy(day.first<kReach>(), wrapped.end() - kReach);
  ByTimeOfDay sums{};
  for (size_t at = 0; at < kNearness.size(); ++at) {
    for (size_t slot = 0; slot < kSlotsInDay; ++slot) sums[slot] += kNearness[at] * wrapped[slot + at];
  }
  return sums;
}

ByHour mean_of_like_days(const ByHour& ratios, DaysOff days_off) {
  const Tallies all{.expected = ratios};
  ByHour means;
  for (const DaysOff days : {days_off, ~days_off}) {
    const LikeDays like{all, days};
    for (int hour = 0; hour < kHours; ++hour) {
      if (days[hour / kSlotsInDay]) means[hour] = like.expected[hour % kSlotsInDay] / static_cast<float>(days.count());
    }
  }
  return means;
}

Pooled pool(const Tallies& tallies, DaysOff days_off, const Pooling& pooling) {
  const std::array like{LikeDays{tallies, ~days_off}, LikeDays{tallies, days_off}};
  const std::array ratios{ratios_of(like[0], like[1], false, pooling), ratios_of(like[1], like[0], true, pooling)};
  Pooled pooled;
  for (int day = 0; day < kKindsOfDay; ++day) {
    const size_t kind = days_off[day] ? 1 : 0;
    ByTimeOfDay expected;
    ByTimeOfDay excess;
    for (int slot = 0; slot < kSlotsInDay; ++slot) {
      const int hour = day * kSlotsInDay + slot;
      expected[slot] = tallies.expected[hour] * ratios[kind][slot];
      // What all like days share has had its say. Spreading that again would overshoot at the edges of a rush.
      const float share = expected[slot] == 0 ? 0 : tallies.expected[hour] / like[kind].expected[slot];
      excess[slot] = tallies.excess[hour] - share * like[kind].excess[slot];
    }
    expected = spread(expected);
    excess = spread(excess);
    for (int slot = 0; slot < kSlotsInDay; ++slot) {
      const float own = leaning(expected[slot], excess[slot], 1, pooling.day_s);
      pooled.ratios[day * kSlotsInDay + slot] = ratios[kind][slot] * (1 + pooling.day_share * (own - 1));
    }
    std::ranges::copy(like[kind].expected_around, day_in(pooled.weights, day).begin());
  }
  return pooled;
}

}  // namespace kestrel::history
