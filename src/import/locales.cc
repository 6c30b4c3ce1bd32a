#include "import/locales.h"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <map>
#include <set>

#include "import/angles.h"
#include "import/time_zones.h"
#include "import/world/zones_at.h"

namespace kestrel::import {
namespace {

// Less may be a kink in what the edge of the map has left of a roundabout.
constexpr double kTellingDegrees = 90;

using Setting = Locales::Setting;

// Whether traffic keeps left at each junction.
std::vector<bool> left_hand_junctions(const map::RoadNetwork& network, const std::vector<ZoneId>& zones) {
  boost::disjoint_sets_with_storage<> joined{zones.size()};
  for (const map::Segment& road : network.segments) {
    if (zones[road.tail.value] == zones[road.head.value]) joined.union_set(road.tail.value, road.head.value);
  }
  std::vector<float> clockwise_degrees(zones.size());
  for (const map::Segment& road : network.segments) {
    if (!road.has(map::Segment::kRoundabout)) continue;
    clockwise_degrees[joined.find_set(road.tail.value)] += static_cast<float>(bend_degrees(network, road));
  }
  std::vector<bool> by_law;
  for (const World::Zone& zone : world().zones) by_law.push_back(world().country(zone.country).drives_on_left);

  std::vector<bool> left(zones.size());
  for (size_t junction = 0; junction < zones.size(); ++junction) {
    const float degrees = clockwise_degrees[joined.find_set(junction)];
    left[junction] = std::abs(degrees) >= kTellingDegrees ? degrees > 0 : by_law[zones[junction].value];
  }
  return left;
}

std::vector<Circle> circles_of(const std::vector<GivenHoliday>& holidays) {
  std::vector<Circle> circles;
  for (const GivenHoliday& holiday : holidays) {
    for (const Circle& circle : holiday.circles) {
      if (std::ranges::count(circles, circle) == 0) circles.push_back(circle);
    }
  }
  return circles;
}

bool applies(const GivenHoliday& holiday, const Setting& setting) {
  const auto allows = [](const auto& named, const auto& own) {
    return named.empty() || std::ranges::count(named, own) > 0;
  };
  const auto is_named = [&](const Circle* circle) { return allows(holiday.circles, *circle); };
  return allows(holiday.countries, world().zones[setting.zone].country) && allows(holiday.zones, setting.zone) &&
         (holiday.circles.empty() || std::ranges::any_of(setting.circles, is_named));
}

void add_locale(map::RoadNetwork& network, const Setting& setting, const LocalOptions& options) {
  const World::Zone& zone = world().zones[setting.zone];
  std::map<int32_t, map::IsHoliday> days;
  for (const map::Holiday holiday : world().country(zone.country).holidays) days[holiday.day] = holiday.is;
  for (const GivenHoliday& given : options.holidays) {
    if (applies(given, setting)) days[given.holiday.day] = given.holiday.is;
  }

  const std::string& clock = options.time_zone.empty() ? zone.name : options.time_zone;
  map::Locale locale{
      .zone = static_cast<uint32_t>(std::ranges::find(network.time_zones, clock) - network.time_zones.begin()),
      .first_holiday = static_cast<uint32_t>(network.holidays.size()),
      .holiday_count = static_cast<uint32_t>(days.size()),
      .drives_on_left = static_cast<uint16_t>(setting.drives_on_left)};
  std::ranges::copy(zone.country, locale.country.begin());
  if (locale.zone == network.time_zones.size()) network.time_zones.push_back(clock);
  for (const auto& [day, is] : days) network.holidays.push_back({day, is});
  network.locales.add(locale);
}

// "2027-03-31, California" must not close a road in New York.
void refuse_unclear_places(const std::vector<GivenHoliday>& holidays, const std::vector<Setting>& settings) {
  std::set<ZoneId> zones;
  for (const Setting& setting : settings) {
    if (!world().zones[setting.zone].country.empty()) zones.insert(setting.zone);
  }
  for (const GivenHoliday& holiday : holidays) {
    if (zones.size() < 2 || !holiday.is_everywhere() || holiday.guessed_name.empty()) continue;
    fail(Code::kInvalidArgument,
         R"({}: "{:.40}" is no known place, and the map has several time zones. If it is the day's name, put it )"
         R"(after a #, or begin the file with a header such as "date,name")",
         holiday.source, holiday.guessed_name);
  }
}

void warn_about(const std::vector<GivenHoliday>& holidays, const std::vector<Setting>& settings, Report& report) {
  const auto warn = [&](const auto& is_odd, std::string_view why) {
    const auto first = std::ranges::find_if(holidays, is_odd);
    if (first == holidays.end()) return;
    report.warnings.push_back(
        fmt::format("Holidays that {}: {}, such as {}.", why, std::ranges::count_if(holidays, is_odd), first->source));
  };
  const auto is_idle = [&](const GivenHoliday& one) {
    return std::ranges::none_of(settings, [&](const Setting& setting) { return applies(one, setting); });
  };
  warn(is_idle, "are for places where the map has no roads");

  std::set<std::string_view> countries;
  for (const Setting& setting : settings) countries.insert(world().zones[setting.zone].country);
  countries.erase("");
  if (countries.size() > 1) {
    warn(&GivenHoliday::is_everywhere,
         fmt::format("name no place, and so hold in all of {}", fmt::join(countries, ", ")));
  }
}

}  // namespace

Locales::Locales(const LocalOptions& options) : options_(options), circles_(circles_of(options.holidays)) {}

// Fills in the network's `junction_locales`, which index the settings.
void Locales::sort_junctions(map::RoadNetwork& network) {
  const std::vector<ZoneId> zones = zones_at(network.junctions);
  const std::vector<bool> left = options_.drives_on_left ? std::vector<bool>(zones.size(), *options_.drives_on_left)
                                                         : left_hand_junctions(network, zones);
  network.junction_locales.resize(zones.size());
  for (const JunctionId junction : network.junctions.ids()) {
    Setting setting{zones[junction.value], left[junction.value]};
    for (const Circle& circle : circles_) {
      if (circle.contains(network.junctions[junction])) setting.circles.push_back(&circle);
    }
    const auto [entry, is_new] = indexes_.try_emplace(setting, settings_.size());
    if (is_new) settings_.push_back(std::move(setting));
    network.junction_locales[junction] = entry->second;
  }
  if (settings_.size() > UINT16_MAX) {
    fail(Code::kInvalidArgument, "the holidays' circles cut the map into {} parts, and it can have {}; use fewer",
         settings_.size(), UINT16_MAX);
  }
  if (settings_.size() == 1) network.junction_locales.clear();
}

void Locales::add_to(map::RoadNetwork& network) {
  sort_junctions(network);
  refuse_unclear_places(options_.holidays, settings_);
  network.locales.clear();
  network.time_zones.clear();
  for (const Setting& setting : settings_) add_locale(network, setting, options_);
  network.clock_changes = clock_changes_of(network.time_zones);
}

void Locales::warn(Report& report) const { warn_about(options_.holidays, settings_, report); }

}  // namespace kestrel::import
