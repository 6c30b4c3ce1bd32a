#include "import/tags.h"

#include <algorithm>
#include <initializer_list>
#include <osmium/osm/tag.hpp>

#include "import/values.h"

namespace kestrel::import {
namespace {

using map::RoadClass;
using map::Segment;
using Words = std::initializer_list<std::string_view>;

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
constexpr double kUnpavedKmh = 25;

// A large car, as in OSRM's profile.
constexpr double kCarHeightM = 2;
constexpr double kCarWidthM = 1.9;
constexpr double kCarWeightT = 2;

// The keys for a car's access, the most specific first.
const Words kCarKeys = {"motorcar", "motor_vehicle", "vehicle", "access"};

bool is_one_of(std::string_view word, Words words) { return std::ranges::find(words, word) != words.end(); }

// An object's tags as views, measured once, since most look-ups are for keys that are absent.
class Tags {
 public:
  explicit Tags(const osmium::TagList& list) {
    for (const osmium::Tag& tag : list) pairs_.emplace_back(tag.key(), tag.value());
  }

  // The value of the key `stem` + `suffix`; empty if there is none.
  std::string_view get(std::string_view stem, std::string_view suffix = "") const {
    for (const auto& [key, value] : pairs_) {
      if (key.size() == stem.size() + suffix.size() && key.starts_with(stem) && key.ends_with(suffix)) return value;
    }
    return {};
  }
  // Of each key, the form for `direction` goes before the plain one.
  std::string_view first_of(Words keys, std::string_view direction = "") const {
    for (const std::string_view key : keys) {
      for (const std::string_view suffix : {direction, std::string_view{}}) {
        if (const std::string_view value = get(key, suffix); !value.empty()) return value;
      }
    }
    return {};
  }
  bool says_yes(std::string_view key) const { return !is_one_of(get(key), {"", "no"}); }

 private:
  std::vector<std::pair<std::string_view, std::string_view>> pairs_;
};

constexpr std::string_view kDirectionSuffixes[] = {":forward", ":backward"};

// From least to most allowed.
enum class Access { kUnstated, kNo, kDestination, kYes };

Access access_named(std::string_view word) {
  if (is_one_of(word, {"yes", "permissive", "designated", "public", "official", "motorcar"})) return Access::kYes;
  if (is_one_of(word, {"destination", "customers", "customer", "delivery", "residents", "discouraged", "hov"})) {
    return Access::kDestination;
  }
  const bool closed = is_one_of(
      word, {"no", "private", "permit", "agricultural", "forestry", "emergency", "military", "emergency_vehicle", "psv",
             "bus", "minibus", "taxi", "share_taxi", "foot", "bicycle", "restricted", "employees"});
  return closed ? Access::kNo : Access::kUnstated;
}

// The first of `keys` that says anything decides, by the most generous word of its list.
Access access_by(const Tags& tags, Words keys, std::string_view direction = "") {
  for (const std::string_view key : keys) {
    for (const std::string_view suffix : {direction, std::string_view{}}) {
      const std::string_view value = tags.get(key, suffix);
      if (value.empty()) continue;
      Access access = Access::kUnstated;
      for (const std::string_view word : items_of(value)) access = std::max(access, access_named(word));
      if (access != Access::kUnstated) return access;
    }
  }
  return Access::kUnstated;
}

Access car_access(const Tags& tags, std::string_view direction = "") { return access_by(tags, kCarKeys, direction); }

bool car_fits(const Tags& tags, std::string_view direction = "") {
  const auto height = length_m(tags.first_of({"maxheight:physical", "maxheight"}, direction));
  const auto width = length_m(tags.first_of({"maxwidth:physical", "maxwidth"}, direction));
  const auto weight = weight_t(tags.first_of({"maxweight"}, direction));
  return height.value_or(kCarHeightM) >= kCarHeightM && width.value_or(kCarWidthM) >= kCarWidthM &&
         weight.value_or(kCarWeightT) >= kCarWeightT;
}

bool is_for_carpools(const Tags& tags, std::string_view direction) {
  const auto is_designated = [](std::string_view word) { return word == "designated"; };
  const std::string_view lanes = tags.first_of({"hov:lanes"}, direction);
  return is_designated(tags.get("hov")) || (!lanes.empty() && std::ranges::all_of(items_of(lanes, '|'), is_designated));
}

OrSkipped<Highway> highway_of(const Tags& tags) {
  const bool signed_for_cars = access_by(tags, {"motorcar", "motor_vehicle"}) >= Access::kDestination;
  if (is_one_of(tags.get("route"), {"ferry", "shuttle_train"})) {
    if (tags.says_yes("foot") && car_access(tags) == Access::kUnstated) return skipped("ways not meant for cars");
    return kFerry;
  }
  std::string_view name = tags.get("highway");
  if (name.ends_with("_link")) name.remove_suffix(5);
  const Highway* const known = std::ranges::find(kHighways, name, &Highway::name);
  if (known != std::end(kHighways)) return *known;
  if (signed_for_cars && is_one_of(name, {"track", "pedestrian", "path", "cycleway", "busway"})) return kPath;
  if (is_one_of(name, {"construction", "proposed"})) return skipped("ways not yet built");
  return skipped("ways not meant for cars");
}

bool is_roundabout(const Tags& tags) { return is_one_of(tags.get("junction"), {"roundabout", "circular"}); }

std::string_view oneway_of(const Tags& tags) {
  const auto stated = tags.first_of({"oneway:motorcar", "oneway:motor_vehicle", "oneway:vehicle", "oneway"});
  const bool implied = is_roundabout(tags) || is_one_of(tags.get("highway"), {"motorway", "motorway_link"});
  const bool overruled = is_one_of(stated, {"no", "false", "0", "-1", "reverse", "reversible", "alternating"});
  return implied && !overruled ? "yes" : stated;
}

bool goes_against(std::string_view oneway, size_t direction) {
  return direction == kForward ? is_one_of(oneway, {"-1", "reverse"}) : is_one_of(oneway, {"yes", "true", "1"});
}

uint16_t flags_of(const Tags& tags) {
  const bool is_access_road =
      tags.get("highway") == "service" && !is_one_of(tags.get("service"), {"parking_aisle", "drive-through"});
  return (is_access_road ? Segment::kAccessRoad : 0) | (tags.get("highway").ends_with("_link") ? Segment::kLink : 0) |
         (is_roundabout(tags) ? Segment::kRoundabout : 0) | (tags.says_yes("bridge") ? Segment::kBridge : 0) |
         (tags.says_yes("tunnel") && tags.get("tunnel") != "building_passage" ? Segment::kTunnel : 0);
}

double free_flow_kmh(const Tags& tags, const Highway& highway, size_t direction) {
  std::optional<double> limit =
      speed_limit_kmh(tags.first_of({"maxspeed:motorcar", "maxspeed"}, kDirectionSuffixes[direction]));
  if (!limit) limit = speed_limit_kmh(tags.first_of({"maxspeed", "maxspeed:type"}));
  const bool winding = (flags_of(tags) & (Segment::kLink | Segment::kRoundabout)) != 0;
  const double kmh = limit ? std::min(*limit * kShareOfLimit, highway.highest_kmh)
                           : highway.usual_kmh * (winding ? kLinkShareOfUsual : 1);
  const bool unpaved =
      is_one_of(tags.get("surface"), {"unpaved", "gravel", "dirt", "ground", "earth", "grass", "sand"});
  return unpaved ? std::min(kmh, kUnpavedKmh) : kmh;
}

bool blocks_cars(const Tags& tags) {
  const std::string_view barrier = tags.get("barrier");
  // Only a plain "no", since a car park or a shop that is private may have its node on a public road.
  if (barrier.empty()) return tags.first_of(kCarKeys) == "no";
  if (tags.get("locked") == "yes" || !car_fits(tags)) return true;
  if (const Access access = car_access(tags); access != Access::kUnstated) return access == Access::kNo;
  if (barrier == "kerb") return tags.get("kerb") == "raised" && tags.get("highway") != "crossing";
  return !is_one_of(barrier, {"no", "gate", "lift_gate", "swing_gate", "sliding_gate", "bump_gate", "toll_booth",
                              "border_control", "cattle_grid", "entrance", "sally_port", "height_restrictor", "arch"});
}

RestrictionRules::Shape shape_named(std::string_view restriction) {
  using enum RestrictionRules::Shape;
  if (restriction.ends_with("_left_turn")) return kLeft;
  if (restriction.ends_with("_right_turn")) return kRight;
  if (restriction.ends_with("_straight_on")) return kStraight;
  return restriction.ends_with("_u_turn") ? kBack : kAny;
}

}  // namespace

bool is_route(const osmium::TagList& way) {
  return way.has_key("highway") || way.has_tag("route", "ferry") || way.has_tag("route", "shuttle_train");
}

bool is_restriction(const osmium::TagList& relation) {
  return std::string_view{relation.get_value_by_key("type", "")}.starts_with("restriction");
}

bool has_timed_rules(const osmium::TagList& tags) {
  const auto concerns_cars = [](std::string_view word) {
    return is_one_of(word, kCarKeys) ||
           is_one_of(word, {"oneway", "restriction", "forward", "backward", "conditional"});
  };
  return std::any_of(tags.begin(), tags.end(), [&](const osmium::Tag& tag) {
    const std::string_view key = tag.key();
    return key.ends_with(":conditional") && std::ranges::all_of(items_of(key, ':'), concerns_cars);
  });
}

OrSkipped<WayRules> way_rules(const osmium::TagList& list) {
  const Tags tags{list};
  const OrSkipped<Highway> highway = highway_of(tags);
  if (!highway) return skipped(highway.error());
  if (tags.says_yes("area")) return skipped("ways that outline an area");
  if (tags.says_yes("impassable") || tags.get("smoothness") == "impassable" || tags.get("status") == "impassable" ||
      tags.get("service") == "emergency_access") {
    return skipped("ways closed to cars");
  }
  const std::string_view oneway = oneway_of(tags);
  if (oneway == "reversible") return skipped("ways whose direction changes with the time");

  WayRules rules{.road_class = highway->road_class};
  for (const size_t direction : {kForward, kBackward}) {
    const std::string_view suffix = kDirectionSuffixes[direction];
    const Access access = car_access(tags, suffix);
    if (access == Access::kNo || goes_against(oneway, direction) || !car_fits(tags, suffix)) continue;
    const int limits = access == Access::kDestination || is_for_carpools(tags, suffix) ? Segment::kDestinationOnly : 0;
    rules.directions[direction] = {.open = true,
                                   .free_flow = map::Speed::from_kmh(free_flow_kmh(tags, *highway, direction)),
                                   .flags = static_cast<uint16_t>(flags_of(tags) | limits)};
  }
  if (std::ranges::none_of(rules.directions, &WayRules::Direction::open)) return skipped("ways closed to cars");
  if (rules.road_class == RoadClass::kFerry) rules.duration_s = duration_s(tags.get("duration")).value_or(0);
  return rules;
}

NodeRules node_rules(const osmium::TagList& list) {
  if (list.empty()) return {};
  const Tags tags{list};
  const bool signal = tags.get("highway") == "traffic_signals";
  const std::string_view facing = tags.first_of({"traffic_signals:direction", "direction"});
  return {.blocks_cars = blocks_cars(tags), .signal = {signal && facing != "backward", signal && facing != "forward"}};
}

OrSkipped<RestrictionRules> restriction_rules(const osmium::TagList& list) {
  const Tags tags{list};
  const std::string_view value =
      tags.first_of({"restriction:motorcar", "restriction:motor_vehicle", "restriction:vehicle", "restriction"});
  if (tags.says_yes("hour_on") || tags.says_yes("day_on") || value.ends_with("_on_red") ||
      (value.empty() && has_timed_rules(list))) {
    return skipped("restrictions that hold only at times");
  }
  const auto names_cars = [](std::string_view word) {
    return is_one_of(word, {"motorcar", "motor_vehicle", "vehicle"});
  };
  const bool for_cars =
      is_one_of(tags.get("type"), {"restriction", "restriction:motorcar", "restriction:motor_vehicle"});
  if (value.empty() || !for_cars || std::ranges::any_of(items_of(tags.get("except")), names_cars)) {
    return skipped("restrictions not for cars");
  }
  if (!value.starts_with("no_") && !value.starts_with("only_")) return skipped("restrictions of an unknown kind");
  return RestrictionRules{.only = value.starts_with("only_"), .shape = shape_named(value)};
}

std::string_view road_name(const osmium::TagList& tags) {
  return tags.get_value_by_key("name", tags.get_value_by_key("ref", ""));
}

}  // namespace kestrel::import
