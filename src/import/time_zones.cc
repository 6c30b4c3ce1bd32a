#include "import/time_zones.h"

#include <cctz/time_zone.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "base/error.h"
#include "base/text.h"
#include "import/tag_list.h"

namespace kestrel::import {
namespace {

constexpr const char* kZoneTable = "/usr/share/zoneinfo/zone.tab";
constexpr int64_t kYear2025 = 1'735'689'600;
constexpr int64_t kYear2100 = 4'102'444'800;

// The table has one city for each zone, and no borders. So a zone is ruled out only if its city is much further away
// than the nearest: Seattle is 650 km from Boise, and keeps the time of Los Angeles, 1,550 km away.
constexpr double kFurtherFactor = 3;
constexpr double kFurtherM = 500'000;
// A country is taken for a slip if it has a smaller share of the votes, or no zone this near.
constexpr double kLeastShare = 0.01;
constexpr double kFurthestCountryM = 4'000'000;
// Half a degree.
constexpr int32_t kSquareUnits = 5'000'000;

struct Zone {
  std::string country;
  Coordinate city;
  std::string name;
};

// A sign, the degrees, two digits of minutes and maybe two of seconds.
double degrees_of(std::string_view text, size_t digits) {
  const auto part = [&](size_t at, size_t size) { return parse_number<int>(text.substr(at, size)).value_or(0); };
  return (part(1, digits) + part(1 + digits, 2) / 60.0) * (text.front() == '-' ? -1 : 1);
}

std::vector<Zone> read_zones() {
  std::vector<Zone> zones;
  std::ifstream in{kZoneTable};
  for (std::string line; std::getline(in, line);) {
    const std::vector<std::string_view> fields = split(line, '\t');
    if (line.starts_with('#') || fields.size() < 3) continue;
    const std::string_view longitude = fields[1].substr(fields[1].find_first_of("+-", 1));
    zones.push_back({std::string{fields[0]},
                     Coordinate::from_degrees(degrees_of(longitude, 3), degrees_of(fields[1], 2)),
                     std::string{fields[2]}});
  }
  if (zones.empty())
    fail(Code::kInvalidArgument, "the map has timed rules, and {} is missing; install tzdata", kZoneTable);
  return zones;
}

// Adds those that are not ruled out, with their distances.
void add_near(const std::vector<Zone>& zones, Coordinate place, std::set<std::pair<double, std::string>>& found) {
  const auto distance = [&](const Zone& zone) { return distance_m(place, zone.city); };
  const double reach_m = distance(std::ranges::min(zones, {}, distance)) * kFurtherFactor + kFurtherM;
  for (const Zone& zone : zones) {
    if (distance(zone) <= reach_m) found.emplace(distance(zone), zone.name);
  }
}

std::vector<std::vector<Zone>> zones_of_countries(const std::vector<Zone>& zones, const CountryVotes& votes) {
  uint64_t total = 0;
  for (const auto& [country, count] : votes) total += count;
  std::map<std::string, std::vector<Zone>> named;
  for (const Zone& zone : zones) {
    const auto vote = votes.find(zone.country);
    if (vote != votes.end() && static_cast<double>(vote->second) >= kLeastShare * static_cast<double>(total)) {
      named[zone.country].push_back(zone);
    }
  }
  std::vector<std::vector<Zone>> countries;
  countries.reserve(named.size());
  for (auto& [country, its_zones] : named) countries.push_back(std::move(its_zones));
  return countries;
}

// One for each square that has timed rules.
std::vector<Coordinate> places_of_rules(const map::RoadNetwork& network) {
  std::set<std::pair<int32_t, int32_t>> squares;
  std::vector<Coordinate> places;
  for (const map::TimedRule& rule : network.timed_rules) {
    const Coordinate place = network.junctions[network.segments[rule.segment].head];
    if (squares.emplace(place.x / kSquareUnits, place.y / kSquareUnits).second) places.push_back(place);
  }
  return places;
}

// With their distances.
std::set<std::pair<double, std::string>> zones_near_rules(const map::RoadNetwork& network,
                                                          const std::vector<Zone>& zones, const CountryVotes& votes) {
  const std::vector<std::vector<Zone>> countries = zones_of_countries(zones, votes);
  std::set<std::pair<double, std::string>> found;
  for (const Coordinate place : places_of_rules(network)) {
    const auto is_near = [&](const Zone& zone) { return distance_m(place, zone.city) <= kFurthestCountryM; };
    bool has_country = false;
    for (const std::vector<Zone>& country : countries) {
      if (std::ranges::none_of(country, is_near)) continue;
      add_near(country, place, found);
      has_country = true;
    }
    if (!has_country) add_near(zones, place, found);
  }
  return found;
}

// Each instant at which the offset changes, with the new one.
std::vector<std::pair<int64_t, int32_t>> offsets_of(const std::string& name, int64_t from_s) {
  cctz::time_zone zone;
  if (!cctz::load_time_zone(name, &zone)) {
    fail(Code::kInvalidArgument, "there is no time zone \"{}\"; give a name from tzdata, such as Europe/Lisbon", name);
  }
  cctz::time_point<cctz::seconds> at{cctz::seconds{from_s}};
  std::vector<std::pair<int64_t, int32_t>> offsets{{from_s, zone.lookup(at).offset}};
  for (cctz::time_zone::civil_transition next; zone.next_transition(at, &next);) {
    at = zone.lookup(next.to).trans;
    if (at.time_since_epoch().count() >= kYear2100) break;
    const int32_t offset = zone.lookup(at).offset;
    if (offset != offsets.back().second) offsets.emplace_back(at.time_since_epoch().count(), offset);
  }
  return offsets;
}

}  // namespace

void vote(const osmium::TagList& tags, CountryVotes& votes) {
  for (const osmium::Tag& tag : tags) {
    const std::string_view value = tag.value();
    if (value.size() != 2 && value.find(':') != 2) continue;
    if (!is_one_of(tag.key(), {"addr:country", "maxspeed", "maxspeed:type", "source:maxspeed", "zone:traffic"}))
      continue;
    const std::string country{value.substr(0, 2)};
    if (std::ranges::all_of(country, [](char letter) { return 'A' <= letter && letter <= 'Z'; })) ++votes[country];
  }
}

std::vector<std::string> likely_time_zones(const map::RoadNetwork& network, const CountryVotes& votes) {
  const std::set<std::pair<double, std::string>> found = zones_near_rules(network, read_zones(), votes);
  std::set<std::string> tried;
  std::set<std::vector<std::pair<int64_t, int32_t>>> clocks;
  std::vector<std::string> names;
  for (const auto& [distance, name] : found) {
    if (tried.insert(name).second && clocks.insert(offsets_of(name, kYear2025)).second) names.push_back(name);
  }
  return names;
}

map::Holidays sure_holidays(const map::RoadNetwork& network, const CountryVotes& votes, const std::string& given_zone) {
  const std::vector<Zone> zones = read_zones();
  const auto given = std::ranges::find(zones, given_zone, &Zone::name);
  if (votes.empty() && given != zones.end()) return map::holidays_of(given->country);
  map::Holidays sure = ~map::Holidays{};
  for (const auto& [distance, name] : zones_near_rules(network, zones, votes)) {
    sure &= map::holidays_of(std::ranges::find(zones, name, &Zone::name)->country);
  }
  return sure;
}

std::vector<map::ClockChange> clock_changes_of(const std::vector<std::string>& zones) {
  std::vector<map::ClockChange> changes;
  for (uint32_t zone = 0; zone < zones.size(); ++zone) {
    for (const auto& [unix_s, offset_s] : offsets_of(zones[zone], 0)) changes.push_back({unix_s, offset_s, zone});
  }
  return changes;
}

}  // namespace kestrel::import
