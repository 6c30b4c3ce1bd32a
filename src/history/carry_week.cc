#include "history/carry_week.h"

#include <map>

#include "map/identity/same_road.h"

namespace kestrel::history {
namespace {

void for_each_hour(const auto& visit) {
  for (int day = 0; day < kKindsOfDay; ++day) {
    for (int slot = 0; slot < kSlotsInDay; ++slot) visit(Hour{static_cast<map::DayKind>(day), slot});
  }
}

// Names a flow in any week.
struct FlowKey {
  static FlowKey of(const map::Map& map, const map::Segment& segment) {
    return {Patch::key_of(map, segment), Patch::flow_of(map, segment)};
  }
  auto operator<=>(const FlowKey&) const = default;

  uint32_t patch_key = 0;
  uint32_t flow = 0;
};

// All passages of some roads.
struct Driving {
  void add(const map::Segment& segment, Going going, float passages) {
    moving_s += passages * going.pace * free_flow_s(segment);
    waiting_s += passages * going.wait_s;
    unhindered_s += passages * free_flow_s(segment);
  }
  double seconds() const { return std::max(moving_s + waiting_s, moving_s / 2); }
  // With the waits, and 0 if there are no roads.
  double pace() const { return unhindered_s == 0 ? 0 : seconds() / unhindered_s; }
  bool operator==(const Driving&) const = default;

  double moving_s = 0;
  double waiting_s = 0;
  double unhindered_s = 0;
};

// A flow's hours are read as multiples of its roads' mean pace, so they must be made anew whenever it gains or loses
// roads.
class FlowMeans {
 public:
  FlowMeans(const map::Map& map, RegionId region, const Week& week) : FlowMeans(map, region, week.roads, week) {}
  // Of the passages in `driven`, had they gone as the week has them.
  FlowMeans(const map::Map& map, RegionId region, std::span<const RoadMean> driven, const Week& week) {
    for (size_t index = 0; index < driven.size(); ++index) {
      if (driven[index].passages_64ths == 0 || week.roads[index].passages_64ths == 0) continue;
      const map::Segment& segment = map.segment(map.region(region).segments[index]);
      Driving& flow = patches_[Patch::key_of(map, segment)][Patch::flow_of(map, segment)];
      flow.add(segment, week.roads[index].going(), driven[index].passages());
    }
  }

  Driving of(FlowKey key) const {
    const auto found = patches_.find(key.patch_key);
    return found == patches_.end() ? Driving{} : found->second[key.flow];
  }

 private:
  std::unordered_map<uint32_t, std::array<Driving, Patch::kFlows>> patches_;
};

void for_each_flow(const Week& week, const auto& visit) {
  for (const Patch& patch : week.patches()) {
    for (uint32_t flow = 0; flow < Patch::kFlows; ++flow) visit(FlowKey{patch.key, flow});
  }
}

// A holiday has no day before or after it, and so keeps to itself.
Hour later(Hour hour, int slots) {
  if (hour.day == map::DayKind::kHoliday) return hour.moved(slots % kSlotsInDay);
  constexpr int kSlotsInWeek = 7 * kSlotsInDay;
  const int slot = (static_cast<int>(hour.day) * kSlotsInDay + hour.slot_of_day + slots + kSlotsInWeek) % kSlotsInWeek;
  return {static_cast<map::DayKind>(slot / kSlotsInDay), slot % kSlotsInDay};
}

// Borrows the week, which may lack the flow.
auto hours_of(const Week& week, FlowKey key) {
  return [&week, key, patch = week.find_patch(key.patch_key)](Hour hour) {
    return patch == Week::kNoPatch ? HourMean{} : week.mean(patch * Patch::kFlows + key.flow, hour);
  };
}

HourMean without(HourMean whole, HourMean part) {
  if (part.minutes_code == 0) return whole;
  HourMean rest;
  if (const float minutes = whole.minutes() - part.minutes(); minutes > 0)
    rest.add((whole.pace() * whole.minutes() - part.pace() * part.minutes()) / minutes, minutes);
  return rest;
}

HourMean exchanged(HourMean whole, HourMean leaving, HourMean coming) {
  if (leaving == coming) return whole;
  HourMean mean = without(whole, leaving);
  mean.add(coming.pace(), coming.minutes());
  return mean;
}

// The hours of one flow, made from those of the flows that its roads come from.
class HourBlend {
 public:
  // Those roads were driven for `seconds` in all.
  void add(const Week& week, const FlowMeans& means, FlowKey key, double seconds) {
    add(hours_of(week, key), means.of(key).pace(), seconds);
  }
  void add(const auto& hours, double pace, double seconds) {
    if (pace == 0) return;
    for_each_hour([&](Hour hour) {
      const HourMean mean = hours(hour);
      if (mean.minutes_code == 0) return;
      Sums& sums = sums_[index_of(hour)];
      sums.multiples += seconds * mean.pace() / pace;
      sums.seconds += seconds;
      sums.minutes += mean.minutes();
    });
  }

  // Replaces the hours of a flow whose patch the week has.
  void write(Week& week, const FlowMeans& means, FlowKey key) const {
    const uint32_t flow = week.find_patch(key.patch_key) * Patch::kFlows + key.flow;
    const double pace = means.of(key).pace();
    for_each_hour([&](Hour hour) {
      const Sums& sums = sums_[index_of(hour)];
      HourMean mean;
      if (sums.seconds > 0) mean.add(static_cast<float>(pace * sums.multiples / sums.seconds), sums.minutes);
      if (mean != week.mean(flow, hour)) week.edit_mean(flow, hour) = mean;
    });
  }

 private:
  struct Sums {
    double multiples = 0;
    double seconds = 0;
    float minutes = 0;
  };

  static size_t index_of(Hour hour) { return static_cast<size_t>(hour.day) * kSlotsInDay + hour.slot_of_day; }

  std::array<Sums, size_t{kKindsOfDay} * kSlotsInDay> sums_{};
};

void scale_hours(const FlowMeans& before, const FlowMeans& after, Week& week) {
  for_each_flow(week, [&](FlowKey key) {
    HourBlend blend;
    blend.add(week, before, key, 1);
    blend.write(week, after, key);
  });
}

struct Ingredient {
  const Week& week;
  // What its hours are multiples of.
  double pace = 0;
};

// Gives the flow's hours new paces, as multiples of `pace`. They keep their minutes.
void mix_flow(const std::array<Ingredient, 2>& sides, FlowKey key, double pace, Week& week) {
  if (sides[0].pace == 0 || sides[1].pace == 0) return;
  const std::array hours{hours_of(sides[0].week, key), hours_of(sides[1].week, key)};
  const uint32_t flow = week.find_patch(key.patch_key) * Patch::kFlows + key.flow;
  for_each_hour([&](Hour hour) {
    double multiples = 0;
    double weight = 0;
    for (size_t side = 0; side < sides.size(); ++side) {
      const HourMean mean = hours[side](hour);
      multiples += mean.minutes() * mean.pace();
      weight += mean.minutes() * sides[side].pace;
    }
    if (weight == 0) return;
    HourMean& mean = week.edit_mean(flow, hour);
    const float minutes = std::exchange(mean, {}).minutes();
    mean.add(static_cast<float>(pace * multiples / weight), minutes);
  });
}

bool comes_near(const map::Map& from, const map::Segment& segment, const map::Map& to, RegionId region) {
  const map::Map& own = to.of(region);
  return std::ranges::any_of(from.points(segment.road), [&](Coordinate point) {
    return std::ranges::count(own.region_grid().near(point), region) != 0;
  });
}

// One figure of a week: before it left a map, as the way out and back alone would leave it, and as it has come back.
template <typename T>
struct RoundTrip {
  auto transform(const auto& read) const {
    return RoundTrip<decltype(read(former))>{read(former), read(echo), read(back)};
  }

  T former;
  T echo;
  T back;
};

struct Mean {
  float value = 0;
  float weight = 0;
};

// The former mean, changed only by what sets the one that came back apart from the echo.
Mean restored(RoundTrip<Mean> trip) {
  const auto [former, echo, back] = trip;
  const float gained = std::max(back.weight - echo.weight, 0.F);
  const float weight = former.weight + gained;
  if (back.weight == 0 || weight == 0) return former;
  const float drift = echo.weight == 0 ? 0 : back.value - echo.value;
  const float value =
      std::lerp(former.value, back.value - drift, gained / weight) + std::min(back.weight / weight, 1.F) * drift;
  // A blend may have fallen by more than all that this part of it had.
  const float least = std::min(former.value, back.value);
  return {std::max(value, std::min(least, least * former.weight / weight)), weight};
}

RoadMean restored(RoundTrip<RoadMean> trip) {
  const auto mean_of = [&](float Going::* figure) {
    return restored(trip.transform([=](RoadMean road) { return Mean{road.going().*figure, road.passages()}; }));
  };
  const Mean pace = mean_of(&Going::pace);
  RoadMean road;
  road.add({pace.value, mean_of(&Going::wait_s).value}, pace.weight);
  return road;
}

void restore_hours(const map::Map& map, RegionId region, RoundTrip<const Week*> weeks, Week& week) {
  const auto sides = weeks.transform([&](const Week* side) { return std::pair{side, FlowMeans{map, region, *side}}; });
  const FlowMeans means{map, region, week};
  for_each_flow(week, [&](FlowKey key) {
    const auto pace = static_cast<float>(means.of(key).pace());
    if (pace == 0) return;
    const auto rhythms = sides.transform([key](const auto& side) {
      return [hours = hours_of(*side.first, key), usual = static_cast<float>(side.second.of(key).pace())](Hour hour) {
        return usual == 0 ? Mean{} : Mean{hours(hour).pace() / usual, hours(hour).minutes()};
      };
    });
    // If not, its hours differ from the echo only by a clock, or by what other regions' roads have blended in.
    const bool has_learned = means.of(key) != sides.former.second.of(key);
    const uint32_t flow = week.find_patch(key.patch_key) * Patch::kFlows + key.flow;
    for_each_hour([&](Hour hour) {
      const RoundTrip<Mean> trip = rhythms.transform([hour](const auto& rhythm) { return rhythm(hour); });
      const Mean multiple = has_learned || trip.former.weight == 0 ? restored(trip) : trip.former;
      if (multiple.weight > 0) week.edit_mean(flow, hour).add(pace * multiple.value, multiple.weight);
    });
  });
}

}  // namespace

void join_week(const map::Map& map, RegionId region, const Week& more, Week& week) {
  const FlowMeans own{map, region, week};
  const FlowMeans other{map, region, more};
  week.roads.resize(std::max(week.roads.size(), more.roads.size()));
  for (size_t index = 0; index < more.roads.size(); ++index)
    week.roads[index].add(more.roads[index].going(), more.roads[index].passages());
  const FlowMeans all{map, region, week};
  for (const Patch& patch : more.patches()) week.find_or_add(patch);
  for_each_flow(more, [&](FlowKey key) {
    if (other.of(key).pace() == 0) return;
    HourBlend blend;
    blend.add(week, own, key, own.of(key).seconds());
    blend.add(more, other, key, other.of(key).seconds());
    blend.write(week, all, key);
  });
  week.note(more.sources());
}

void add_week(const map::Map& map, RegionId region, const Week& more, Week& week) {
  const Week own = week;
  if (week.add(more)) mix_hours(map, region, own, more, week);
}

void mix_hours(const map::Map& map, RegionId region, const Week& one, const Week& other, Week& week) {
  const FlowMeans all{map, region, week};
  // By the joint means, so that two sides differ only as far as their roads do, and not by when they drove.
  const FlowMeans of_one{map, region, one.roads, week};
  const FlowMeans of_other{map, region, other.roads, week};
  for_each_flow(week, [&](FlowKey key) {
    mix_flow({{{one, of_one.of(key).pace()}, {other, of_other.of(key).pace()}}}, key, all.of(key).pace(), week);
  });
}

void take_week(const map::Map& map, RegionId region, Week other, Week::Taking taking, Week& week) {
  Week joined = week;
  joined.take(other, taking);
  const FlowMeans all{map, region, joined};
  scale_hours({map, region, week}, all, week);
  scale_hours({map, region, other}, all, other);
  week.take(other, taking);
}

void copy_hours(const map::Map& map, RegionId source, const Week& known, RegionId region, Week& week) {
  const FlowMeans theirs{map, source, known};
  const FlowMeans own{map, region, week};
  for_each_flow(known, [&](FlowKey key) {
    if (own.of(key).pace() == 0) return;
    week.find_or_add(known.patches()[known.find_patch(key.patch_key)]);
    HourBlend blend;
    blend.add(known, theirs, key, 1);
    blend.write(week, own, key);
  });
}

std::vector<Lesson::Road> carry_road(const map::Map& from, SegmentId segment, Going going, float passages,
                                     const map::Map& to, RegionId region) {
  constexpr double kSameJunctionM = 15;
  const IdRange<SegmentId> segments = to.region(region).segments;
  const map::Map& own = to.of(region);
  const map::Segment& old = from.segment(segment);
  std::vector<Lesson::Road> parts;
  if (!comes_near(from, old, to, region)) return parts;
  for (const map::Overlap& overlap : map::find_road(own, map::OsmRoad::of(from, old.road))) {
    const SegmentId id = old.has(map::Segment::kReversed) ? overlap.backward : overlap.forward;
    if (!id.valid() || !segments.contains(id)) continue;
    const map::Segment& found = to.segment(id);
    // The wait goes to the part that has the old road's end, whole.
    const bool has_end =
        overlap.share_of_sought > 0.99 || distance_m(from.junction(old.head), to.junction(found.head)) < kSameJunctionM;
    const auto share = static_cast<float>(overlap.share_of_found);
    // It keeps its speed under new tags.
    const auto pace = static_cast<float>(going.pace * found.free_flow.kmh() / old.free_flow.kmh());
    parts.push_back({segments.index_of(id), {pace, has_end ? going.wait_s / share : 0}, passages * share});
  }
  return parts;
}

bool shares_a_road(const map::Map& from, RegionId source, const map::Map& to, RegionId region) {
  for (const SegmentId id : from.region(source).segments) {
    if (!carry_road(from, id, {}, 1, to, region).empty()) return true;
  }
  return false;
}

void carry_week(const map::Map& from, RegionId source, const Week& known, const Week& probes, const map::Map& to,
                RegionId region, Slot now, Carried& carried) {
  const IdRange<SegmentId> segments = to.region(region).segments;
  Week week;
  // By the new flow and the old.
  std::map<FlowKey, std::map<FlowKey, Driving>> origins;
  for (size_t index = 0; index < known.roads.size(); ++index) {
    const RoadMean road = known.roads[index];
    if (road.passages_64ths == 0) continue;
    const SegmentId old = from.region(source).segments[index];
    for (const Lesson::Road& part : carry_road(from, old, road.going(), road.passages(), to, region)) {
      const map::Segment& found = to.segment(segments[part.index]);
      week.roads.resize(segments.size());
      week.roads[part.index].add(part.going, part.passages);
      origins[FlowKey::of(to, found)][FlowKey::of(from, from.segment(old))].add(found, part.going, part.passages);
      week.find_or_add({Patch::key_of(to, found), to.locale_of(found.tail)});
    }
  }
  if (origins.empty()) return;

  const auto slots_ahead = [&](FlowKey key, FlowKey old_key) {
    const uint32_t old = known.find_patch(old_key.patch_key);
    if (old == Week::kNoPatch || probes.find_patch(old_key.patch_key) == Week::kNoPatch) return 0;
    return static_cast<int>(local_slot(to, week.patches()[week.find_patch(key.patch_key)].locale, now) -
                            local_slot(from, known.patches()[old].locale, now));
  };
  const FlowMeans before{from, source, known};
  const FlowMeans after{to, region, week};
  for (const auto& [key, old_flows] : origins) {
    HourBlend blend;
    for (const auto& [old_key, driving] : old_flows) {
      const int ahead = slots_ahead(key, old_key);
      if (ahead == 0) {
        blend.add(known, before, old_key, driving.seconds());
        continue;
      }
      if (&probes == &known) carried.shifted_patches.insert(key.patch_key);
      const auto shifted = [ahead, whole = hours_of(known, old_key), part = hours_of(probes, old_key)](Hour hour) {
        return exchanged(whole(hour), part(hour), part(later(hour, -ahead)));
      };
      blend.add(shifted, before.of(old_key).pace(), driving.seconds());
    }
    blend.write(week, after, key);
  }
  week.note(known.sources());
  join_week(to, region, week, carried.week);
  carried.week.rest_on(known.half_hours());
}

void Echo::pass_through(const map::Map& other, RegionId through) {
  stops_.push_back({other, through, {}});
  std::set<uint32_t> returning;
  for (const SegmentId id : other.region(through).segments) {
    const map::Segment& segment = other.segment(id);
    const uint32_t key = Patch::key_of(other, segment);
    if (!returning.contains(key) && comes_near(other, segment, map_, region_)) returning.insert(key);
  }
  for (const SegmentId id : other.region(through).segments) {
    const map::Segment& segment = other.segment(id);
    if (!returning.contains(Patch::key_of(other, segment))) continue;
    for (const Coordinate point : other.points(segment.road)) reach_.insert(Patch::key_at(point));
  }
}

void Echo::send(RegionId source, Week former) {
  // Finding a road on the other map costs far more than this.
  for (size_t index = 0; source != region_ && index < former.roads.size(); ++index) {
    if (!reach_.contains(Patch::key_of(map_, map_.segment(map_.region(source).segments[index]))))
      former.roads[index] = {};
  }
  for (Stop& stop : stops_) carry_week(map_, source, former, {}, stop.map, stop.region, 0, stop.carried);
}

Week Echo::receive() const {
  Carried back;
  for (const Stop& stop : stops_) carry_week(stop.map, stop.region, stop.carried.week, {}, map_, region_, 0, back);
  return std::move(back.week);
}

void restore_week(const map::Map& map, RegionId region, Week former, Carried& carried) {
  Week& week = carried.week;
  former.roads.resize(std::max(former.roads.size(), week.roads.size()));
  // These hours were not shifted on the way out, and below feature level 2 cannot be told from what probes have added.
  if (former.is_vendors_alone()) {
    const FlowMeans former_means{map, region, former};
    for_each_flow(week, [&](FlowKey key) {
      if (carried.shifted_patches.contains(key.patch_key) && former_means.of(key).pace() != 0)
        HourBlend{}.write(week, former_means, key);
    });
  }
  week.note(former.sources());
  week.rest_on(former.half_hours());
  for (const Patch& patch : former.patches()) week.find_or_add(patch);
  week.roads.resize(former.roads.size());
  carried.echo.roads.resize(former.roads.size());

  const Week back = week;
  const RoundTrip<const Week*> weeks{&former, &carried.echo, &back};
  for (size_t index = 0; index < week.roads.size(); ++index) {
    const RoundTrip<RoadMean> trip = weeks.transform([index](const Week* side) { return side->roads[index]; });
    // Such a road was part of a longer one there, whose rest may lie beyond the neighbours, and so the echo.
    week.roads[index] = carried.echo.lacks_road_of(former, index) ? trip.former : restored(trip);
  }
  week.hours = {};
  restore_hours(map, region, weeks, week);
}

}  // namespace kestrel::history
