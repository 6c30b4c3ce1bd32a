#include "ingest/overrides/named_roads.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "base/hash.h"
#include "map/connectivity/main_network.h"
#include "map/identity/same_road.h"
#include "map/mixed_speed.h"
#include "traffic/borrowed_speeds.h"

namespace kestrel::ingest {
namespace {

namespace pb = snapshot::pb;

constexpr std::string_view kMagic = "KOR1";
// A road counts as missing if less of it is found. Moving a junction changes its length a little.
constexpr double kEnoughFound = 0.9;
constexpr int kMaxWaysListed = 20;

// Wraps round, so that any two ids have a step between them.
int64_t step_to(int64_t value, int64_t& previous) {
  return static_cast<int64_t>(static_cast<uint64_t>(value) - static_cast<uint64_t>(std::exchange(previous, value)));
}
int64_t take_step(int64_t step, int64_t& previous) {
  return previous = static_cast<int64_t>(static_cast<uint64_t>(previous) + static_cast<uint64_t>(step));
}

// What the steps of an OverrideRoads have added up to.
struct Cursor {
  int64_t way = 0;
  int64_t node = 0;
  int64_t x = 0;
  int64_t y = 0;
};

void add_road(pb::OverrideRoads& stored, const map::OsmRoad& road, Cursor& last) {
  stored.add_way_steps(step_to(road.way, last.way));
  stored.add_point_counts(road.points.size());
  for (const int64_t node : road.nodes) stored.add_node_steps(step_to(node, last.node));
  for (const Coordinate point : road.points) {
    stored.add_x_steps(step_to(point.x, last.x));
    stored.add_y_steps(step_to(point.y, last.y));
  }
  stored.add_speeds(0);
  stored.add_speeds(0);
}

Result<pb::OverrideRoads> parse(std::string_view blob) {
  pb::OverrideRoads stored;
  const bool parsed = blob.starts_with(kMagic) &&
                      stored.ParseFromArray(blob.data() + kMagic.size(), static_cast<int>(blob.size() - kMagic.size()));
  const auto& counts = stored.point_counts();
  const int64_t points = std::accumulate(counts.begin(), counts.end(), int64_t{0});
  if (!parsed || std::ranges::any_of(counts, [](uint32_t count) { return count < 2; }) ||
      stored.way_steps_size() != counts.size() || stored.speeds_size() != 2 * counts.size() ||
      stored.node_steps_size() != points || stored.x_steps_size() != points || stored.y_steps_size() != points) {
    return error(Code::kDataLoss, "an override's roads are not of the format {}", kMagic);
  }
  return stored;
}

// Bits as in OverrideRoads.lacked.
using Directions = uint32_t;

Directions direction_bit(Profile profile, SegmentId map::Overlap::* direction) {
  return (direction == &map::Overlap::forward ? 1U : 2U) << (2 * static_cast<int>(profile));
}

bool is_closed(std::optional<map::Speed> forward, std::optional<map::Speed> backward) {
  return forward == map::Speed::closed() || backward == map::Speed::closed();
}

// Calls visit(road, forward speed, backward speed, the directions that a closed road lacked when it was named).
template <typename Visit>
void for_each_road(const pb::OverrideRoads& stored, Visit visit) {
  const auto speed_at = [&stored](int index) {
    const uint32_t value = stored.speeds(index);
    return value == 0 ? std::nullopt : std::optional{map::Speed{static_cast<uint8_t>(value - 1)}};
  };
  Cursor last;
  std::vector<int64_t> nodes;
  std::vector<Coordinate> points;
  for (int road = 0, point = 0, closed = 0; road < stored.way_steps_size(); ++road) {
    nodes.clear();
    points.clear();
    for (; nodes.size() < stored.point_counts(road); ++point) {
      nodes.push_back(take_step(stored.node_steps(point), last.node));
      points.push_back({static_cast<int32_t>(take_step(stored.x_steps(point), last.x)),
                        static_cast<int32_t>(take_step(stored.y_steps(point), last.y))});
    }
    const auto forward = speed_at(2 * road);
    const auto backward = speed_at(2 * road + 1);
    visit(map::OsmRoad{take_step(stored.way_steps(road), last.way), nodes, points}, forward, backward,
          is_closed(forward, backward) && closed < stored.lacked_size() ? stored.lacked(closed++) : 0);
  }
}

double share_of(const std::vector<map::Overlap>& overlaps) {
  double share = 0;
  for (const map::Overlap& overlap : overlaps) share += overlap.share_of_sought;
  return share;
}

// A profile that lacks a cycleway might take the street beside it for the same road. So if some profile has the road
// whole under its own way, no other way counts.
ByProfile<std::vector<map::Overlap>> find_in_each_profile(const map::Map& map, const map::OsmRoad& road) {
  const auto is_other_way = [&](const map::Overlap& found) {
    return map.road(map.segment(found.forward.valid() ? found.forward : found.backward).road).osm_way != road.way;
  };
  ByProfile<std::vector<map::Overlap>> all;
  bool has_own_way = false;
  for (const Profile profile : kProfiles) {
    if (map.has(profile)) all[profile] = map::find_road(map.of(profile), road);
    has_own_way |= share_of(all[profile]) >= kEnoughFound && std::ranges::none_of(all[profile], is_other_way);
  }
  for (std::vector<map::Overlap>& overlaps : all) {
    if (has_own_way) std::erase_if(overlaps, is_other_way);
  }
  return all;
}

Directions directions_lacked(const map::Map& map, const map::OsmRoad& road) {
  const auto found = find_in_each_profile(map, road);
  Directions lacked = 0;
  for (const Profile profile : kProfiles) {
    for (const auto direction : {&map::Overlap::forward, &map::Overlap::backward}) {
      if (std::ranges::none_of(found[profile], &SegmentId::valid, direction))
        lacked |= direction_bit(profile, direction);
    }
  }
  return lacked;
}

// Whether some profile loses a closed direction of the road. Its traffic may have got a new way beside it.
bool may_reopen(const map::Map& served, const map::Map& next, const v1::Override& about, const map::OsmRoad& road,
                std::optional<map::Speed> forward, std::optional<map::Speed> backward, Directions exempt) {
  if (!is_closed(forward, backward)) return false;
  const auto before = find_in_each_profile(served, road);
  const auto after = find_in_each_profile(next, road);
  return std::ranges::any_of(profiles_stopped_by(next, about), [&](Profile profile) {
    const auto loses = [&](SegmentId map::Overlap::* direction) {
      const auto share_in = [&](std::vector<map::Overlap> overlaps) {
        std::erase_if(overlaps, [&](const map::Overlap& overlap) { return !(overlap.*direction).valid(); });
        return share_of(overlaps);
      };
      return (exempt & direction_bit(profile, direction)) == 0 &&
             share_in(after[profile]) < kEnoughFound * share_in(before[profile]);
    };
    return (forward == map::Speed::closed() && loses(&map::Overlap::forward)) ||
           (backward == map::Speed::closed() && loses(&map::Overlap::backward));
  });
}

// Gathers the parts of segments that an override covers.
class Fitting {
 public:
  Fitting(const map::Map& map, const v1::Override& about, const map::Map* served)
      : map_(map),
        served_(served),
        about_(about),
        profiles_(profiles_under(map, about)),
        stopped_(profiles_stopped_by(map, about)) {
    fit_.set_map(map.id());
  }

  void add_road(const map::OsmRoad& road, std::optional<map::Speed> forward, std::optional<map::Speed> backward,
                Directions exempt) {
    double found = 0;
    const ByProfile<std::vector<map::Overlap>> overlaps = find_in_each_profile(map_, road);
    for (const Profile profile : stopped_) {
      const bool takes_speeds = std::ranges::count(profiles_, profile) != 0;
      const auto taken = [&](std::optional<map::Speed> speed) {
        return takes_speeds || speed == map::Speed::closed() ? speed : std::nullopt;
      };
      found = std::max(found, add_parts(overlaps[profile], taken(forward), taken(backward)));
    }
    if (found >= kEnoughFound &&
        (served_ == nullptr || !may_reopen(*served_, map_, about_, road, forward, backward, exempt)))
      return;
    fit_.set_missing_roads(fit_.missing_roads() + 1);
    if (fit_.missing_ways_size() < kMaxWaysListed && std::ranges::count(fit_.missing_ways(), road.way) == 0) {
      fit_.add_missing_ways(road.way);
    }
  }

  void add_box(const v1::Box& box) {
    const size_t parts_before = parts_.size();
    for (const Profile profile : profiles_) {
      for (const SegmentId segment : segments_touching(map_.of(profile), box))
        parts_.push_back({segment, 1, speed_set_by(about_)});
    }
    if (parts_.size() == parts_before) fit_.set_missing_roads(fit_.missing_roads() + 1);
  }

  Fitted finish() && {
    std::vector<snapshot::SetSpeed> speeds = segment_speeds();
    for (snapshot::SetSpeed& set : speeds) {
      set.yields_to_jams = about_.action() == snapshot::kSpeedFileAction;
      set.lies_beneath = about_.action() == snapshot::kVendorAction;
      if (set.lies_beneath && set.speed.is_closed()) set.speed = map::Speed::from_kmh(1);
    }
    std::erase_if(speeds, [this](const snapshot::SetSpeed& set) { return is_beside_cars(set); });
    for (const RegionId region : regions_to_tell(speeds)) fit_.add_regions(region.value);
    std::string blob = snapshot::encode_override(speeds);
    fit_.set_lists_each_profile(about_.action() == snapshot::kSpeedFileAction);
    fit_.set_segments(speeds.size());
    fit_.set_blob(hash64(blob));
    return {std::move(fit_), std::move(blob)};
  }

 private:
  // This is a part of an original segment.
  struct Part {
    SegmentId segment;
    float share = 0;
    map::Speed speed;
  };

  // Returns the share of the road that they cover.
  double add_parts(const std::vector<map::Overlap>& overlaps, std::optional<map::Speed> forward,
                   std::optional<map::Speed> backward) {
    double found = 0;
    for (const map::Overlap& overlap : overlaps) {
      const size_t parts_before = parts_.size();
      const auto share = static_cast<float>(overlap.share_of_found);
      if (forward && overlap.forward.valid()) parts_.push_back({overlap.forward, share, *forward});
      if (backward && overlap.backward.valid()) parts_.push_back({overlap.backward, share, *backward});
      if (parts_.size() > parts_before) found += overlap.share_of_sought;
    }
    return found;
  }

  // The cars' speed file, or a vendor's, says nothing of the lanes beside them.
  bool is_beside_cars(const snapshot::SetSpeed& set) const {
    return (set.yields_to_jams || set.lies_beneath) && !set.speed.is_closed() && profiles_.front() == Profile::kCar &&
           traffic::borrows_from_cars(map_.profile_of(set.segment)) && map_.segment(set.segment).has_own_lane;
  }

  // A closure is in effect only once the regions near it have it too, as it may well shut in their streets.
  std::set<RegionId> regions_to_tell(std::span<const snapshot::SetSpeed> speeds) const {
    std::set<RegionId> touched, closing;
    for (const snapshot::SetSpeed& set : speeds)
      (set.speed.is_closed() ? closing : touched).insert(map_.region_of(set.segment));
    for (const RegionId region : closing) {
      for (const RegionId near : map::regions_near(map_, region)) touched.insert(near);
    }
    return touched;
  }

  // Ascending, with copies.
  std::vector<snapshot::SetSpeed> segment_speeds() {
    std::ranges::stable_sort(parts_, {}, &Part::segment);
    std::vector<snapshot::SetSpeed> speeds;
    for (auto first = parts_.begin(); first != parts_.end();) {
      const SegmentId original = first->segment;
      const auto last = std::find_if(first, parts_.end(), [=](const Part& part) { return part.segment != original; });
      const map::Speed speed = speed_over({first, last}, map_.segment(original).free_flow);
      for (SegmentId id = original; map_.segments().contains(id) && map_.original_of(id) == original; id = id.next()) {
        speeds.push_back({id, speed});
      }
      first = last;
    }
    return speeds;
  }

  map::Speed speed_over(std::span<const Part> parts, map::Speed free_flow) const {
    if (about_.action() == snapshot::kIgnoreLiveAction) return free_flow;
    map::MixedSpeed mixed;
    for (const Part& part : parts) {
      if (part.speed.is_closed()) return part.speed;
      mixed.add(part.share, part.speed);
    }
    return mixed.speed(free_flow);
  }

  const map::Map& map_;
  const map::Map* const served_;
  const v1::Override& about_;
  const std::vector<Profile> profiles_;
  // Those, and any that only its closures concern.
  const std::vector<Profile> stopped_;
  std::vector<Part> parts_;
  pb::OverrideFit fit_;
};

}  // namespace

std::string name_roads(const map::Map& map, std::vector<RoadSpeed> roads, std::span<const v1::Box> boxes) {
  std::ranges::sort(roads, {}, [](const RoadSpeed& road) { return road.along.index(); });
  pb::OverrideRoads stored;
  stored.mutable_boxes()->Add(boxes.begin(), boxes.end());
  Cursor last;
  RoadId last_road;
  for (const auto& [along, speed] : roads) {
    if (std::exchange(last_road, along.road) != along.road) add_road(stored, map::OsmRoad::of(map, along.road), last);
    stored.set_speeds(stored.speeds_size() - (along.reversed ? 1 : 2), speed.code + 1);
  }
  stored.set_named_on(map.id());
  for_each_road(stored, [&](const map::OsmRoad& road, auto forward, auto backward, Directions) {
    if (is_closed(forward, backward)) stored.add_lacked(directions_lacked(map, road));
  });
  return std::string{kMagic} + stored.SerializeAsString();
}

Result<Fitted> fit_override(const map::Map& map, const v1::Override& about, std::string_view roads_blob,
                            const map::Map* served, Going going) {
  return parse(roads_blob).map([&](const pb::OverrideRoads& stored) {
    Fitting fitting{map, about, stored.named_on() == map.id() ? nullptr : served};
    for_each_road(stored, [&](const map::OsmRoad& road, auto forward, auto backward, Directions lacked) {
      fitting.add_road(road, forward, backward, going == Going::kBack ? lacked : 0);
    });
    for (const v1::Box& box : stored.boxes()) fitting.add_box(box);
    return std::move(fitting).finish();
  });
}

Result<std::vector<int64_t>> closed_ways_lost(const map::Map& served, const map::Map& next, const v1::Override& about,
                                              std::string_view roads_blob, Going going) {
  return parse(roads_blob).map([&](const pb::OverrideRoads& stored) {
    std::set<int64_t> ways;
    for_each_road(stored, [&](const map::OsmRoad& road, auto forward, auto backward, Directions lacked) {
      if (stored.named_on() != next.id() &&
          may_reopen(served, next, about, road, forward, backward, going == Going::kBack ? lacked : 0))
        ways.insert(road.way);
    });
    return std::vector<int64_t>{ways.begin(), ways.end()};
  });
}

}  // namespace kestrel::ingest
