#include "import/tags.h"

#include <fmt/format.h>

#include <algorithm>

#include "import/access.h"
#include "import/values.h"
#include "import/way_speed.h"

namespace kestrel::import {
namespace {

using map::RoadClass;
using map::Segment;

struct Highway {
  std::string_view name;
  RoadClass road_class;
  double usual_kmh;    // Without a limit.
  double highest_kmh;  // Whatever the limit.
};

constexpr Highway kHighways[] = {
    {"motorway", RoadClass::kMotorway, 100, 130},     {"trunk", RoadClass::kTrunk, 80, 110},
    {"primary", RoadClass::kPrimary, 55, 100},        {"secondary", RoadClass::kSecondary, 45, 85},
    {"tertiary", RoadClass::kTertiary, 38, 70},       {"unclassified", RoadClass::kUnclassified, 30, 60},
    {"residential", RoadClass::kResidential, 25, 35}, {"living_street", RoadClass::kLivingStreet, 10, 15},
    {"service", RoadClass::kService, 15, 25},         {"road", RoadClass::kUnclassified, 20, 40}};
// A track or a path that is signed as open to cars.
constexpr Highway kPath{"", RoadClass::kLivingStreet, 10, 15};
constexpr Highway kFerry{"", RoadClass::kFerry, 15, 60};

constexpr double kShareOfLimit = 0.85;
constexpr double kLinkShareOfUsual = 0.6;

constexpr std::string_view kDirectionSuffixes[] = {":forward", ":backward"};

bool is_ferry(const Tags& tags) { return is_one_of(tags.get("route"), {"ferry", "shuttle_train"}); }
bool is_path(std::string_view highway) {
  return is_one_of(highway, {"track", "pedestrian", "path", "cycleway", "busway"});
}

// Whether the tags name other traffic as its users, so that cars need a tag of their own.
bool is_meant_for_others(const Tags& tags) {
  if (is_ferry(tags)) {
    const std::string_view kind = tags.get("ferry");
    return is_path(kind) || is_one_of(kind, {"footway", "steps", "bridleway"}) ||
           (is_one_of(kind, {"", "yes"}) && (tags.says_yes("foot") || tags.says_yes("bicycle")));
  }
  return is_one_of(tags.get("service"), {"bus", "busway"}) ||
         (tags.get("highway") == "service" && tags.first_of({"bus", "psv"}) == "designated");
}

OrSkipped<Highway> highway_of(const Tags& tags) {
  if (is_ferry(tags)) return kFerry;
  std::string_view name = tags.get("highway");
  if (name.ends_with("_link")) name.remove_suffix(5);
  const Highway* const known = std::ranges::find(kHighways, name, &Highway::name);
  if (known != std::end(kHighways)) return *known;
  if (is_path(name)) return kPath;
  if (is_one_of(name, {"construction", "proposed"})) return skipped("ways not yet built");
  return skipped("ways not meant for cars");
}

bool is_roundabout(const Tags& tags) { return is_one_of(tags.get("junction"), {"roundabout", "circular"}); }

bool goes_against(std::string_view oneway, size_t direction) {
  return oneway == "reversible" ||
         (direction == kForward ? is_one_of(oneway, {"-1", "reverse"}) : is_one_of(oneway, {"yes", "true", "1"}));
}

bool is_oneway_value(std::string_view word) {
  return is_one_of(word, {"yes", "true", "1", "no", "false", "0", "-1", "reverse", "reversible", "alternating"});
}

// What one-way rules leave of a direction: all or nothing, or no through traffic if they cannot be read.
Timeline<Access> oneway_access(const Tags& tags, size_t direction, Doubts& doubts) {
  const auto under = [&](std::string_view oneway) {
    return goes_against(oneway, direction) ? Access::kNo : Access::kYes;
  };
  const bool implied = is_roundabout(tags) || is_one_of(tags.get("highway"), {"motorway", "motorway_link"});
  Timeline<Access> timeline{under(implied ? "yes" : "no")};
  for (const std::string_view key : {"oneway", "oneway:vehicle", "oneway:motor_vehicle", "oneway:motorcar"}) {
    if (is_oneway_value(tags.get(key))) timeline.set(under(tags.get(key)));
    for (const Clause& clause : clauses_of(tags.get(key, ":conditional"), doubts)) {
      const bool known = is_oneway_value(clause.value);
      doubts.unreadable = doubts.unreadable || !known;
      if (!known || (!clause.readable && under(clause.value) == Access::kNo)) {
        timeline.cap(Access::kDestination, clause.hours);
      }
      if (known && clause.sure_hours && !clause.purpose) timeline.set(under(clause.value), *clause.sure_hours);
    }
  }
  return timeline;
}

Timeline<Access> way_access(const Tags& tags, std::string_view direction, Doubts& doubts) {
  const bool path = !is_ferry(tags) && is_path(tags.get("highway"));
  const Access unstated = path || is_meant_for_others(tags) ? Access::kNo : Access::kYes;
  Timeline<Access> timeline = access_by(tags, path ? kMotorKeys : kCarKeys, direction, unstated, doubts);
  if (path || is_ferry(tags))
    timeline.change_all([](Access was) { return was == Access::kPrivate ? Access::kNo : was; });
  return timeline;
}

// Where other tags say that cars drive, a small `width` is a slip, such as that of a cycle lane.
bool is_too_narrow(const Tags& tags, RoadClass road_class) {
  return length_m(tags.get("width")).value_or(kCarWidthM) < kCarWidthM && road_class > RoadClass::kTertiary &&
         tags.first_of(kMotorKeys).empty() && is_one_of(tags.get("lanes"), {"", "1"});
}

bool is_closed_outright(const Tags& tags, RoadClass road_class) {
  return tags.says_yes("impassable") || tags.get("smoothness") == "impassable" || tags.get("status") == "impassable" ||
         tags.get("service") == "emergency_access" || is_too_narrow(tags, road_class);
}

Timing timing_of(const Timeline<Access>& access, const Timeline<Access>& oneway, Access most) {
  Timing timing;
  for (const Timeline<Access>* timeline : {&access, &oneway}) {
    std::string closed = timeline->schedule([](Access now) { return now == Access::kNo; });
    if (!closed.empty()) timing.closed.push_back(std::move(closed));
  }
  if (most == Access::kYes) {
    Timeline<Access> either = access;
    if (oneway.values().contains(Access::kDestination)) either.cap(oneway);
    timing.limited = either.schedule([](Access now) { return now == Access::kPrivate || now == Access::kDestination; });
  }
  return timing;
}

uint16_t flags_of(Access most, const Timing& timing) {
  return (most < Access::kYes ? Segment::kDestinationOnly : 0) | (most == Access::kPrivate ? Segment::kPrivate : 0) |
         (timing.closed.empty() && timing.limited.empty() ? 0 : Segment::kTimed);
}

uint16_t flags_of(const Tags& tags) {
  const bool is_access_road =
      tags.get("highway") == "service" && !is_one_of(tags.get("service"), {"parking_aisle", "drive-through"});
  const bool no_stopping = tags.get("highway").starts_with("motorway") || tags.says_yes("motorroad") ||
                           tags.says_yes("expressway") || is_ferry(tags);
  return (no_stopping ? Segment::kNoStopping : 0) | (is_access_road ? Segment::kAccessRoad : 0) |
         (tags.get("highway").ends_with("_link") ? Segment::kLink : 0) |
         (is_roundabout(tags) ? Segment::kRoundabout : 0) | (tags.says_yes("bridge") ? Segment::kBridge : 0) |
         (tags.says_yes("tunnel") && tags.get("tunnel") != "building_passage" ? Segment::kTunnel : 0);
}

bool has_toll(const Tags& tags, std::string_view direction) {
  return is_one_of(tags.first_of({"toll:motorcar", "toll:motor_vehicle", "toll:vehicle", "toll"}, direction),
                   {"yes", "true", "1"});
}

double free_flow_kmh(const Tags& tags, const Highway& highway, size_t direction) {
  const std::optional<double> limit = limit_kmh(tags, kDirectionSuffixes[direction]);
  const bool winding = (flags_of(tags) & (Segment::kLink | Segment::kRoundabout)) != 0;
  const double kmh = limit ? std::min(*limit * kShareOfLimit, highway.highest_kmh)
                           : highway.usual_kmh * (winding ? kLinkShareOfUsual : 1);
  return std::min(kmh, highest_kmh_on_surface(tags));
}

// A barrier with nothing that can be shut. Its opening hours say at most when it is staffed.
bool is_always_open(std::string_view barrier, const Tags& tags) {
  if (barrier == "kerb") {
    return tags.get("kerb") != "raised" || tags.get("highway") == "crossing" || tags.says_yes("crossing");
  }
  return is_one_of(barrier, {"no", "toll_booth", "cattle_grid", "height_restrictor", "arch"});
}

bool is_gate(std::string_view barrier) {
  return is_one_of(barrier, {"gate", "lift_gate", "swing_gate", "sliding_gate", "bump_gate", "hampshire_gate",
                             "sliding_beam", "border_control", "checkpoint", "entrance", "sally_port"});
}

Timeline<Access> node_access(const Tags& tags, Doubts& doubts) {
  if (tags.get("barrier").empty()) {
    // Only a plain "no", since a car park or a shop that is private may have its node on a public road.
    return Timeline{tags.first_of(kCarKeys) == "no" ? Access::kNo : Access::kYes};
  }
  if (!car_fits(tags)) return Timeline{Access::kNo};
  std::vector<std::string_view> shutters = words_of(tags.get("barrier"));
  std::erase_if(shutters, [&](std::string_view kind) { return kind.empty() || is_always_open(kind, tags); });
  Timeline<Access> timeline =
      access_by(tags, kCarKeys, "", std::ranges::all_of(shutters, is_gate) ? Access::kYes : Access::kNo, doubts);
  const Access usual = timeline.usual();
  const Access locked = std::min(usual, Access::kPrivate);
  if (const std::string_view hours = tags.get("opening_hours"); !shutters.empty() && !is_one_of(hours, {"", "24/7"})) {
    const Clause open = clause_during("", hours, doubts);
    timeline.set(locked);
    if (open.sure_hours) timeline.set(usual, *open.sure_hours);
  }
  if (tags.get("locked") == "yes") timeline.set(locked);
  for (const Clause& clause : clauses_of(tags.get("locked:conditional"), doubts)) {
    if (clause.value != "no") timeline.set(locked, clause.hours);
    if (clause.value == "no" && clause.sure_hours) timeline.set(usual, *clause.sure_hours);
  }
  return timeline;
}

// The opening hours that `day_on`, `day_off`, `hour_on` and `hour_off` stand for; empty without them.
std::string hours_on_and_off(const Tags& tags) {
  std::string hours{tags.get("day_on")};
  if (!tags.get("day_off").empty()) hours += fmt::format("-{}", tags.get("day_off"));
  if (tags.get("hour_on").empty()) return hours;
  const std::vector<std::string_view> on = items_of(tags.get("hour_on"));
  const std::vector<std::string_view> off = items_of(tags.get("hour_off"));
  const auto time = [](std::string_view hour) { return fmt::format("{}{}", hour, hour.size() <= 2 ? ":00" : ""); };
  for (size_t i = 0; i < on.size(); ++i) {
    hours += fmt::format("{}{}-{}", i == 0 ? " " : ",", time(on[i]), i < off.size() ? time(off[i]) : "");
  }
  return hours;
}

// A restriction holds whenever it may, and is lifted only when that is sure.
Timeline<std::string_view> restriction_values(const Tags& tags, Doubts& doubts) {
  Timeline<std::string_view> timeline{""};
  const auto add = [&](const Clause& clause) {
    const bool lifts = is_one_of(clause.value, {"none", "no"});
    if (clause.purpose || (lifts && !clause.sure_hours)) return;
    timeline.set(lifts ? "" : clause.value, lifts ? *clause.sure_hours : clause.hours);
  };
  const std::string hours = hours_on_and_off(tags);
  for (const std::string_view key :
       {"restriction", "restriction:vehicle", "restriction:motor_vehicle", "restriction:motorcar"}) {
    const std::string_view value = tags.get(key);
    if (!value.empty()) add(hours.empty() ? Clause{.value = value} : clause_during(value, hours, doubts));
    std::ranges::for_each(clauses_of(tags.get(key, ":conditional"), doubts), add);
  }
  return timeline;
}

RestrictionRules::Shape shape_named(std::string_view restriction) {
  using enum RestrictionRules::Shape;
  if (restriction.ends_with("_left_turn")) return kLeft;
  if (restriction.ends_with("_right_turn")) return kRight;
  if (restriction.ends_with("_straight_on")) return kStraight;
  return restriction.ends_with("_u_turn") ? kBack : kAny;
}

}  // namespace

bool is_route(const osmium::TagList& way) { return way.has_key("highway") || is_ferry(way); }

bool is_ferry(const osmium::TagList& tags) {
  return tags.has_tag("route", "ferry") || tags.has_tag("route", "shuttle_train");
}

bool is_restriction(const osmium::TagList& relation) {
  return std::string_view{relation.get_value_by_key("type", "")}.starts_with("restriction");
}

OrSkipped<ReadWay> way_rules(const osmium::TagList& list, Doubts& doubts) {
  const Tags tags{list};
  const OrSkipped<Highway> highway = highway_of(tags);
  if (!highway) return skipped(highway.error());
  if (tags.says_yes("area")) return skipped("ways that outline an area");

  ReadWay read{.rules = {.road_class = highway->road_class}};
  const std::array oneway{oneway_access(tags, kForward, doubts), oneway_access(tags, kBackward, doubts)};
  const Access by_surface = is_for_off_road_vehicles(tags) ? Access::kDestination : Access::kYes;
  for (const size_t direction : {kForward, kBackward}) {
    const std::string_view suffix = kDirectionSuffixes[direction];
    const Timeline<Access> access = way_access(tags, suffix, doubts);
    const Access most = std::min({access.highest(), oneway[direction].highest(), by_surface,
                                  lane_access(tags, suffix, oneway[1 - direction].highest() == Access::kNo)});
    if (most == Access::kNo || !car_fits(tags, suffix)) continue;
    read.timings[direction] = timing_of(access, oneway[direction], most);
    read.rules.directions[direction] = {
        .open = true,
        .free_flow = map::Speed::from_kmh(free_flow_kmh(tags, *highway, direction)),
        .flags = static_cast<uint16_t>(flags_of(tags) | flags_of(most, read.timings[direction])),
        .has_toll = has_toll(tags, suffix)};
  }
  if (std::ranges::none_of(read.rules.directions, &WayRules::Direction::open) ||
      is_closed_outright(tags, highway->road_class)) {
    if (is_path(tags.get("highway")) || is_meant_for_others(tags)) return skipped("ways not meant for cars");
    return skipped(tags.get("oneway") == "reversible" ? "ways that change direction at unknown times"
                                                      : "ways closed to cars");
  }
  if (is_ferry(tags)) {
    read.rules.takes_cars_by_default = tags.first_of(kCarKeys).empty();
    read.rules.duration_s = duration_s(tags.get("duration")).value_or(0);
  }
  return read;
}

ReadNode node_rules(const osmium::TagList& list, Doubts& doubts) {
  using enum NodeRules::Kind;
  if (list.empty()) return {};
  const Tags tags{list};
  const Timeline<Access> access = node_access(tags, doubts);
  std::string shut = access.schedule([](Access now) { return now != Access::kYes; });
  const bool has_room = is_one_of(tags.get("highway"), {"turning_circle", "turning_loop", "mini_roundabout"});
  const NodeRules::Kind kind = access.highest() == Access::kNo   ? kBarrier
                               : access.highest() < Access::kYes ? kGate
                               : !shut.empty()                   ? kTimedGate
                               : has_room                        ? kTurningPlace
                                                                 : kPlain;
  const bool signal = tags.get("highway") == "traffic_signals";
  const std::string_view facing = tags.first_of({"traffic_signals:direction", "direction"});
  return {{kind, {signal && facing != "backward", signal && facing != "forward"}}, std::move(shut)};
}

FerryRules ferry_rules(const osmium::TagList& list) {
  const Tags tags{list};
  Doubts ignored;
  return {.takes_cars = way_access(tags, "", ignored).highest() != Access::kNo,
          .duration_s = static_cast<float>(duration_s(tags.get("duration")).value_or(0))};
}

OrSkipped<std::vector<RestrictionRules>> restriction_rules(const osmium::TagList& list, Doubts& doubts) {
  const Tags tags{list};
  const auto names_cars = [](std::string_view word) {
    return is_one_of(word, {"motorcar", "motor_vehicle", "vehicle"});
  };
  if (!is_one_of(tags.get("type"),
                 {"restriction", "restriction:motorcar", "restriction:motor_vehicle", "restriction:vehicle"}) ||
      std::ranges::any_of(words_of(tags.get("except")), names_cars)) {
    return skipped("restrictions not for cars");
  }
  const Timeline<std::string_view> timeline = restriction_values(tags, doubts);
  std::vector<RestrictionRules> all;
  std::string_view reason_to_skip = "restrictions not for cars";
  for (const std::string_view list : timeline.values()) {
    for (const std::string_view value : items_of(list)) {
      if (value.ends_with("_on_red")) {
        reason_to_skip = "restrictions that hold only at a red light";
      } else if (value.starts_with("no_") || value.starts_with("only_")) {
        all.push_back({.only = value.starts_with("only_"),
                       .shape = shape_named(value),
                       .when = timeline.schedule([&](std::string_view now) { return now == list; })});
      } else if (!value.empty()) {
        reason_to_skip = "restrictions of an unknown kind";
        doubts.unreadable = true;
      }
    }
  }
  if (all.empty()) return skipped(reason_to_skip);
  return all;
}

std::string_view road_name(const osmium::TagList& tags) {
  return tags.get_value_by_key("name", tags.get_value_by_key("ref", ""));
}

}  // namespace kestrel::import
