// How much slower than expected some roads are in each half hour of the week. Few half hours have the probes to say so
// alone, so each leans on those around it, and a day on the days like it. Holidays are like the weekend.
#pragma once

#include <array>

#include "history/week.h"

namespace kestrel::history {

// By Hour::number.
using ByHour = std::array<float, kHours>;
using ByTimeOfDay = std::array<float, kSlotsInDay>;
using DaysOff = std::bitset<kKindsOfDay>;

DaysOff days_off_in(const map::Locale& locale);

struct Tallies {
  void add(uint32_t hour, float more_expected, float more_excess) {
    expected[hour] += more_expected;
    excess[hour] += more_excess;
  }

  // The seconds that the driving was expected to take, and those that it took beyond them.
  ByHour expected{};
  ByHour excess{};
};

// What each guess counts for in the next finer one, in the tallies' seconds.
struct Pooling {
  // That nothing is amiss, in the mean of like days at about that time.
  float around_s = 0;
  // That mean, in the like days' very half hour.
  float slot_s = 0;
  // The like days, in one kind of day.
  float day_s = 0;
  // However many cars drove, a day also differs from those like it by chance. So only this share of that is believed.
  float day_share = 0;
  // Whether working days speak for days off that nobody has driven on, and the other way round.
  bool spans_days = false;
};

struct Pooled {
  ByHour ratios;
  // The expected seconds that each of those rests on.
  ByHour weights;
};
Pooled pool(const Tallies& tallies, DaysOff days_off, const Pooling& pooling);

// For each hour, the mean at that time of all working days, or of all days off.
ByHour mean_of_like_days(const ByHour& ratios, DaysOff days_off);

// Adds to each half hour a share of those within an hour of it.
ByTimeOfDay spread(std::span<const float, kSlotsInDay> day);

}  // namespace kestrel::history
