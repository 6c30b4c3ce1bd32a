#include "import/vehicle.h"

#include <algorithm>

#include "base/text.h"
#include "import/tag_list.h"
#include "import/values.h"

namespace kestrel::import {
namespace {

using Names = Vehicle::Names;
using enum Vehicle::Path::Use;

// Puts each mode into `form`, and ends with the key for all traffic.
Names keys_like(fmt::format_string<const std::string&> form, const Names& modes, const char* for_all) {
  Names keys;
  for (const std::string& mode : modes) keys.push_back(fmt::format(form, mode));
  keys.emplace_back(for_all);
  return keys;
}

Vehicle::Keys keys_of(const ProfileRow& row) {
  const Names own{row.osm_modes.begin(), row.osm_modes.end()};
  const Names modes = keys_like("{}", own, "vehicle");
  return {.modes = modes,
          .own = own,
          .access = keys_like("{}", modes, "access"),
          .lanes = keys_like("{}:lanes", modes, "access:lanes"),
          .oneway = keys_like("oneway:{}", modes, "oneway"),
          .restriction = keys_like("restriction:{}", modes, "restriction"),
          .maxspeed = keys_like("maxspeed:{}", own, "maxspeed"),
          .toll = keys_like("toll:{}", modes, "toll")};
}

Vehicle car(const ProfileRow& row) {
  return {.plural = fmt::format("{}s", row.name),
          .keys = keys_of(row),
          .size = row.size,
          .paths = {{"track"}, {"pedestrian"}, {"path"}, {"cycleway"}, {"busway"}},
          .others_lanes = {"bus", "psv"},
          .speeds = {.bumpy_kmh = 40, .unpaved_kmh = 25, .rough_kmh = 15, .off_road_kmh = 8},
          .turns = {.kerb_side_s = 3, .across_traffic_s = 6, .dead_end_u_turn_s = 15, .junction_u_turn_s = 30}};
}

Vehicle taxi(const ProfileRow& row) {
  Vehicle taxi = car(row);
  taxi.own_words_for_yes = {"official"};
  taxi.paths = {{"track"}, {"pedestrian"}, {"path"}, {"cycleway"}, {"busway", kIfSigned, 30, 60}};
  taxi.own_lanes = taxi.contraflow_keys = {"taxi", "psv"};
  taxi.others_lanes = {"bus"};
  return taxi;
}

Vehicle motorbike(const ProfileRow& row) {
  Vehicle motorbike = car(row);
  motorbike.paths.push_back({"footway"});
  motorbike.national_ban = {map::RoadClass::kMotorway, {"ID", "KR", "LK", "PH", "PK", "TH", "TW", "VN"}};
  motorbike.turns = {.kerb_side_s = 2, .across_traffic_s = 5, .dead_end_u_turn_s = 6, .junction_u_turn_s = 15};
  return motorbike;
}

Vehicle walker_with_bicycle(const ProfileRow& row) {
  return {.plural = fmt::format("{}s", row.name),
          .keys = {.modes = {"foot"}, .own = {"foot"}, .access = {"foot", "access"}, .oneway = {"oneway"}},
          .own_words_for_yes = {"official", "use_sidepath"},
          .has_motor = false,
          .size = row.size,
          .paths = {{"footway", kUnlessBanned},
                    {"pedestrian", kUnlessBanned},
                    {"path", kUnlessBanned},
                    {"track", kUnlessBanned},
                    {"cycleway", kUnlessBanned},
                    {"steps", kUnlessBanned, 1.5, 1.5},
                    {"bridleway"}},
          .speeds = {.top_kmh = map::kPushingSpeed.kmh()},
          .walks = true};
}

Vehicle bicycle(const ProfileRow& row) {
  static const Vehicle walker = walker_with_bicycle(row);
  Vehicle::Keys keys = keys_of(row);
  keys.toll = {"toll:bicycle"};
  return {.plural = fmt::format("{}s", row.name),
          .keys = keys,
          .own_words_for_yes = {"official", "optional_sidepath"},
          .has_motor = false,
          .size = row.size,
          .paths = {{"cycleway", kUnlessBanned, 18, 18},
                    {"path", kUnlessBanned, 14, 14},
                    {"track", kUnlessBanned, 12, 12},
                    {"footway"},
                    {"pedestrian"},
                    {"bridleway"},
                    {"busway", kIfSigned, 18, 18}},
          .national_ban = {map::RoadClass::kTrunk, {"AT", "BE", "CH", "DK", "FR", "HU", "SK"}},
          .barriers_passed = {"bollard", "block", "cycle_barrier", "motorcycle_barrier", "chain", "kerb", "bus_trap",
                              "sump_buster", "jersey_barrier", "planter", "log", "bar", "wicket_gate"},
          .others_lanes = {"bus", "psv"},
          .contraflow_keys = {"cycleway", "cycleway:left", "cycleway:right", "cycleway:both"},
          .cuts_through_service_roads = true,
          .speeds =
              {.top_kmh = 18, .cobbles_kmh = 14, .bumpy_kmh = 12, .unpaved_kmh = 10, .rough_kmh = 7, .off_road_kmh = 5},
          .turns = {.kerb_side_s = 2, .across_traffic_s = 5, .dead_end_u_turn_s = 5, .junction_u_turn_s = 12},
          .on_foot = &walker};
}

Vehicle vehicle_in(const ProfileRow& row) {
  // In the order of RoadRules.
  constexpr std::array kFamilies{car, taxi, motorbike, bicycle};
  return kFamilies.at(static_cast<size_t>(row.rules))(row);
}

}  // namespace

std::span<const Dimension> dimensions() {
  using Size = const Vehicle::Size&;
  constexpr auto count = [](std::string_view text) -> std::optional<double> { return parse_number<uint8_t>(text); };
  static constexpr Dimension kAll[] = {{"height", length_m, [](Size size) { return size.height_m; }},
                                       {"width", length_m, [](Size size) { return size.width_m; }},
                                       {"length", length_m, [](Size size) { return size.length_m; }},
                                       {"weight", weight_t, [](Size size) { return size.weight_t; }},
                                       {"weightrating", weight_t, [](Size size) { return size.weight_t; }},
                                       {"axleload", weight_t, [](Size size) { return size.weight_t / size.axles; }},
                                       {"axles", count, [](Size size) -> double { return size.axles; }},
                                       {"wheels", count, [](Size size) -> double { return size.wheels; }},
                                       {"occupants", count, [](Size) { return 1.0; }}};
  return kAll;
}

const Vehicle& Vehicle::of(Profile profile) {
  static const ByProfile<Vehicle> all = [] {
    ByProfile<Vehicle> vehicles;
    std::ranges::transform(kProfileTable, vehicles.begin(), vehicle_in);
    return vehicles;
  }();
  return all[profile];
}

std::optional<Access> Vehicle::access_named(std::string_view word) const {
  if (is_one_of(word, {"yes", "permissive", "designated", "public"}) || is_one_of(word, keys.modes) ||
      is_one_of(word, own_words_for_yes) || (word.starts_with("opposite") && !contraflow_keys.empty())) {
    return Access::kYes;
  }
  if (is_one_of(word, {"destination", "customers", "customer", "delivery", "residents", "visitors", "guests",
                       "discouraged", "hov"})) {
    return Access::kDestination;
  }
  if (is_one_of(word, {"private", "permit", "permit_holder", "license", "employees", "staff", "members"})) {
    return Access::kPrivate;
  }
  const bool closed =
      is_one_of(word, {"no", "restricted", "official", "use_sidepath", "dismount"}) ||
      is_one_of(word,
                {"agricultural", "forestry", "emergency", "emergency_vehicle", "military", "police", "disabled"}) ||
      is_one_of(word, {"psv", "bus", "minibus", "coach", "tourist_bus", "school_bus", "taxi", "share_taxi", "tram"}) ||
      is_one_of(word, {"hgv", "goods", "hazmat", "trailer", "caravan", "motorhome", "motorcycle", "moped", "mofa"}) ||
      is_one_of(word, {"vehicle", "motor_vehicle", "motorcar"}) ||
      is_one_of(word, {"atv", "golf_cart", "snowmobile", "foot", "bicycle", "horse"});
  return closed ? std::optional{Access::kNo} : std::nullopt;
}

}  // namespace kestrel::import
