#include "cluster/control/zone_risks.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "cluster/control/teams.h"

namespace kestrel::cluster {
namespace {

// Beyond this share of their threads, nodes have no time for a burst or a backlog.
constexpr double kMostLoad = 0.9;
// A follower takes about this share of the CPU that an owner does.
constexpr double kFollowersCost = 0.85;
// Less than this is within the noise of a machine that other programs keep busy.
constexpr double kLeastCoresMissed = 0.1;

using Losses = std::vector<std::string>;

// The live nodes of one role, were some lost.
struct Remnant {
  std::vector<const Member*> left;
  std::vector<const Member*> lost;
  // The threads that are busy in all zones, and those that would be left.
  double busy = 0;
  double threads = 0;
};

Remnant remnant_of(Members living, pb::Role role, const auto& is_lost) {
  Remnant remnant;
  for (const Member* member : living) {
    if (member->node.role() != role) continue;
    remnant.busy += member->load() * member->threads();
    if (is_lost(*member)) {
      remnant.lost.push_back(member);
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
  if (!ingest.lost.empty() && 2 * left <= members.size())
    losses.push_back(fmt::format("no majority of ingest nodes ({} of {})", left, members.size()));
}

void note_regions(const Remnant& query, const pb::Status& status, Losses& losses) {
  if (query.lost.empty() || query.left.empty()) return;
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
  if (nodes.lost.empty()) return;
  if (nodes.left.empty()) {
    losses.push_back(fmt::format("no {} node", role));
  } else if (nodes.busy > kMostLoad * nodes.threads) {
    losses.push_back(fmt::format("{} nodes with a load of {:.0f}%", role, 100 * nodes.busy / nodes.threads));
  }
}

// The rest of its process's CPU goes to followers, which would give way.
double cores_of_owners(const Member& node) {
  const double owned = node.report.regions_size();
  return owned == 0 ? 0 : node.report.cores() * owned / (owned + kFollowersCost * node.report.followed_size());
}

// The threads of a node say little, as an ingest node, other programs and the host take from the same cores.
void note_cores(const Remnant& traffic, Losses& losses) {
  double needed = 0;
  double available = 0;
  for (const Member* node : traffic.left) {
    if (!node->report.has_idle_cores()) return;
    needed += cores_of_owners(*node);
    available += std::min<double>(node->threads(), node->report.cores() + node->report.idle_cores());
  }
  for (const Member* node : traffic.lost) {
    needed += cores_of_owners(*node);
    const auto is_beside = [&](const Member* other) { return other->node.machine() == node->node.machine(); };
    if (std::ranges::any_of(traffic.left, is_beside)) available += node->report.cores();
  }
  if (needed > available + kLeastCoresMissed)
    losses.push_back(fmt::format("traffic nodes with {:.1f} of the {:.1f} cores that they need", available, needed));
}

void note_room(const Remnant& traffic, const OwnerRoom& room, const std::vector<double>& sizes, Losses& losses) {
  if (traffic.lost.empty() || traffic.left.empty()) return;
  if (const double share = room.share_that_fits(traffic.left, sizes); share < 1)
    losses.push_back(fmt::format("traffic nodes with memory for {}% of the map", static_cast<int>(100 * share)));
  note_cores(traffic, losses);
}

Losses losses_without(const Member& node, Members living, const OwnerRoom& room, const std::vector<double>& sizes) {
  Losses losses;
  if (node.node.role() != pb::TRAFFIC || node.node.draining()) return losses;
  note_room(remnant_of(living, pb::TRAFFIC, [&](const Member& one) { return &one == &node; }), room, sizes, losses);
  return losses;
}

}  // namespace

std::vector<std::string> indispensable_among(Members living, const OwnerRoom& room,
                                             const std::vector<double>& region_segments) {
  std::vector<std::string> names;
  for (const Member* node : living) {
    if (!losses_without(*node, living, room, region_segments).empty()) names.push_back(node->node.name());
  }
  return names;
}

void add_zone_warnings(pb::Status& status, const KnownNodes& roster, std::span<const std::string> members) {
  std::vector<const Member*> living;
  std::set<std::string_view> zones;
  for (const pb::NodeStatus& one : status.nodes()) {
    if (!one.alive()) continue;
    living.push_back(&roster.members().at(one.node().name()));
    if (!one.node().zone().empty()) zones.insert(one.node().zone());
  }
  const OwnerRoom room{roster};
  std::vector<double> sizes;
  for (const pb::RegionStatus& region : status.regions()) sizes.push_back(region.segments());
  for (const Member* node : living) {
    if (!node->node.zone().empty()) continue;
    if (const Losses losses = losses_without(*node, living, room, sizes); !losses.empty())
      status.add_warnings(fmt::format("losing {} would leave {}", node->node.name(), fmt::join(losses, "; ")));
  }
  for (const std::string_view zone : zones) {
    const auto is_in_zone = [zone](const Member& one) { return one.node.zone() == zone; };
    const Remnant query = remnant_of(living, pb::QUERY, is_in_zone);
    Losses losses;
    note_majority(remnant_of(living, pb::INGEST, is_in_zone), members, losses);
    note_regions(query, status, losses);
    note_capacity(query, "query", losses);
    const Remnant traffic = remnant_of(living, pb::TRAFFIC, is_in_zone);
    note_capacity(traffic, "traffic", losses);
    note_room(traffic, room, sizes, losses);
    if (!losses.empty())
      status.add_warnings(fmt::format("losing zone {} would leave {}", zone, fmt::join(losses, "; ")));
  }
}

}  // namespace kestrel::cluster
