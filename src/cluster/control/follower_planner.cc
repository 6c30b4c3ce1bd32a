#include "cluster/control/follower_planner.h"

#include <algorithm>
#include <map>

namespace kestrel::cluster {
namespace {

// A region has no follower while its new one copies, so only one at a time moves to a safer or lighter node.
constexpr Duration kFollowerMovePeriod = 10s;
constexpr double kLighterFollower = 0.85;
constexpr Duration kPunctualWithin = 3s;

bool can_follow(const Member& node, const OwnerPlanner::Ownership& one) {
  const Member* owner = one.traffic_node();
  return owner != nullptr && &node != owner && !node.node.draining() && !node.report.follows_none() &&
         node.report.state_format() == owner->report.state_format();
}

// The lower, the less likely the two are to be lost together.
int closeness(const Member& node, const Member& owner) {
  return (node.node.zone() == owner.node.zone() ? 2 : 0) + (node.node.machine() == owner.node.machine() ? 1 : 0);
}

bool is_punctual(const Member& node) {
  return std::ranges::all_of(node.report.regions(), [](const pb::RegionReport& one) {
    return one.has_age_ms() && std::cmp_less(one.age_ms(), to_ms(kPunctualWithin));
  });
}

bool has_every_copy(const Member& node) {
  return std::ranges::all_of(node.report.followed(), &pb::FollowerReport::has_lag_ms);
}

}  // namespace

void FollowerPlanner::plan(const Owners& owners, Members nodes, OwnerRoom& room, Instant now) {
  followers_.resize(owners.size());
  std::map<const Member*, double> held;
  std::vector<const OwnerPlanner::Ownership*> largest_first;
  for (const OwnerPlanner::Ownership& one : owners) {
    largest_first.push_back(&one);
    held[one.owner] += one.segments;
  }
  std::ranges::stable_sort(largest_first, std::greater{}, &OwnerPlanner::Ownership::segments);

  // By follower and owner. A node that followed all of one owner's regions would get them all if that were lost.
  std::map<std::pair<const Member*, const Member*>, double> inherited;
  const auto burden = [&](const Member* node, const OwnerPlanner::Ownership& one) {
    const double more = node == followers_[one.region] ? 0 : 2 * one.segments;
    return (held[node] + inherited[{node, one.owner}] + more) / node->threads();
  };
  const auto give = [&](const OwnerPlanner::Ownership& one, const Member* node) {
    followers_[one.region] = node;
    inherited[{node, one.owner}] += one.segments;
    held[node] += one.segments;
    room.set_aside(*node, one.segments);
  };
  // A follower goes before its node is full, so that it leaves the owners some of their slack.
  const auto may_stay = [&](const Member& node, const OwnerPlanner::Ownership& one) {
    return can_follow(node, one) && one.segments <= (room.to_fill(node) + room.to_keep(node)) / 2;
  };
  // A node that follows the region anyway, as under an earlier controller, goes on.
  for (const OwnerPlanner::Ownership* one : largest_first) {
    const Member* const last = std::exchange(followers_[one->region], nullptr);
    // The node to which the region is to move takes its copy as the follower.
    if (std::ranges::count(nodes, one->successor) != 0 && may_stay(*one->successor, *one)) {
      give(*one, one->successor);
      continue;
    }
    const auto stays = std::ranges::find_if(nodes, [&](const Member* node) {
      const bool is_at_work = last != nullptr ? node == last : node->following(one->map, one->region) != nullptr;
      return is_at_work && may_stay(*node, *one);
    });
    if (stays != nodes.end()) give(*one, *stays);
  }

  const bool is_region_moving = std::ranges::any_of(owners, &OwnerPlanner::Ownership::successor);
  for (const OwnerPlanner::Ownership* one : largest_first) {
    const auto fits = [&](const Member* node) {
      return can_follow(*node, *one) && one->segments <= room.to_fill(*node);
    };
    std::vector<const Member*> choices;
    std::ranges::copy_if(nodes, std::back_inserter(choices), fits);
    if (choices.empty()) continue;
    const Member* best = std::ranges::min(
        choices, {}, [&](const Member* node) { return std::pair{closeness(*node, *one->owner), burden(node, *one)}; });
    if (const Member* const present = followers_[one->region]) {
      if (present == one->successor || now < next_move_) continue;
      const int safer_by = closeness(*present, *one->owner) - closeness(*best, *one->owner);
      // Balance comes last, as the copy takes cores from both nodes.
      const bool evens_out = safer_by == 0 && burden(best, *one) < kLighterFollower * burden(present, *one) &&
                             !is_region_moving && is_punctual(*one->owner) && is_punctual(*best) &&
                             has_every_copy(*best);
      if (safer_by <= 0 && !evens_out) continue;
      next_move_ = now + kFollowerMovePeriod;
    }
    give(*one, best);
  }
}

}  // namespace kestrel::cluster
