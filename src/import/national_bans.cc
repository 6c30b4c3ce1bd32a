#include "import/national_bans.h"

#include <set>

#include "import/world/zones_at.h"

namespace kestrel::import {

void apply_national_ban(Extract& extract, const Vehicle& vehicle, Report& report) {
  const Vehicle::NationalBan& ban = vehicle.national_ban;
  if (ban.countries.empty()) return;
  std::vector<int64_t> ways;
  IdVector<JunctionId, Coordinate> starts;
  for (const Way& way : extract.ways) {
    if (way.rules.road_class != ban.road_class || way.rules.is_signed_open) continue;
    const std::span<const NodeIndex> nodes = extract.nodes_of(way);
    const auto start = std::ranges::find_if(nodes, [&](NodeIndex node) { return extract.nodes[node].found; });
    if (start == nodes.end()) continue;
    ways.push_back(way.id);
    starts.push_back(extract.nodes[*start].place);
  }
  const std::vector<ZoneId> zones = zones_at(starts);
  std::set<int64_t> banned;
  for (size_t i = 0; i < ways.size(); ++i) {
    if (std::ranges::count(ban.countries, world().zones[zones[i]].country) == 0) continue;
    banned.insert(ways[i]);
    report.skip("ways that their country's law closes to {}", ways[i]);
  }
  std::erase_if(extract.ways, [&](const Way& way) { return banned.contains(way.id); });
}

}  // namespace kestrel::import
