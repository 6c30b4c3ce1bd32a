#include "cluster/control/map_planner.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/outsider.h"

namespace kestrel::cluster {
namespace {

// For calls that are under way, and callers whose view is a little old.
constexpr Duration kLinger = 5s;
// How long nodes that lack the map may hold up a switch.
constexpr Duration kSpreadPatience = 20s;
constexpr size_t kMostNamed = 5;

std::vector<const Member*> insiders_among(Members living) {
  std::vector<const Member*> insiders{living.begin(), living.end()};
  std::erase_if(insiders, [](const Member* member) { return is_outsider(member->node, member->report); });
  return insiders;
}

std::vector<std::string> names_lacking(Members living, const std::string& map_id) {
  std::vector<std::string> names;
  for (const Member* member : living) {
    if (!member->has(key_of_map(map_id))) names.push_back(member->node.name());
  }
  return names;
}

// Most ingest nodes, and half of each other role.
bool have_enough(Members living, MapKey map) {
  return std::ranges::all_of(std::array{pb::INGEST, pb::TRAFFIC, pb::QUERY}, [&](pb::Role role) {
    const size_t all = std::ranges::count(living, role, [](const Member* member) { return member->node.role(); });
    return 2 * workers_among(living, role, map).size() >= all + (role == pb::INGEST ? 1 : 0);
  });
}

std::string spreading(Members all, const std::string& map_id) {
  const std::vector<const Member*> living = insiders_among(all);
  std::vector<std::string> names = names_lacking(living, map_id);
  if (names.empty()) return {};
  const size_t lacking = names.size();
  names.resize(std::min(lacking, kMostNamed));
  return fmt::format("map {} has reached {} of {} nodes; waiting for {}{}", map_id, living.size() - lacking,
                     living.size(), fmt::join(names, ", "), lacking > kMostNamed ? " and more" : "");
}

Teams::RegionSizes sizes_of(const Placement& placement) {
  Teams::RegionSizes sizes;
  for (const ReplicaSet& set : placement.replicas()) sizes.push_back(set.segments);
  std::ranges::sort(sizes, std::greater{});
  return sizes;
}

}  // namespace

void MapPlanner::plan(Members living, SnapshotId in_service, bool is_cut_off, Instant now) {
  const pb::Maps& maps = roster_.maps();
  keep_placed(maps.committed(), now);
  if (served_.empty()) served_ = answering(in_service);
  if (in_service > 0) keep_placed(served_, now);
  if (in_service == 0 || !placed_.contains(served_)) served_ = maps.committed();
  if (has_spread(insiders_among(living), now) || placed_.contains(maps.wanted())) keep_placed(maps.wanted(), now);
  std::erase_if(placed_, [&](const auto& entry) { return now - entry.second.last_needed > kLinger; });
  Team awaited;
  for (auto& [id, placed] : placed_) {
    Team own = placed.placement.observe(living, in_service, now);
    if (id == served_) awaited = std::move(own);
  }
  if (!placed_.empty()) teams_.plan(living, awaited, region_sizes(), is_cut_off, now);
  for (auto& [id, placed] : placed_) placed.placement.plan(living, teams_, now);
  plan_owners(living, now);
}

// The map that is being sealed has the first claim on the owners' memory, and its followers the last. During a switch
// there are none: the other map's owners take their memory and their cores.
void MapPlanner::plan_owners(Members living, Instant now) {
  OwnerRoom room{roster_};
  for (const bool is_committed : {true, false}) {
    for (auto& [id, placed] : placed_) {
      if (is_committed == (id == roster_.maps().committed()))
        placed.placement.plan_owners(living, room, is_committed, now);
    }
  }
  for (auto& [id, placed] : placed_) {
    const bool are_wanted = roster_.level() >= kFollowersLevel && placed_.size() == 1;
    placed.placement.plan_followers(living, room, are_wanted, now);
  }
}

bool MapPlanner::follow_service(SnapshotId in_service) {
  const pb::Maps& maps = roster_.maps();
  if (served_ == maps.committed() || in_service < maps.switched_at() || !placed_.contains(maps.committed()))
    return false;
  served_ = maps.committed();
  spdlog::info("calls now go to map {}", served_);
  return true;
}

const std::string& MapPlanner::answering(SnapshotId in_service) const {
  const pb::Maps& maps = roster_.maps();
  if (!served_.empty() && served_ != maps.committed()) return served_;
  return in_service < maps.switched_at() ? maps.previous() : maps.committed();
}

const Placement* MapPlanner::find(const std::string& map_id) const {
  const auto found = placed_.find(map_id);
  return found == placed_.end() ? nullptr : &found->second.placement;
}

void MapPlanner::keep_placed(const std::string& map_id, Instant now) {
  if (const auto found = placed_.find(map_id); found != placed_.end()) {
    found->second.last_needed = now;
  } else if (const pb::MapShape* shape = roster_.shape_of(map_id)) {
    placed_.emplace(map_id, Placed{{*shape, now}, now});
  }
}

// Placing it sooner would give all its regions to the first few nodes.
bool MapPlanner::has_spread(Members living, Instant now) {
  const std::string& wanted = roster_.maps().wanted();
  if (wanted.empty() || !have_enough(living, key_of_map(wanted))) {
    enough_since_.reset();
    return false;
  }
  enough_since_ = enough_since_.value_or(now);
  return names_lacking(living, wanted).empty() || now - *enough_since_ > kSpreadPatience;
}

std::vector<Teams::RegionSizes> MapPlanner::region_sizes() const {
  std::vector<Teams::RegionSizes> maps;
  maps.reserve(placed_.size());
  for (const auto& [id, placed] : placed_) maps.push_back(sizes_of(placed.placement));
  return maps;
}

void MapPlanner::write(pb::Layout& layout) const {
  layout.set_map(served_);
  for (const auto& [id, placed] : placed_) {
    if (id == served_) {
      placed.placement.write(*layout.mutable_regions());
      continue;
    }
    pb::OtherMap& other = *layout.add_other_maps();
    other.set_map(id);
    other.set_ready(id == roster_.maps().wanted() && placed.placement.is_ready());
    placed.placement.write(*other.mutable_regions());
  }
}

std::string MapPlanner::progress(Members living, SnapshotId in_service) const {
  const pb::Maps& maps = roster_.maps();
  if (answering(in_service) != maps.committed())
    return fmt::format("the first snapshot of map {} is spreading", maps.committed());
  if (maps.wanted().empty()) return maps.staged().empty() ? "" : spreading(living, maps.staged());
  const Placement* next = find(maps.wanted());
  if (next == nullptr) return spreading(living, maps.wanted());
  if (next->do_owners_lack_room())
    return fmt::format("the traffic nodes have no room for map {} as well; start more, or roll back", maps.wanted());
  for (const auto* member : living) {
    if (!member->report.week_awaited().empty()) return member->report.week_awaited();
  }
  if (next->is_ready()) return fmt::format("traffic is being carried over to map {}", maps.wanted());
  if (!have_room_for(workers_among(living, pb::QUERY, key_of_map(maps.wanted())), sizes_of(*next))) {
    return fmt::format("the query nodes have no room for map {}; start more, raise --max-segments, or roll back",
                       maps.wanted());
  }
  return fmt::format("query nodes are loading {} of the {} regions of map {}", next->unsettled(),
                     next->replicas().size(), maps.wanted());
}

}  // namespace kestrel::cluster
