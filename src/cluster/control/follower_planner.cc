#include "cluster/control/follower_planner.h"

#include <algorithm>
#include <map>

namespace kestrel::cluster {
namespace {

// A region has no follower while its new one copies, so only one at a time moves to a safer node.
constexpr Duration kFollowerMovePeriod = 10s;

bool can_follow(const Member& node, const OwnerPlanner::Ownership& one) {
  const Member* owner = one.traffic_node();
  return owner != nullptr && &node != owner && !node.node.draining() && !node.report.follows_none() &&
         node.report.state_format() == owner->report.state_format();
}

// The lower, the less likely the two are to be lost together.
int closeness(const Member& node, const Member& owner) {
  return (node.node.zone() == owner.node.zone() ? 2 : 0) + (node.node.machine() == owner.node.machine() ? 1 : 0);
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

  const auto give = [&](const OwnerPlanner::Ownership& one, const Member* node) {
    followers_[one.region] = node;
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

  for (const OwnerPlanner::Ownership* one : largest_first) {
    const auto fits = [&](const Member* node) {
      return can_follow(*node, *one) && one->segments <= room.to_fill(*node);
    };
    std::vector<const Member*> choices;
    std::ranges::copy_if(nodes, std::back_inserter(choices), fits);
    if (choices.empty()) continue;
    const Member* best = std::ranges::min(choices, {}, [&](const Member* node) {
      return std::pair{closeness(*node, *one->owner), (held[node] + one->segments) / node->threads()};
    });
    if (const Member* const present = followers_[one->region]) {
      if (present == one->successor || now < next_move_ ||
          closeness(*best, *one->owner) >= closeness(*present, *one->owner))
        continue;
      next_move_ = now + kFollowerMovePeriod;
    }
    give(*one, best);
  }
}

}  // namespace kestrel::cluster
