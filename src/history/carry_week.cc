#include "history/carry_week.h"

#include <map>

#include "map/same_road.h"

namespace kestrel::history {
namespace {

void for_each_hour(const auto& visit) {
  for (int day = 0; day < kKindsOfDay; ++day) {
    for (int slot = 0; slot < kSlotsInDay; ++slot) visit(Hour{static_cast<map::DayKind>(day), slot});
  }
}

// The mean pace of some roads of each flow, with the waits. A flow's hours are read as multiples of that, so they must
// be scaled whenever it gains or loses roads.
class FlowPaces {
 public:
  FlowPaces() = default;
  FlowPaces(const map::Map& map, RegionId region, const Week& week) {
    for (size_t index = 0; index < week.roads.size(); ++index) {
      const RoadMean road = week.roads[index];
      if (road.passages_64ths != 0)
        add(map, map.segment(map.region(region).segments[index]), road.going(), road.passages());
    }
  }

  void add(const map::Map& map, const map::Segment& segment, Going going, float passages) {
    Sums& sums = patches_[Patch::key_of(map, segment)][Patch::flow_of(map, segment)];
    sums.moving_s += passages * going.pace * free_flow_s(segment);
    sums.waiting_s += passages * going.wait_s;
    sums.free_flow_s += passages * free_flow_s(segment);
  }

  // 0 if either has none of the flow's roads.
  float ratio_to(const FlowPaces& other, uint32_t key, uint32_t flow) const {
    return other.pace(key, flow) == 0 ? 0 : static_cast<float>(pace(key, flow) / other.pace(key, flow));
  }

 private:
  struct Sums {
    double moving_s = 0;
    double waiting_s = 0;
    double free_flow_s = 0;
  };

  double pace(uint32_t key, uint32_t flow) const {
    const auto found = patches_.find(key);
    const Sums sums = found == patches_.end() ? Sums{} : found->second[flow];
    return sums.free_flow_s == 0 ? 0 : std::max(sums.moving_s + sums.waiting_s, sums.moving_s / 2) / sums.free_flow_s;
  }

  std::unordered_map<uint32_t, std::array<Sums, Patch::kFlows>> patches_;
};

void scale_hours(const FlowPaces& before, const FlowPaces& after, Week& week) {
  for (uint32_t flow = 0; flow < week.patches().size() * Patch::kFlows; ++flow) {
    const float ratio = after.ratio_to(before, week.patches()[flow / Patch::kFlows].key, flow % Patch::kFlows);
    for_each_hour([&](Hour hour) {
      if (week.mean(flow, hour).minutes_code == 0) return;
      const HourMean old = std::exchange(week.edit_mean(flow, hour), {});
      if (ratio > 0) week.edit_mean(flow, hour).add(old.pace() * ratio, old.minutes());
    });
  }
}

// A holiday has no day before or after it, and so keeps to itself.
Hour later(Hour hour, int slots) {
  if (hour.day == map::DayKind::kHoliday) return hour.moved(slots % kSlotsInDay);
  constexpr int kSlotsInWeek = 7 * kSlotsInDay;
  const int slot = (static_cast<int>(hour.day) * kSlotsInDay + hour.slot_of_day + slots + kSlotsInWeek) % kSlotsInWeek;
  return {static_cast<map::DayKind>(slot / kSlotsInDay), slot % kSlotsInDay};
}

// Its rows are in local time, whatever the map's clock.
bool is_vendors_alone(const Week& week) {
  return !week.sources().empty() && week.sources().back().slot == kVendorsSlot;
}

}  // namespace

void carry_week(const map::Map& from, RegionId source, const Week& known, const map::Map& to, RegionId region, Slot now,
                Week& week) {
  constexpr double kSameJunctionM = 15;
  const IdRange<SegmentId> segments = to.region(region).segments;
  const map::Map& own = to.of(region);
  const auto is_near = [&](Coordinate point) { return std::ranges::count(own.region_grid().near(point), region) != 0; };
  std::map<uint32_t, map::LocaleId> patches;
  FlowPaces carried;
  for (size_t index = 0; index < known.roads.size(); ++index) {
    const RoadMean road = known.roads[index];
    const map::Segment& old = from.segment(from.region(source).segments[index]);
    if (road.passages_64ths == 0 || std::ranges::none_of(from.points(old.road), is_near)) continue;
    for (const map::Overlap& overlap : map::find_road(own, map::OsmRoad::of(from, old.road))) {
      const SegmentId id = old.has(map::Segment::kReversed) ? overlap.backward : overlap.forward;
      if (!id.valid() || !segments.contains(id)) continue;
      const map::Segment& found = to.segment(id);
      // The wait goes to the part that has the old road's end, whole.
      const bool has_end = overlap.share_of_sought > 0.99 ||
                           distance_m(from.junction(old.head), to.junction(found.head)) < kSameJunctionM;
      const auto share = static_cast<float>(overlap.share_of_found);
      week.roads.resize(segments.size());
      const Going going{road.going().pace, has_end ? road.going().wait_s / share : 0};
      week.roads[segments.index_of(id)].add(going, road.passages() * share);
      carried.add(to, found, going, road.passages() * share);
      patches.try_emplace(Patch::key_of(to, found), to.locale_of(found.tail));
    }
  }
  if (patches.empty()) return;
  const FlowPaces all{from, source, known};
  for (const auto& [key, locale] : patches) {
    const uint32_t patch = week.find_or_add({key, locale});
    const uint32_t old = known.find_patch(key);
    if (old == Week::kNoPatch) continue;
    const int64_t unix_s = now * kSlotMs / 1000;
    const int64_t ahead_s = map::local_time(to, week.patches()[patch].locale, unix_s).seconds -
                            map::local_time(from, known.patches()[old].locale, unix_s).seconds;
    const auto ahead = static_cast<int>(is_vendors_alone(known) ? 0 : slot_at(ahead_s * 1000 + kSlotMs / 2));
    for (uint32_t flow = 0; flow < Patch::kFlows; ++flow) {
      const float ratio = carried.ratio_to(all, key, flow);
      if (ratio == 0) continue;
      for_each_hour([&](Hour hour) {
        const HourMean mean = known.mean(old * Patch::kFlows + flow, hour);
        if (mean.minutes_code != 0)
          week.edit_mean(patch * Patch::kFlows + flow, later(hour, ahead)).add(mean.pace() * ratio, mean.minutes());
      });
    }
  }
  week.note(known.sources());
  week.rest_on(known.half_hours());
}

void restore_week(const map::Map& map, RegionId region, Week former, Week& week) {
  Week joined = week;
  joined.take(former, Week::Taking::kShortfall);
  const FlowPaces all{map, region, joined};
  scale_hours({map, region, week}, all, week);
  scale_hours({map, region, former}, all, former);
  week.take(former, Week::Taking::kShortfall);
  week.note(former.sources());
}

}  // namespace kestrel::history
