// Which clock a map's timed rules go by. The system's time zone database (tzdata) is read only here.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "map/holidays.h"
#include "map/road_network.h"

namespace osmium {
class TagList;
}

namespace kestrel::import {

// How many objects name each country, by its two letters.
using CountryVotes = std::map<std::string, uint64_t, std::less<>>;

// Counts tags such as "addr:country=PT" and "source:maxspeed=PT:urban".
void vote(const osmium::TagList& tags, CountryVotes& votes);

// Every zone that the network's timed rules may well lie in. Of zones whose clocks agree, only the nearest is named.
std::vector<std::string> likely_time_zones(const map::RoadNetwork& network, const CountryVotes& votes);

// Those that are kept in every country where the network's timed rules may well lie. Where no tag names a country, a
// `given_zone` does.
map::Holidays sure_holidays(const map::RoadNetwork& network, const CountryVotes& votes, const std::string& given_zone);

// From 1970 to 2100. Throws a Failure (kInvalidArgument) for a name that is not known.
std::vector<map::ClockChange> clock_changes_of(const std::vector<std::string>& zones);

}  // namespace kestrel::import
