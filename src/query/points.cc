#include "query/points.h"

#include <algorithm>

#include "client/fixes.h"
#include "closures/open_places.h"
#include "map/paging/pager.h"
#include "map/placing/hints.h"
#include "map/placing/just_past.h"
#include "map/placing/waypoints.h"
#include "query/hint_key.h"
#include "query/kept_placings.h"
#include "query/limits.h"

namespace kestrel::query {
namespace {

// Calls visit(point, its index, its role). A waypoint is snapped as an end is.
void for_each_point(const CallPoints& call, const auto& visit) {
  int index = 0;
  for (const Points* list : call.lists) {
    if (list == nullptr) continue;
    for (const v1::Point& point : *list) {
      visit(point, index, index < call.starts ? Role::kStart : Role::kEnd);
      ++index;
    }
  }
}

[[gnu::noinline]] void snap_or_recall(const map::Map& map, std::span<const map::Snapping> searches) {
  thread_local KeptPlacings::Luck luck;
  KeptPlacings::of_process().snap_each(map, searches, luck);
}

std::string hint_with_memory(const map::Map& map, const v1::Point& point, const map::Pin& pin, const map::Snap& snap,
                             std::string_view memory) {
  map::Pin asked = client::pin_of(point);
  asked.rule = pin.rule;
  std::string hint = map::hint_for(map, asked, pin, snap, seal_for(*pin.rule));
  map::append_memory(map, memory, hint);
  return hint;
}

// Points of one profile that have a `previous_hint`. They are placed a few at a time, so that their cache misses
// overlap, and all is done for those while their roads are in the cache.
class Followed {
 public:
  explicit Followed(const map::Map& map) : map_(map) {}

  // What `finish` writes for a point. The hint may be null.
  struct Output {
    map::Pin& pin;
    map::Snap& snap;
    std::string* hint;
    bool has_memory;
  };

  // False if its `previous_hint` is of no use.
  [[gnu::noinline]] bool add(const v1::Point& point, Output output) {
    if (drivers_.size() == kMostDrivers) finish();
    Driver& driver = drivers_.emplace_back(point, output);
    if (client::recall(map_, point, driver.memory)) return true;
    drivers_.pop_back();
    return false;
  }

  [[gnu::noinline]] void finish() {
    boost::container::static_vector<const match::TrailMemory*, kMostDrivers> near;
    for (const Driver& driver : drivers_) {
      if (match::is_in_trail(driver.memory.place(), driver.out.pin.place)) near.push_back(&driver.memory);
    }
    match::TrailMemory::load_ahead(map_, {near.data(), near.size()});
    boost::container::static_vector<map::Snapping, kMostDrivers> searches;
    for (auto& [point, out, memory] : drivers_) {
      client::follow_memory(map_, point, memory, out.pin);
      searches.push_back({&out.pin, &out.snap});
    }
    map::snap_each(map_, {searches.data(), searches.size()});
    for (const auto& [point, out, memory] : drivers_) {
      if (out.hint != nullptr)
        *out.hint = hint_with_memory(map_, point, out.pin, out.snap, out.has_memory ? memory.text() : "");
    }
    drivers_.clear();
  }
  bool empty() const { return drivers_.empty(); }

 private:
  // What is loaded for so many fits the first cache.
  static constexpr size_t kMostDrivers = 16;

  struct Driver {
    Driver(const v1::Point& of, Output its_output) : point(of), out(its_output) {}

    const v1::Point& point;
    Output out;
    match::TrailMemory memory;
  };

  const map::Map& map_;
  boost::container::static_vector<Driver, kMostDrivers> drivers_;
};

}  // namespace

map::Pin Placer::asked_pin(const v1::Point& point, Role role, bool wants_hint) const {
  map::Pin pin = client::asked_pin(point, rule_, wants_hint);
  pin.starts_under = role == Role::kStart ? &costs_.barriers : nullptr;
  return pin;
}

[[gnu::noinline]] bool Placer::complete(const map::Map& map, const v1::Point& point, map::Pin& pin, map::Snap& snap,
                                        std::string* memory) {
  const map::HintGives given = point.hint().empty() || !client::is_sound(point)
                                   ? map::HintGives::kNothing
                                   : map::take_hint(map, point.hint(), pin, snap, seal_for(*pin.rule));
  if (given == map::HintGives::kNothing) {
    if (pin.trail != 0 || memory != nullptr) client::follow_trail(map, point, pin, memory);
  } else if (memory != nullptr) {
    *memory = map::memory_in(map, point.hint());
  }
  return given == map::HintGives::kPinAndSnap;
}

map::Pin Placer::pin_of(const v1::Point& point, Role role, Profile profile) const {
  map::Pin pin = asked_pin(point, role);
  map::Snap unused;
  complete(costs_.map().of(profile), point, pin, unused);
  return pin;
}

[[gnu::noinline]] bool Placer::is_clear_by_hint(const map::Map& map, const v1::Point& point,
                                                const map::Snap& end) const {
  const std::string_view hint = map::start_hint_in(point.hint());
  if (hint.empty()) return false;
  map::Pin pin = asked_pin(point, Role::kStart);
  map::Snap car;
  // A trail may tell a car more than it tells an end.
  return map::take_hint(map, hint, pin, car, seal_for(*pin.rule)) == map::HintGives::kPinAndSnap && pin.trail == 0 &&
         closures::is_clear_with_start(map, costs_.barriers, end, car);
}

bool Placer::is_placed_by_hint(const v1::Point& point, Role role, Profile profile) const {
  map::Pin pin = asked_pin(point, role);
  map::Snap snap;
  const map::Map& map = costs_.map().of(profile);
  return map::take_hint(map, point.hint(), pin, snap, seal_for(*pin.rule)) == map::HintGives::kPinAndSnap &&
         (role != Role::kEnd || !closures::is_beside_copies(map, pin, snap) || is_clear_by_hint(map, point, snap)) &&
         !(pin.road.segment.valid() && map::is_copy(costs_.map(), pin.road.segment));
}

map::Snap Placer::snap(const v1::Point& point, Role role, Profile profile) const {
  const map::Map& map = costs_.map().of(profile);
  map::Pin pin = asked_pin(point, role);
  map::Snap hinted;
  return complete(map, point, pin, hinted) ? hinted : map::snap(map, pin);
}

Snapped Placer::snap_all(const CallPoints& call) const {
  Snapped snapped;
  snap_all({&call, 1}, {&snapped, 1});
  return snapped;
}

[[gnu::flatten]] void Placer::snap_all(std::span<const CallPoints> calls, std::span<Snapped> snapped) const {
  ShortList<map::Snapping, 128> searches;
  struct Unhinted {
    const v1::Point* point;
    Snapped* call;
    int index;
  };
  std::vector<Unhinted> unhinted;
  for (size_t call = 0; call < calls.size(); ++call) {
    const std::array<const Points*, 2>& lists = calls[call].lists;
    Snapped& out = snapped[call];
    out.profile = calls[call].profile;
    out.heeded = 0;
    out.clear_ends.clear();
    out.second = calls[call].second;
    const map::Map& map = costs_.map().of(out.profile);
    // Until the hints are made, they hold their memories.
    out.hints.assign(calls[call].wants_hints ? lists[0]->size() + (lists[1] == nullptr ? 0 : lists[1]->size()) : 0, {});
    const int remembered = calls[call].wants_hints && rule_.has_memories() ? calls[call].starts : 0;
    // Pins and ends are built where they will lie. Copying a struct whose fields have just been stored stalls the core.
    out.pins.resize(lists[0]->size() + (lists[1] == nullptr ? 0 : lists[1]->size()), boost::container::default_init);
    // A copy takes a few vector stores, and a new one a loop over its slots.
    static constexpr map::Snap kNowhere;
    out.snaps.assign(out.pins.size(), kNowhere);
    searches.resize(searches.size() + out.pins.size(), boost::container::default_init);
    map::Snapping* search = searches.data() + searches.size() - out.pins.size();
    Followed followed{map};
    const bool wants_hints = calls[call].wants_hints;
    for_each_point(calls[call], [&, pins = out.pins.data(), snaps = out.snaps.data()](const v1::Point& point, int index,
                                                                                      Role role) {
      map::Pin* const pin = new (&pins[index]) map::Pin{asked_pin(point, role, wants_hints)};
      std::string* const memory = index < remembered ? &out.hints[index] : nullptr;
      const bool is_bare = point.hint().empty() && pin->trail == 0 && memory == nullptr;
      if (pin->trail != 0 && point.hint().empty() && client::is_sound(point) &&
          followed.add(point, {*pin, snaps[index], wants_hints ? &out.hints[index] : nullptr, memory != nullptr})) {
        ++out.heeded;
        return;
      }
      if (is_bare || !complete(map, point, *pin, snaps[index], memory)) {
        *search++ = {pin, &snaps[index]};
      } else if (role == Role::kEnd && is_clear_by_hint(map, point, snaps[index])) {
        out.clear_ends.push_back(index);
      }
      if (wants_hints) unhinted.push_back({&point, &out, index});
    });
    if (!followed.empty()) followed.finish();
    searches.resize(search - searches.data(), boost::container::default_init);
    if (call + 1 < calls.size() && calls[call + 1].profile == out.profile) continue;
    snap_or_recall(map, span_of(searches));
    searches.clear();
  }
  for (const auto& [point, out, index] : unhinted) {
    out->hints[index] =
        hint_with_memory(costs_.map().of(out->profile), *point, out->pins[index], out->snaps[index], out->hints[index]);
  }
}

void Snapped::clear_barriers(const overlay::Costs& costs, size_t point, Role role, std::string_view side, int index,
                             MovedPoints& moved) {
  if (role == Role::kStart) map::bind_to_restriction(costs.map(), costs.barriers, pins[point], snaps[point]);
  const bool may_move = costs.barriers.any() ||
                        (role == Role::kEnd && closures::is_beside_copies(costs.map(), pins[point], snaps[point]));
  if ((!may_move && !second) || (role == Role::kEnd && is_clear_end(point))) return;
  const auto clear = role == Role::kStart ? closures::start_clear_of
                     : role == Role::kEnd ? closures::end_clear_of
                                          : closures::waypoint_clear_of;
  map::Snap& snap = snaps[point];
  const bool is_moved = may_move && clear(costs.map().of(profile), costs.barriers, pins[point], snap);
  if (second && role == Role::kStart) start_at_second_point(costs);
  if (!is_moved) return;
  v1::Moved& entry = *moved.Add();
  entry.set_side(std::string{side});
  entry.set_index(index);
  entry.set_lon(snap.place.lon());
  entry.set_lat(snap.place.lat());
  entry.set_distance_m(std::round(snap.distance_m * 100.0) / 100);
}

void Snapped::start_at_second_point(const overlay::Costs& costs) {
  const map::Map& map = costs.map().of(profile);
  if (second == Role::kWaypoint) {
    closures::start_at_waypoint(map, costs.barriers, pins[0], pins[1], snaps[1], snaps[0]);
  } else if (pins[0].leeway.stands) {
    map::Snap end = snaps[1];
    if (!is_clear_end(1)) closures::end_clear_of(map, costs.barriers, pins[1], end);
    if (const auto behind = map::end_just_behind(map, costs.barriers, pins[0], end, snaps[0])) snaps[0].add(*behind);
  }
}

std::string problems_with_via_hints(const map::Map& map, const v1::Point& source, const map::SnapRule& rule) {
  std::string all;
  for (int via = 0; via < source.via_size() && rule.version >= 7; ++via) {
    if (const char* problem = problem_with_previous_hint(map, source.via(via), rule))
      all += fmt::format("{}via[{}]: {}", all.empty() ? "" : "; ", via, problem);
  }
  return all;
}

const char* problem_with_previous_hint(const map::Map& map, const v1::Point& point, const map::SnapRule& rule) {
  if (point.previous_hint().empty()) return nullptr;
  if (!rule.has_memories()) return "the cluster's upgrade is not complete";
  if (!point.trail().empty()) return "the point has a trail too";
  if (point.unix_ms() <= 0) return "the point has no unixMs";
  if (match::TrailMemory unused; client::recall(map, point, unused)) return nullptr;
  return "it is damaged, of another map or profile, or of a point with no unixMs";
}

void list_point(google::protobuf::RepeatedPtrField<v1::Unplaced>& list, const char* side, size_t index,
                std::string reason) {
  v1::Unplaced& point = *list.Add();
  point.set_side(side);
  point.set_index(index);
  point.set_reason(std::move(reason));
}

void write_place(const map::Snap& snap, std::string hint, v1::Placement& placement) {
  placement.set_hint(std::move(hint));
  placement.set_lon(snap.place.lon());
  placement.set_lat(snap.place.lat());
  placement.set_distance_m(std::round(snap.distance_m * 100.0) / 100);
}

std::string off_map_reason(const v1::Point& point) {
  if (!client::is_sound(point)) return problem_with(point);
  return fmt::format("no road within {} m", client::pin_of(point).radius_m);
}

void list_off_road(const map::Snap& snap, const char* side, size_t index,
                   google::protobuf::RepeatedPtrField<v1::OffRoad>& list) {
  constexpr double kWalkingMsPerM = 3600.0 / 5;
  v1::OffRoad& point = *list.Add();
  point.set_side(side);
  point.set_index(index);
  point.set_distance_m(std::round(snap.distance_m * 100.0) / 100);
  point.set_duration_ms(std::lround(point.distance_m() * kWalkingMsPerM));
}

Side::Side(const map::Map& map, std::span<const map::Snap> snaps, overlay::Direction direction) : Side(direction) {
  positions_.reserve(2 * snaps.size());
  parts_.reserve(snaps.size());
  add(map, snaps);
}

[[gnu::flatten]] void Side::add(const map::Map& map, std::span<const map::Snap> snaps) {
  const overlay::Direction direction = direction_;
  RegionId region;
  IdRange<SegmentId> of_region;
  for (const map::Snap& snap : snaps) {
    const uint32_t point = point_count_++;
    const uint32_t first = positions_.size();
    // As most drivers are.
    if (direction == overlay::Direction::kFromSource && snap.count == 1 && of_region.contains(snap.slots[0].segment)) {
      positions_.emplace_back(snap.slots[0]);
      parts_.emplace_back(Part{point, region, first, 1, snap.place});
      continue;
    }
    if (direction == overlay::Direction::kToTarget) {
      add_arrivals(map, snap);
    } else {
      for (const map::Position& position : snap.positions()) positions_.push_back(position);
    }
    for (uint32_t at = first, end = positions_.size(); at < end; at += parts_.back().position_count) {
      if (!of_region.contains(positions_[at].segment)) {
        region = map.region_of(positions_[at].segment);
        of_region = map.region(region).segments;
      }
      uint32_t own_end = end;
      while (positions_[own_end - 1].segment >= of_region.last) --own_end;
      parts_.push_back({point, region, at, own_end - at, snap.place});
    }
    one_part_a_point_ &= parts_.size() == point + 1;
  }
}

// As map::append_arrivals, which would read a far target's page.
void Side::add_arrivals(const map::Map& map, const map::Snap& snap) {
  const size_t first = positions_.size();
  for (map::Position at : snap.positions()) {
    do {
      positions_.push_back(at);
      at.segment = at.segment.next();
    } while (map.segments().contains(at.segment) && map::is_copy(map, at.segment));
  }
  if (positions_.size() - first > snap.count)
    std::ranges::sort(std::span{positions_.data() + first, positions_.size() - first}, {}, &map::Position::segment);
}

Side::Side(const map::Map& map, std::span<const map::Position> positions, Coordinate place,
           overlay::Direction direction)
    : Side(direction) {
  add(map, positions, place);
}

void Side::add(const map::Map& map, std::span<const map::Position> positions, Coordinate place) {
  parts_.push_back({static_cast<uint32_t>(point_count_++), map.region_of(positions.front().segment),
                    static_cast<uint32_t>(positions_.size()), static_cast<uint32_t>(positions.size()), place});
  positions_.insert(positions_.end(), positions.data(), positions.data() + positions.size());
}

Side::Side(const map::Map& map, std::span<const SegmentId> segments)
    : direction_(overlay::Direction::kToTarget), point_count_(segments.size()) {
  for (uint32_t point = 0; point < segments.size(); ++point) {
    const SegmentId id = segments[point];
    positions_.push_back({id, map::Position::kEnd});
    parts_.push_back({point, map.region_of(id), point, 1, map.junction(map.segment(id).head)});
  }
}

Side::Ends Side::ends() const {
  Ends ends(parts_.size(), boost::container::default_init);
  for (size_t i = 0; i < ends.size(); ++i) new (&ends[i]) overlay::End{end(parts_[i])};
  return ends;
}

bool Side::is_held(const overlay::Costs& costs) const {
  return std::ranges::all_of(parts(), [&](const Part& part) { return costs.regions[part.region] != nullptr; });
}

}  // namespace kestrel::query
