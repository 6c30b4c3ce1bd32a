// How release 0.10.0 learned a week from probes, copied from its history/week.cc, as a rival for today's fit. The
// product's own code for that release's snapshots reads the result.
#pragma once

#include <cmath>
#include <map>

#include "history/old/usual.h"

namespace kestrel::history {

// Of a map that has one region and one locale. Borrows the map.
class LastReleaseWeek {
 public:
  explicit LastReleaseWeek(const map::Map& map) : map_(map) { week_.roads.resize(map.segments().size()); }

  void learn(const Lesson& lesson) {
    week_.sources.push_back(lesson.source);
    // The seconds that each flow took, and those that it takes at free flow.
    std::map<uint32_t, std::pair<float, float>> flows;
    for (const Lesson::Road& road : lesson.roads) {
      const map::Segment& segment = map_.segment(SegmentId{road.index});
      const float passages = std::min(road.passages, 2.F);
      add(road.going, passages, week_.roads[road.index]);
      const auto [patch, is_new] = week_.patch_at.try_emplace(patch_of(map_, segment), week_.patches.size());
      if (is_new) week_.patches.push_back({patch->first, map::LocaleId{0}});
      auto& [seconds, free_s] = flows[patch->second * old::Patch::kFlows + flow_of(map_, segment)];
      seconds += passages * (road.going.pace * free_flow_s(segment) + road.going.wait_s);
      free_s += passages * free_flow_s(segment);
    }
    const Hour hour = Hour::of(map_, map::LocaleId{0}, lesson.source.slot);
    std::vector<old::HourMean>& part = week_.hours[hour.slot_of_day / kSlotsInPart];
    part.resize(week_.patches.size() * old::Week::kMeansOfPatchInPart);
    for (const auto& [flow, driven] : flows) {
      const size_t row = size_t{flow} * kSlotsInPart + hour.slot_of_day % kSlotsInPart;
      const float minutes = driven.second / 60;
      add(driven.first / driven.second, minutes / (1 + minutes / kMostMinutesInSlot),
          part[row * kKindsOfDay + static_cast<size_t>(hour.day)]);
    }
  }

  std::vector<Going> usual(Slot slot) const {
    const old::UsualTraffic traffic{map_, RegionId{0}, week_, 2};
    const auto hour_in = [&](map::LocaleId locale) { return Hour::of(map_, locale, slot); };
    return traffic.at(map_, RegionId{0}, traffic.beats(map_, week_, hour_in));
  }

 private:
  static constexpr float kMostMinutesInSlot = 15;
  static constexpr float kKeptForWeek = 0.75F;

  static uint8_t code_in(const std::array<float, 256>& scale, float value) {
    const float* const above = std::lower_bound(scale.begin() + 2, scale.end() - 1, value);
    return above - scale.begin() - (value - above[-1] < *above - value ? 1 : 0);
  }

  static void add(Going more, float passages, old::RoadMean& mean) {
    const float all = mean.passages() + passages;
    const Going before = mean.going();
    mean.pace_4096ths = std::lrint(4096 * std::lerp(before.pace, more.pace, passages / all));
    mean.wait_256ths = static_cast<int16_t>(std::lrint(256 * std::lerp(before.wait_s, more.wait_s, passages / all)));
    mean.passages_64ths = std::lrint(64 * std::min(all, 512.F));
  }

  static void add(float pace, float minutes, old::HourMean& mean) {
    static constexpr auto kPaces = logarithmic_scale<256>(0.3, 1.016);
    static constexpr auto kMinutes = logarithmic_scale<256>(0.02, 1.15);
    const float all = mean.minutes() * kKeptForWeek + minutes;
    mean = {code_in(kPaces, std::lerp(mean.pace(), pace, minutes / all)),
            code_in(kMinutes, std::min(all, kMostMinutesInSlot / (1 - kKeptForWeek)))};
  }

  const map::Map& map_;
  old::Week week_;
};

}  // namespace kestrel::history
