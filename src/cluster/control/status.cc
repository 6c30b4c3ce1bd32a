#include "cluster/control/status.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "cluster/control/zone_risks.h"

namespace kestrel::cluster {
namespace {

using NodesByName = std::map<std::string, pb::NodeStatus*>;

// Half of the time within which a batch is promised to be in a snapshot.
constexpr Duration kFarBehind = 60s;

pb::NodeStatus describe_node(const Member& member, Instant now) {
  pb::NodeStatus status;
  *status.mutable_node() = member.node;
  status.set_alive(now - member.heard < timers::kDeadAfter);
  status.set_silent_ms(to_ms(now - member.heard));
  status.set_load(status.alive() ? static_cast<float>(member.load()) : 0);
  *status.mutable_report() = member.report;
  status.mutable_report()->clear_regions();
  return status;
}

pb::RegionStatus describe_region(const ReplicaSet& set, const OwnerPlanner::Ownership& owned, NodesByName& nodes) {
  pb::RegionStatus status;
  status.set_region(set.region.value);
  status.set_segments(static_cast<uint32_t>(set.segments));
  status.set_replicas_due(static_cast<uint32_t>(set.replicas_due));
  const auto charge = [&](const Member* member) -> const std::string& {
    pb::NodeStatus& node = *nodes.at(member->node.name());
    node.set_regions(node.regions() + 1);
    node.set_segments(node.segments() + status.segments());
    return member->node.name();
  };
  for (const Holder& holder : set.holders) {
    status.set_load(status.load() + static_cast<float>(set.load_on(*holder.member)));
    *(holder.serving ? status.add_replicas() : status.add_out_of_rotation()) = charge(holder.member);
  }
  status.set_lacks_room(owned.lacks_room);
  const Member* owner = owned.traffic_node();
  if (owner == nullptr) return status;
  status.set_owner(charge(owner));
  if (const pb::RegionReport* report = owner->report_on(set.map, set.region)) {
    status.set_backlog(report->backlog());
    if (report->has_age_ms()) status.set_age_ms(report->age_ms());
  }
  return status;
}

void add_regions(pb::Status& status, const Placement& served, NodesByName& nodes) {
  for (const ReplicaSet& set : served.replicas()) {
    pb::RegionStatus& region = *status.add_regions() = describe_region(set, served.owners()[set.region], nodes);
    if (const Member* follower = served.follower(set.region)) {
      region.set_follower(follower->node.name());
      const pb::FollowerReport* report = follower->following(set.map, set.region);
      if (report != nullptr && report->has_lag_ms()) region.set_follower_lag_ms(report->lag_ms());
    }
    status.set_backlog(status.backlog() + region.backlog());
  }
}

void add_node_problems(pb::Status& status, std::span<const std::string> ingest_urls) {
  for (const pb::NodeStatus& one : status.nodes()) {
    const std::string& name = one.node().name();
    // An ingest node is missed however it went.
    const bool has_left = one.node().draining() || (one.report().stopping() && one.node().role() != pb::INGEST);
    if (!one.alive() && !has_left) {
      status.add_problems(fmt::format("{} has been silent for {} s", name, one.silent_ms() / 1000));
    } else if (one.alive() && !one.report().problem().empty()) {
      status.add_problems(fmt::format("{}: {}", name, one.report().problem()));
    } else if (one.alive() && !one.report().warning().empty()) {
      status.add_problems(fmt::format("{}: {}", name, one.report().warning()));
    }
  }
  for (const std::string& url : ingest_urls) {
    if (std::ranges::none_of(status.nodes(), [&](const pb::NodeStatus& one) { return one.node().url() == url; })) {
      status.add_problems(fmt::format("the ingest node at {} has not been heard from", url));
    }
  }
}

void add_refused_nodes(pb::Status& status, const KnownNodes& roster, Instant now) {
  for (const auto& [name, refused] : roster.too_old()) {
    if (now - refused < timers::kDeadAfter)
      status.add_problems(fmt::format("{} cannot join, as its release is too old; upgrade it", name));
  }
}

void add_link_problems(pb::Status& status) {
  for (const pb::NodeStatus& callee : status.nodes()) {
    std::vector<std::string_view> callers;
    for (const pb::NodeStatus& one : status.nodes()) {
      if (one.alive() && std::ranges::count(one.report().unreachable(), callee.node().url()) != 0) {
        callers.push_back(one.node().name());
      }
    }
    if (callers.empty() || !callee.alive()) continue;
    status.add_problems(fmt::format("{} is running, but cannot be reached at {} from {}", callee.node().name(),
                                    callee.node().url(), fmt::join(callers, ", ")));
  }
}

void add_snapshot_problem(pb::Status& status, Duration since_commit, Duration period) {
  // By then a second leader has had its turn, so it is no passing trouble of one.
  if (since_commit >= 3 * timers::leader_patience(period)) {
    status.add_problems(fmt::format("no snapshot has been committed for {} s", to_ms(since_commit) / 1000));
    return;
  }
  const auto newest = std::ranges::find_if(status.nodes(), [&](const pb::NodeStatus& one) {
    return one.alive() && one.node().role() == pb::INGEST && one.report().snapshot() == status.committed_snapshot();
  });
  if (newest == status.nodes().end() || newest->report().behind_ms() < to_ms(kFarBehind)) return;
  status.add_problems(
      fmt::format("snapshots go on, but a region's traffic is {} s behind", newest->report().behind_ms() / 1000));
}

void add_feed_problems(pb::Status& status) {
  std::string famine;
  for (const pb::NodeStatus& one : status.nodes()) {
    if (!one.alive()) continue;
    const pb::Report& report = one.report();
    if (one.node().role() == pb::INGEST && report.snapshot() == status.committed_snapshot()) famine = report.famine();
    for (const std::string& problem : report.feed_problems()) {
      status.add_problems(fmt::format("{}: {}", one.node().name(), problem));
    }
  }
  if (!famine.empty()) status.add_problems(famine);
}

void add_region_problems(pb::Status& status) {
  const auto query_nodes = std::ranges::count_if(status.nodes(), [](const pb::NodeStatus& one) {
    return one.alive() && one.node().role() == pb::QUERY && !one.node().draining();
  });
  const auto least = std::min<int64_t>(kLeastReplicas, query_nodes);
  const auto note = [&](std::string_view trouble, auto has_it) {
    const auto count = std::ranges::count_if(status.regions(), has_it);
    if (count > 0) status.add_problems(fmt::format("{} of {} regions have {}", count, status.regions_size(), trouble));
  };
  note("no query replica", [](const pb::RegionStatus& one) { return one.replicas().empty(); });
  note("too few query replicas",
       [&](const pb::RegionStatus& one) { return !one.replicas().empty() && one.replicas_size() < least; });
  note("no traffic node", [](const pb::RegionStatus& one) { return one.owner().empty() && !one.lacks_room(); });
  note("no owner with the memory for them, so regions take turns; add traffic nodes or memory",
       [](const pb::RegionStatus& one) { return one.lacks_room(); });
}

}  // namespace

pb::Status describe(const KnownNodes& roster, const Placement* served, const DirectoryOptions& options,
                    std::span<const std::string> members, Instant now) {
  pb::Status status;
  *status.mutable_maps() = roster.maps();
  status.set_level(roster.level());
  NodesByName nodes;
  for (const auto& [name, member] : roster.members()) {
    *(nodes[name] = status.add_nodes()) = describe_node(member, now);
    if (member.node.role() == pb::INGEST) {
      status.set_committed_snapshot(std::max(status.committed_snapshot(), member.report.snapshot()));
    }
  }
  if (served != nullptr) add_regions(status, *served, nodes);
  if (members.empty()) members = options.ingest_urls;
  add_node_problems(status, members);
  add_refused_nodes(status, roster, now);
  add_link_problems(status);
  add_snapshot_problem(status, now - roster.last_commit().value_or(now), options.snapshot_period);
  add_region_problems(status);
  add_feed_problems(status);
  add_zone_warnings(status, roster, members);
  return status;
}

}  // namespace kestrel::cluster
