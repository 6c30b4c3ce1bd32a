#include "cluster/control/zone_risks.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "cluster/control/owner_room.h"
#include "cluster/control/teams.h"

namespace kestrel::cluster {
namespace {

// Beyond this share of their threads, nodes have no time for a burst or a backlog.
constexpr double kMostLoad = 0.9;

using Losses = std::vector<std::string>;

// The live nodes of one role, were one zone lost.
struct Remnant {
  std::vector<const Member*> left;
  size_t lost = 0;
  // The threads that are busy in all zones, and those that would be left.
  double busy = 0;
  double threads = 0;
};

Remnant remnant_of(Members living, pb::Role role, std::string_view zone) {
  Remnant remnant;
  for (const Member* member : living) {
    if (member->node.role() != role) continue;
    remnant.busy += member->load() * member->threads();
    if (member->node.zone() == zone) {
      ++remnant.lost;
    } else if (!member->node.draining()) {
      remnant.left.push_back(member);
      remnant.threads += member->threads();
    }
  }
  return remnant;
}

void note_majority(const Remnant& ingest, std::span<const std::string> members, Losses& losses) {
  const size_t left = std::ranges::count_if(
      ingest.left, [&](const Member* one) { return std::ranges::count(members, one->node.url()) > 0; });
  if (ingest.lost > 0 && 2 * left <= members.size())
    losses.push_back(fmt::format("no majority of ingest nodes ({} of {})", left, members.size()));
}

void note_regions(const Remnant& query, const pb::Status& status, Losses& losses) {
  if (query.lost == 0 || query.left.empty()) return;
  std::set<std::string_view> names;
  for (const Member* member : query.left) names.insert(member->node.name());
  const auto is_left = [&](const std::string& name) { return names.contains(name); };
  Teams::RegionSizes sizes;
  int bare = 0;
  for (const pb::RegionStatus& region : status.regions()) {
    sizes.push_back(region.segments());
    if (!region.replicas().empty() && std::ranges::none_of(region.replicas(), is_left)) ++bare;
  }
  std::ranges::sort(sizes, std::greater{});
  if (bare > 0) losses.push_back(fmt::format("{} of {} regions with no replica", bare, sizes.size()));
  if (!have_room_for(query.left, sizes)) losses.emplace_back("no room for the map");
}

void note_capacity(const Remnant& nodes, std::string_view role, Losses& losses) {
  if (nodes.lost == 0) return;
  if (nodes.left.empty()) {
    losses.push_back(fmt::format("no {} node", role));
  } else if (nodes.busy > kMostLoad * nodes.threads) {
    losses.push_back(fmt::format("{} nodes with a load of {:.0f}%", role, 100 * nodes.busy / nodes.threads));
  }
}

void note_memory(const Remnant& traffic, const OwnerRoom& room, const pb::Status& status, Losses& losses) {
  if (traffic.lost == 0 || traffic.left.empty()) return;
  std::vector<double> sizes;
  for (const pb::RegionStatus& region : status.regions()) sizes.push_back(region.segments());
  if (const double share = room.share_that_fits(traffic.left, std::move(sizes)); share < 1)
    losses.push_back(fmt::format("traffic nodes with memory for {}% of the map", static_cast<int>(100 * share)));
}

}  // namespace

void add_zone_warnings(pb::Status& status, const KnownNodes& roster, std::span<const std::string> members) {
  std::vector<const Member*> living;
  std::set<std::string_view> zones;
  for (const pb::NodeStatus& one : status.nodes()) {
    if (!one.alive()) continue;
    living.push_back(&roster.members().at(one.node().name()));
    if (!one.node().zone().empty()) zones.insert(one.node().zone());
  }
  const OwnerRoom room{roster};
  for (const std::string_view zone : zones) {
    const Remnant query = remnant_of(living, pb::QUERY, zone);
    Losses losses;
    note_majority(remnant_of(living, pb::INGEST, zone), members, losses);
    note_regions(query, status, losses);
    note_capacity(query, "query", losses);
    const Remnant traffic = remnant_of(living, pb::TRAFFIC, zone);
    note_capacity(traffic, "traffic", losses);
    note_memory(traffic, room, status, losses);
    if (!losses.empty())
      status.add_warnings(fmt::format("losing zone {} would leave {}", zone, fmt::join(losses, "; ")));
  }
}

}  // namespace kestrel::cluster
