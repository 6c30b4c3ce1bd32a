#include "import/tags.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "import/access.h"
#include "import/read_hours.h"
#include "import/size_limits.h"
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
constexpr Highway kFerry{"", RoadClass::kFerry, 15, 60};

constexpr double kShareOfLimit = 0.85;
constexpr double kLinkShareOfUsual = 0.6;

constexpr std::string_view kDirectionSuffixes[] = {":forward", ":backward"};

bool is_ferry(const Tags& tags) { return is_one_of(tags.get("route"), {"ferry", "shuttle_train"}); }

// Null if it is none to the vehicle.
const Vehicle::Path* path_named(std::string_view highway, const Vehicle& vehicle) {
  const auto found = std::ranges::find(vehicle.paths, highway, &Vehicle::Path::name);
  return found == vehicle.paths.end() ? nullptr : &*found;
}

bool has_motorway_rules(const Tags& tags) {
  return tags.get("highway").starts_with("motorway") || tags.says_yes("motorroad");
}

// The keys that can open a way which is closed to the vehicle without them. Null for any other way.
const Vehicle::Names* keys_needed(const Tags& tags) {
  if (is_ferry(tags)) return nullptr;
  if (const Vehicle::Path* const path = path_named(tags.get("highway"), tags.vehicle()))
    return path->use == Vehicle::Path::kIfSigned ? &tags.keys().modes : nullptr;
  // On a motorway, `vehicle=yes` is not meant for bicycles.
  return !tags.vehicle().has_motor && has_motorway_rules(tags) ? &tags.keys().own : nullptr;
}

bool is_lane(std::string_view value) { return is_one_of(value, {"lane", "track", "share_busway"}); }

// Whether the tags name other traffic as its users, so that the vehicle needs a tag that opens it.
bool is_meant_for_others(const Tags& tags) {
  if (is_ferry(tags)) {
    const auto for_cars = tags.vehicle().access_named(tags.get("motorcar"));
    if (!tags.vehicle().has_motor || for_cars == Access::kYes) return false;
    if (for_cars == Access::kNo) return true;
    const std::string_view kind = tags.get("ferry");
    return path_named(kind, tags.vehicle()) != nullptr || is_one_of(kind, {"footway", "steps", "bridleway"}) ||
           (is_one_of(kind, {"", "yes"}) && (tags.says_yes("foot") || tags.says_yes("bicycle")));
  }
  const auto has_lane = [&](std::string_view key) { return is_lane(tags.get(key)); };
  if (!tags.vehicle().has_motor && std::ranges::any_of(tags.vehicle().contraflow_keys, has_lane)) return false;
  return is_one_of(tags.get("service"), {"bus", "busway"}) ||
         (tags.get("highway") == "service" && tags.first_of({"bus", "psv"}) == "designated");
}

OrSkipped<Highway> highway_of(const Tags& tags) {
  if (is_ferry(tags)) return kFerry;
  std::string_view name = tags.get("highway");
  if (name.ends_with("_link")) name.remove_suffix(5);
  const Highway* const known = std::ranges::find(kHighways, name, &Highway::name);
  if (known != std::end(kHighways)) return *known;
  if (const Vehicle::Path* const path = path_named(name, tags.vehicle()))
    return Highway{"", RoadClass::kLivingStreet, path->usual_kmh, path->highest_kmh};
  if (is_one_of(name, {"construction", "proposed"})) return skipped("ways not yet built");
  return skipped("ways not meant for {}");
}

bool is_roundabout(const Tags& tags) { return is_one_of(tags.get("junction"), {"roundabout", "circular"}); }

bool goes_against(std::string_view oneway, size_t direction) {
  return oneway == "reversible" ||
         (direction == kForward ? is_one_of(oneway, {"-1", "reverse"}) : is_one_of(oneway, {"yes", "true", "1"}));
}

bool is_oneway_value(std::string_view word) {
  return is_one_of(word, {"yes", "true", "1", "no", "false", "0", "-1", "reverse", "reversible", "alternating"});
}

// A lane of its own, or for a walker the side of a street.
bool has_room_against_traffic(const Tags& tags, size_t direction) {
  const Vehicle& vehicle = tags.vehicle();
  if (vehicle.walks) {
    const std::string_view highway = tags.get("highway");
    return !is_roundabout(tags) && highway != "trunk" && !highway.ends_with("_link") && tags.get("tunnel") != "yes" &&
           !is_one_of(tags.first_of({"sidewalk", "sidewalk:both"}), {"no", "none"}) && !tags.says_yes("oneway:foot");
  }
  const auto is_contraflow = [&](std::string_view key) {
    const std::string_view oneway = tags.get(key, ":oneway");
    const bool may_have_lane = !is_one_of(tags.get(key), {"no", "none", "separate"});
    return tags.get(key).starts_with("opposite") ||
           (may_have_lane && is_oneway_value(oneway) && !goes_against(oneway, direction)) ||
           !is_one_of(tags.get("lanes:", key, kDirectionSuffixes[direction]), {"", "0"});
  };
  return std::ranges::any_of(vehicle.contraflow_keys, is_contraflow);
}

// Whether the vehicle has room whatever the motor lanes are for. The side that traffic keeps to is not known yet, so a
// lane on either side counts, unless its own `oneway` says otherwise.
bool has_room_beside_lanes(const Tags& tags, size_t direction) {
  const bool is_against = goes_against(tags.get("oneway"), direction);
  const auto has_lane = [&](std::string_view key) {
    if (tags.get(key).starts_with("opposite")) return is_against;
    return is_lane(tags.get(key)) && !goes_against(tags.get(key, ":oneway"), direction);
  };
  return std::ranges::any_of(tags.vehicle().contraflow_keys, has_lane) ||
         (is_against && !tags.vehicle().has_motor && tags.get("oneway:", tags.keys().own.front()) == "no");
}

// What one-way rules leave of a direction: all or nothing, or no through traffic if they cannot be read.
Timeline<Access> oneway_access(const Tags& tags, size_t direction, Doubts& doubts) {
  const auto under = [&](std::string_view oneway) {
    return goes_against(oneway, direction) ? Access::kNo : Access::kYes;
  };
  const bool implied = is_roundabout(tags) || is_one_of(tags.get("highway"), {"motorway", "motorway_link"});
  Timeline<Access> timeline{under(implied ? "yes" : "no")};
  std::span keys{tags.keys().oneway};
  if (has_room_against_traffic(tags, direction)) {
    timeline.set(Access::kYes);
    keys = keys.first(keys.size() - 1);
  }
  for (const std::string_view key : std::views::reverse(keys)) {
    const Tag plain = tags.find(key);
    if (is_oneway_value(plain.value)) {
      timeline.set(under(plain.value));
    } else if (!is_one_of(plain.value, {"", "unknown"})) {
      doubts.name(plain);
    }
    const Tag timed = tags.find(key, ":conditional");
    for (const Clause& clause : clauses_of(timed, doubts, tags.vehicle())) {
      const bool known = is_oneway_value(clause.value);
      if (!known) doubts.bar_for(timed);
      if (!known || (!clause.readable && under(clause.value) == Access::kNo)) {
        timeline.cap(Access::kDestination, clause.hours);
      }
      if (known && clause.sure_hours && !clause.purpose) timeline.set(under(clause.value), *clause.sure_hours);
    }
  }
  return timeline;
}

// The tag which says that a way is there only in some season; empty if there is none.
Tag season_of(const Tags& tags) {
  for (const std::string_view key : {"ice_road", "winter_road"}) {
    if (tags.says_yes(key)) return tags.find(key);
  }
  if (!tags.says_yes("seasonal")) return {};
  const std::vector<std::string_view> seasons = words_of(tags.get("seasonal"));
  const auto is_listed = [&](std::string_view season) { return is_one_of(season, seasons); };
  const bool is_all_year = std::ranges::all_of(Words{"spring", "summer", "autumn", "winter"}, is_listed);
  return is_all_year ? Tag{} : tags.find("seasonal");
}

// A season has no dates, so it bars through traffic all year, unless an access rule gives them.
void keep_to_season(const Tags& tags, Timeline<Access>& timeline, Doubts& doubts) {
  const Tag season = season_of(tags);
  if (season.key.empty() || timeline.highest() != Access::kYes) return;
  const auto closes_on_dates = [&](std::string_view key) { return names_dates(tags.get(key, ":conditional")); };
  if (timeline.lowest() == Access::kNo && std::ranges::any_of(tags.keys().access, closes_on_dates)) return;
  timeline.cap(Access::kDestination, "");
  doubts.bar_for(season);
}

Timeline<Access> way_access(const Tags& tags, std::string_view direction, Doubts& doubts) {
  const Vehicle::Names* const needed = keys_needed(tags);
  const Access unstated = needed != nullptr || is_meant_for_others(tags) ? Access::kNo : Access::kYes;
  Timeline<Access> timeline =
      access_by(tags, needed != nullptr ? *needed : tags.keys().access, direction, unstated, doubts);
  if (needed != nullptr || is_ferry(tags))
    timeline.change_all([](Access was) { return was == Access::kPrivate ? Access::kNo : was; });
  keep_to_season(tags, timeline, doubts);
  return timeline;
}

// Where other tags say that the vehicle goes, a small `width` is a slip, such as that of a cycle lane.
bool is_too_narrow(const Tags& tags, RoadClass road_class) {
  const double width_m = tags.vehicle().size.width_m;
  return length_m(tags.get("width")).value_or(width_m) < width_m && road_class > RoadClass::kTertiary &&
         tags.first_of(tags.keys().own).empty() && is_one_of(tags.get("lanes"), {"", "1"});
}

bool is_closed_outright(const Tags& tags, RoadClass road_class) {
  const bool is_unfit = tags.vehicle().has_motor ? tags.get("service") == "emergency_access"
                                                 : !is_one_of(tags.get("sac_scale"), {"", "strolling", "hiking"}) ||
                                                       tags.says_yes("conveying");
  return tags.says_yes("impassable") || tags.get("smoothness") == "impassable" || tags.get("status") == "impassable" ||
         is_unfit || is_too_narrow(tags, road_class);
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

// Whether a way has a `level`, and all of its levels pass the test. A ramp lists several.
bool has_only_levels(const Tags& tags, bool (*test)(double level)) {
  const std::string_view levels = tags.get("level");
  return !levels.empty() && std::ranges::all_of(words_of(levels), [&](std::string_view text) {
    const std::optional<double> level = parse_number<double>(text);
    return level && test(*level);
  });
}

// A negative `layer` alone says only that another way passes above.
bool is_underground(const Tags& tags) {
  if (tags.says_yes("tunnel") && tags.get("tunnel") != "building_passage") return true;
  const bool is_roofed = tags.says_yes("covered") || tags.says_yes("indoor") || tags.get("service") == "parking_aisle";
  return is_one_of(tags.get("location"), {"underground", "underwater"}) || tags.get("parking") == "underground" ||
         has_only_levels(tags, [](double level) { return level < 0; }) ||
         (is_roofed && tags.get("layer").starts_with('-') && tags.get("level").empty());
}

// On a bridge, or on an upper deck of a car park. In some countries, level 1 is the ground.
bool is_raised(const Tags& tags) {
  return tags.says_yes("bridge") || is_one_of(tags.get("location"), {"roof", "rooftop"}) ||
         has_only_levels(tags, [](double level) { return level > 1; });
}

uint16_t flags_of(const Tags& tags) {
  const bool is_access_road =
      tags.get("highway") == "service" && !is_one_of(tags.get("service"), {"parking_aisle", "drive-through"});
  const bool no_stopping = has_motorway_rules(tags) || tags.says_yes("expressway") || is_ferry(tags);
  return (no_stopping ? Segment::kNoStopping : 0) | (is_access_road ? Segment::kAccessRoad : 0) |
         (tags.get("highway").ends_with("_link") ? Segment::kLink : 0) |
         (is_roundabout(tags) ? Segment::kRoundabout : 0) | (is_raised(tags) ? Segment::kBridge : 0) |
         (is_underground(tags) ? Segment::kTunnel : 0);
}

bool charges(std::string_view value) { return is_one_of(value, {"yes", "true", "1"}); }

// A plain `toll=no` may mean only that the toll is paid at the booth.
bool is_toll_exempt(const Tags& tags, std::string_view direction) {
  const auto frees_it = [&](std::string_view key) {
    return tags.get(key, direction) == "no" || (key != "toll" && tags.get(key) == "no");
  };
  return tags.first_of(tags.keys().toll, direction) == "no" && std::ranges::any_of(tags.keys().toll, frees_it);
}

// One that is due only at some hours counts at all of them.
bool has_toll(const Tags& tags, std::string_view direction, Doubts& doubts, bool by_default = false) {
  for (const std::string_view key : tags.keys().toll) {
    for (const std::string_view suffix : {direction, std::string_view{}}) {
      const Tag timed = tags.find(key, suffix, ":conditional");
      if (std::ranges::any_of(clauses_of(timed, doubts, tags.vehicle()), charges, &Clause::value)) return true;
      if (const std::string_view value = tags.get(key, suffix); !value.empty())
        return by_default ? value != "no" : charges(value);
    }
  }
  return by_default;
}

bool collects_toll(const Tags& tags, Doubts& doubts) {
  const bool is_for_all = tags.vehicle().has_motor && !tags.has_any("toll:", "yes");
  const bool is_booth = tags.get("barrier").find("toll_booth") != std::string_view::npos;
  return (is_booth || tags.get("highway") == "toll_gantry") && has_toll(tags, "", doubts, is_for_all);
}

double free_flow_kmh(const Tags& tags, const Highway& highway, size_t direction) {
  const std::optional<double> limit = limit_kmh(tags, kDirectionSuffixes[direction]);
  const bool winding = tags.get("highway").ends_with("_link") || is_roundabout(tags);
  const double kmh = limit ? std::min(*limit * kShareOfLimit, highway.highest_kmh)
                           : highway.usual_kmh * (winding ? kLinkShareOfUsual : 1);
  if (is_ferry(tags) && !tags.vehicle().has_motor) return kmh;
  return std::min({kmh, highest_kmh_on_surface(tags), tags.vehicle().speeds.top_kmh});
}

// A ban on the vehicle by name holds for pushing it too. A pavement that is drawn beside its street adds no way to go,
// and riders on the street would be placed on it.
bool may_be_pushed(const Tags& tags, std::string_view direction) {
  if (tags.vehicle().on_foot == nullptr) return false;
  const std::string_view sign = tags.first_of(tags.keys().own, direction);
  return sign.empty() ? tags.get("footway") != "sidewalk"
                      : sign == "dismount" || tags.vehicle().access_named(sign) == Access::kYes;
}

// Whether it is banned by name at some hours.
bool has_timed_ban(const Tags& tags, std::string_view direction) {
  Doubts ignored;
  const auto bans = [&](std::string_view value) {
    return value != "dismount" && tags.vehicle().access_named(value) == Access::kNo;
  };
  return std::ranges::any_of(Words{direction, ""}, [&](std::string_view suffix) {
    const Tag timed = tags.find(tags.keys().own.front(), suffix, ":conditional");
    return std::ranges::any_of(clauses_of(timed, ignored, tags.vehicle()), bans, &Clause::value);
  });
}

// Whether a walker may always go where a rider at best may.
bool is_as_open(const ReadWay& pushed, const ReadWay& ridden, size_t direction) {
  constexpr int kLimits = Segment::kDestinationOnly | Segment::kPrivate;
  const Timing& timing = pushed.timings[direction];
  return timing.closed.empty() && (timing.limited.empty() || timing.limited == ridden.timings[direction].limited) &&
         (pushed.rules.directions[direction].flags & ~ridden.rules.directions[direction].flags & kLimits) == 0;
}

OrSkipped<ReadWay> rules_in_one_gait(const Tags& tags, Doubts& doubts) {
  const OrSkipped<Highway> highway = highway_of(tags);
  if (!highway) return skipped(highway.error());
  if (tags.says_yes("area")) return skipped("ways that outline an area");

  ReadWay read{
      .rules = {.road_class = highway->road_class, .is_signed_open = !tags.get(tags.keys().own.front()).empty()}};
  const std::array oneway{oneway_access(tags, kForward, doubts), oneway_access(tags, kBackward, doubts)};
  name_unknown_access_keys(tags, doubts);
  const uint16_t way_flags = flags_of(tags);
  const Access by_surface = is_for_off_road_vehicles(tags) ? Access::kDestination : Access::kYes;
  for (const size_t direction : {kForward, kBackward}) {
    const std::string_view suffix = kDirectionSuffixes[direction];
    Timeline<Access> access = way_access(tags, suffix, doubts);
    access.cap(access_by_size(tags, suffix, doubts));
    const Access by_lanes = has_room_beside_lanes(tags, direction)
                                ? Access::kYes
                                : lane_access(tags, suffix, oneway[1 - direction].highest() == Access::kNo, doubts);
    const Access most = std::min({access.highest(), oneway[direction].highest(), by_surface, by_lanes});
    if (most == Access::kNo) continue;
    read.timings[direction] = timing_of(access, oneway[direction], most);
    read.rules.directions[direction] = {
        .open = true,
        .free_flow = map::Speed::from_kmh(free_flow_kmh(tags, *highway, direction)),
        .flags = static_cast<uint16_t>(way_flags | flags_of(most, read.timings[direction])),
        .has_own_lane = has_own_lane(tags, suffix),
        .has_toll = has_toll(tags, suffix, doubts),
        .is_toll_exempt = is_toll_exempt(tags, suffix)};
  }
  read.rules.charges_anybody = charges(tags.get("toll")) || tags.has_any("toll:", "yes");
  if (std::ranges::none_of(read.rules.directions, &WayRules::Direction::open) ||
      is_closed_outright(tags, highway->road_class)) {
    if (keys_needed(tags) != nullptr || is_meant_for_others(tags)) return skipped("ways not meant for {}");
    return skipped(tags.get("oneway") == "reversible" ? "ways that change direction at unknown times"
                                                      : "ways closed to {}");
  }
  if (is_ferry(tags)) {
    read.rules.takes_it_by_default = tags.first_of(tags.keys().access).empty();
    read.rules.duration_s = duration_s(tags.get("duration")).value_or(0);
  }
  return read;
}

// A barrier with nothing that can be shut. Its opening hours say at most when it is staffed.
bool is_always_open(std::string_view barrier, const Tags& tags) {
  if (barrier == "kerb") {
    return tags.get("kerb") != "raised" || tags.get("highway") == "crossing" || tags.says_yes("crossing");
  }
  // A fence of sound keeps animals back where a real one meets the road.
  if (is_one_of(tags.get("sensory"), {"audible", "audio"}) && barrier == "fence") return true;
  return is_one_of(barrier, {"no", "none", "toll_booth", "toll_gantry", "cattle_grid", "height_restrictor", "arch",
                             "coupure", "spikes", "speed_bump", "bump", "hump", "rumble_strip"});
}

bool is_gate(std::string_view barrier) {
  return is_one_of(barrier, {"gate", "lift_gate", "swing_gate", "sliding_gate", "bump_gate", "hampshire_gate",
                             "sliding_beam", "border_control", "checkpoint", "entrance", "sally_port"});
}

// The kinds that are known to stop a vehicle which they are not made for. An unknown kind stops it too.
bool is_obstacle(std::string_view barrier) {
  return is_one_of(barrier, {"yes", "bollard", "block", "jersey_barrier", "planter", "log", "debris", "kerb"}) ||
         is_one_of(barrier, {"fence", "wall", "retaining_wall", "city_wall", "hedge", "ditch", "guard_rail"}) ||
         is_one_of(barrier, {"chain", "rope", "bar", "barrier_board", "bus_trap", "sump_buster", "tank_trap"}) ||
         is_one_of(barrier, {"cycle_barrier", "motorcycle_barrier", "wicket_gate", "kissing_gate", "door"}) ||
         is_one_of(barrier, {"stile", "horse_stile", "turnstile", "full-height_turnstile"}) ||
         is_one_of(barrier, {"wedge", "barricade", "cliff"});
}

Timeline<Access> node_access(const Tags& tags, Doubts& doubts) {
  if (tags.get("barrier").empty()) {
    // Only a plain "no", since a car park or a shop that is private may have its node on a public road.
    // A crossing's `bicycle=no` is about the way across, and there the rider can walk.
    return Timeline{tags.first_of(tags.keys().access) == "no" && tags.vehicle().on_foot == nullptr ? Access::kNo
                                                                                                   : Access::kYes};
  }
  name_unknown_access_keys(tags, doubts);
  std::vector<std::string_view> shutters = words_of(tags.get("barrier"));
  std::erase_if(shutters, [&](std::string_view kind) { return kind.empty() || is_always_open(kind, tags); });
  const bool has_gap = std::ranges::all_of(shutters, [&](std::string_view kind) {
    return is_gate(kind) || is_one_of(kind, tags.vehicle().barriers_passed);
  });
  const auto is_known = [](std::string_view kind) { return is_gate(kind) || is_obstacle(kind); };
  if (!std::ranges::all_of(shutters, is_known)) doubts.name(tags.find("barrier"));
  const bool is_pushed_through = has_gap && may_be_pushed(tags, "") &&
                                 (tags.first_of(tags.keys().own) == "dismount" ||
                                  tags.vehicle().on_foot->access_named(tags.get("foot")) == Access::kYes);
  Timeline<Access> timeline =
      is_pushed_through ? Timeline{Access::kYes}
                        : access_by(tags, tags.keys().access, "", has_gap ? Access::kYes : Access::kNo, doubts);
  const Access usual = timeline.usual();
  const Access locked = std::min(usual, Access::kPrivate);
  if (const std::string_view hours = tags.get("opening_hours"); !shutters.empty() && !is_one_of(hours, {"", "24/7"})) {
    const Clause open = clause_during("", hours, doubts);
    if (!open.readable) doubts.bar_for(tags.find("opening_hours"));
    timeline.set(locked);
    if (open.sure_hours) timeline.set(usual, *open.sure_hours);
  }
  if (tags.get("locked") == "yes") timeline.set(locked);
  for (const Clause& clause : clauses_of(tags.find("locked:conditional"), doubts, tags.vehicle())) {
    if (clause.value != "no") timeline.set(locked, clause.hours);
    if (clause.value == "no" && clause.sure_hours) timeline.set(usual, *clause.sure_hours);
  }
  if (!shutters.empty()) keep_to_season(tags, timeline, doubts);
  timeline.cap(access_by_size(tags, "", doubts));
  return timeline;
}

// The days that `day_on` and `day_off` stand for, as opening hours; empty without them.
std::string days_on_and_off(const Tags& tags) {
  return fmt::format("{}{}{}", tags.get("day_on"), tags.get("day_off").empty() ? "" : "-", tags.get("day_off"));
}

// Likewise the times of `hour_on` and `hour_off`.
std::string hours_on_and_off(const Tags& tags) {
  std::string hours;
  if (tags.get("hour_on").empty()) return hours;
  const std::vector<std::string_view> on = items_of(tags.get("hour_on"));
  const std::vector<std::string_view> off = items_of(tags.get("hour_off"));
  const auto time = [](std::string_view hour) { return fmt::format("{}{}", hour, hour.size() <= 2 ? ":00" : ""); };
  for (size_t i = 0; i < on.size(); ++i) {
    hours += fmt::format("{}{}-{}", i == 0 ? "" : ",", time(on[i]), i < off.size() ? time(off[i]) : "");
  }
  return hours;
}

// When a plain restriction holds, by those four keys. If its days cannot be read its hours still bound it, and the
// other way round.
Clause clause_on_and_off(std::string_view value, const Tags& tags, Doubts& doubts) {
  const std::string days = days_on_and_off(tags);
  const std::string hours = hours_on_and_off(tags);
  if (days.empty() && hours.empty()) return {.value = value};
  Clause clause = clause_during(value, trimmed(days + " " + hours), doubts);
  if (clause.readable) return clause;
  clause.hours.clear();
  for (const auto& [part, stem] : {std::pair{days, "day"}, {hours, "hour"}}) {
    const ReadHours read = read_hours(part);
    clause.hours = both(clause.hours, read.at_most);
    for (const Tag tag : {tags.find(stem, "_on"), tags.find(stem, "_off")}) {
      if (!read.is_whole && !tag.value.empty()) doubts.bar_for(tag);
    }
  }
  return clause;
}

// A restriction holds whenever it may, and is lifted only when that is sure.
Timeline<std::string_view> restriction_values(const Tags& tags, Doubts& doubts) {
  Timeline<std::string_view> timeline{""};
  const auto add = [&](const Clause& clause) {
    const bool lifts = is_one_of(clause.value, {"none", "no"});
    if (clause.purpose || (lifts && !clause.sure_hours)) return;
    timeline.set(lifts ? "" : clause.value, lifts ? *clause.sure_hours : clause.hours);
  };
  for (const std::string_view key : std::views::reverse(tags.keys().restriction)) {
    const std::string_view value = tags.get(key);
    if (!value.empty()) add(clause_on_and_off(value, tags, doubts));
    std::ranges::for_each(clauses_of(tags.find(key, ":conditional"), doubts, tags.vehicle()), add);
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

OrSkipped<ReadWay> way_rules(const Tags& tags, Doubts& doubts) {
  OrSkipped<ReadWay> read = rules_in_one_gait(tags, doubts);
  for (const size_t direction : {kForward, kBackward}) {
    const std::string_view suffix = kDirectionSuffixes[direction];
    const bool is_ridden = read && read->rules.directions[direction].open;
    if ((is_ridden && read->timings[direction].closed.empty()) || !may_be_pushed(tags, suffix)) continue;
    const OrSkipped<ReadWay> pushed = rules_in_one_gait(tags.for_another(*tags.vehicle().on_foot), doubts);
    if (!pushed || !pushed->rules.directions[direction].open) continue;
    if (is_ridden) {
      if (!is_ferry(tags) && !has_timed_ban(tags, suffix) && is_as_open(*pushed, *read, direction))
        std::swap(read->timings[direction].closed, read->timings[direction].walked);
      continue;
    }
    if (!read)
      read = ReadWay{.rules = {.road_class = pushed->rules.road_class, .duration_s = pushed->rules.duration_s}};
    read->rules.directions[direction] = pushed->rules.directions[direction];
    read->timings[direction] = pushed->timings[direction];
  }
  return read;
}

ReadNode node_rules(const Tags& tags, Doubts& doubts) {
  using enum NodeRules::Kind;
  const Timeline<Access> access = node_access(tags, doubts);
  std::string shut = access.schedule([](Access now) { return now != Access::kYes; });
  const bool has_room = is_one_of(tags.get("highway"), {"turning_circle", "turning_loop", "mini_roundabout"});
  const NodeRules::Kind kind = access.highest() == Access::kNo   ? kBarrier
                               : access.highest() < Access::kYes ? kGate
                               : !shut.empty()                   ? kTimedGate
                               : has_room                        ? kTurningPlace
                                                                 : kPlain;
  const bool signal = tags.get("highway") == "traffic_signals";
  const auto facing = [&](bool is_there, Words keys) {
    const std::string_view direction = tags.first_of(keys);
    return std::array{is_there && direction != "backward", is_there && direction != "forward"};
  };
  const bool collects = collects_toll(tags, doubts);
  return {{kind, facing(signal, {"traffic_signals:direction", "direction"}), facing(collects, {"direction"}),
           collects && has_toll(tags, "", doubts)},
          std::move(shut)};
}

FerryRules ferry_rules(const Tags& tags) {
  Doubts ignored;
  return {.takes_it = way_access(tags, "", ignored).highest() != Access::kNo,
          .duration_s = static_cast<float>(duration_s(tags.get("duration")).value_or(0))};
}

OrSkipped<std::vector<RestrictionRules>> restriction_rules(const Tags& tags, Doubts& doubts) {
  const auto names_it = [&](std::string_view word) { return is_one_of(word, tags.keys().modes); };
  if (!is_one_of(tags.get("type"), tags.keys().restriction) ||
      std::ranges::any_of(words_of(tags.get("except")), names_it)) {
    return skipped("restrictions not for {}");
  }
  const Timeline<std::string_view> timeline = restriction_values(tags, doubts);
  std::vector<RestrictionRules> all;
  std::string_view reason_to_skip = "restrictions not for {}";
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
        const auto holds_value = [&](Tag tag) {
          return tag.key.starts_with("restriction") && tag.value.find(value) != std::string_view::npos;
        };
        for (const Tag tag : tags.all() | std::views::filter(holds_value)) doubts.bar_for(tag);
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
