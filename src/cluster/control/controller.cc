#include "cluster/control/controller.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/hash.h"
#include "cluster/control/status.h"
#include "cluster/control/zone_risks.h"

namespace kestrel::cluster {
namespace {

constexpr Duration kLongestGathering = 5s;
// Each new layout goes to every node, so a large cluster gets them less often.
constexpr Duration kPlanPeriod = 100ms;
constexpr Duration kPlanPeriodForEachNode = 1ms;
constexpr Duration kRiskCheckPeriod = 15s;
// The feature level waits as long for a silent node.
constexpr Duration kInheritedFor = 10min;

StagingLoad staging_load(const Placement& placement, Members living) {
  StagingLoad load;
  for (const ReplicaSet& set : placement.replicas()) {
    load.map_segments += set.segments;
    load.held_segments += set.segments * static_cast<double>(set.counted());
  }
  for (const Member* member : living) load.threads += member->node.role() == pb::QUERY ? member->threads() : 0;
  return load;
}

}  // namespace

Controller::Controller(const DirectoryOptions& options, KnownNodes& roster, const ClusterView& last, Instant now)
    : options_(options),
      roster_(roster),
      maps_(roster, last.layout().map()),
      took_over_(now),
      in_service_(last.servable_snapshot()),
      last_tick_(now),
      next_plan_(now + timers::kHeartbeatRound),
      gather_until_(last.servable_snapshot() == 0 ? now + kLongestGathering : now) {
  roster_.forget_roll_calls();
  for (const pb::Node& node : last.layout().silent()) {
    if (last.level() != 0 && node.role() != pb::INGEST) (inherited_[node.name()] = node).set_level(last.level());
  }
  forget_inherited(now);
}

void Controller::forget_inherited(Instant now) {
  std::erase_if(inherited_, [&](const auto& entry) {
    const bool has_risen = std::max(entry.second.level(), roster_.level()) >= options_.level;
    return has_risen || now - took_over_ > kInheritedFor || roster_.members().contains(entry.first);
  });
}

void Controller::tick(uint64_t term, Instant now) {
  // Another leader has published since, and may have had later orders. A command that still waits repeats its own.
  if (std::exchange(term_, term) != term) drains_.clear();
  forget_inherited(now);
  const bool planning = is_ready_to_plan(now);
  if (planning) plan(now);
  is_minoritys_plan_ = !hears_majority_ || (is_minoritys_plan_ && !planning);
  if (!planning && view_.empty()) return;
  follow_service();
  const bool switched = maps_.follow_service(in_service_);
  update_view(term, planning || switched);
}

void Controller::follow_service() {
  for (const Member* member : living_) in_service_ = std::max(in_service_, member->report.in_service());
}

bool Controller::is_ready_to_plan(Instant now) {
  // When this node has been paused, or hears nobody, it is more likely at fault than all the others at once.
  const bool was_paused = now - std::exchange(last_tick_, now) > timers::kHeartbeatRound;
  const bool is_cut_off =
      living_.size() > 2 && std::ranges::none_of(roster_.members(), [&](const auto& entry) {
        return entry.first != options_.self.name() && now - entry.second.heard < timers::kHeartbeatRound;
      });
  if (was_paused || is_cut_off) wait_for_reports(now);

  // The first nodes of a new cluster would otherwise be given every region, only to hand most of them over.
  if (view_.empty() && now < gather_until_ &&
      std::exchange(gathered_, roster_.members().size()) != roster_.members().size()) {
    wait_for_reports(now);
  }
  return now >= next_plan_;
}

void Controller::plan(Instant now) {
  const std::vector<const Member*> before = std::exchange(living_, roster_.call_roll(now, drained()));
  sick_.observe(living_, now);
  roster_.take_verdicts_of(options_.self.name());
  for (const Member* member : before) {
    if (!member->alive) spdlog::warn("{} has gone silent", member->node.name());
  }
  for (const Member* member : living_) {
    if (member->newcomer) spdlog::info("{} is at {}", member->node.name(), member->node.url());
  }
  follow_service();
  maps_.plan(living_, in_service_, !hears_majority_, now);
  if (const Placement* served = maps_.find(maps_.served())) {
    const Duration wanted =
        options_.calm_period.value_or(std::min(period_for(staging_load(*served, living_)), timers::kMaxSnapshotPeriod));
    if (std::exchange(calm_period_, wanted) != wanted && wanted > options_.snapshot_period)
      spdlog::info("while all is calm, snapshots come every {} s", to_seconds(wanted));
    if (now >= next_risk_check_) {
      std::vector<double> sizes;
      for (const OwnerPlanner::Ownership& one : served->owners()) sizes.push_back(one.segments);
      indispensable_ = indispensable_among(living_, OwnerRoom{roster_}, sizes);
      next_risk_check_ = now + kRiskCheckPeriod;
    }
  }
  next_plan_ = now + std::max<Duration>(kPlanPeriod, kPlanPeriodForEachNode * std::ssize(living_));
}

std::set<std::string> Controller::drained() const {
  if (roster_.saved_drained()) return with_drains(*roster_.saved_drained(), drains_);
  // Every ingest node has restarted, and no majority has said yet what is stored.
  std::set<std::string> names;
  for (const auto& [name, member] : roster_.members()) {
    if (member.says_drained) names.insert(name);
    // That disk may be old, so its word takes no node out of service.
    // The leader's own counts as if it had opened before the first plan.
    const bool is_own = name == options_.self.name();
    for (const std::string& named : member.report.drained()) {
      const auto node = roster_.members().find(named);
      if (node == roster_.members().end()) continue;
      if (node->second.report.regions().empty() || (is_own && node->second.came_empty)) names.insert(named);
    }
  }
  return with_drains(std::move(names), drains_);
}

pb::Layout Controller::layout() const {
  pb::Layout layout;
  for (const Member* member : living_) (*layout.add_nodes() = member->node).set_team(maps_.team_of(*member));
  for (const std::string& name : drained()) layout.add_drained(name);
  for (const auto& [name, member] : roster_.members()) {
    if (member.alive || member.node.draining() || member.report.stopping()) continue;
    pb::Node& silent = *layout.add_silent();
    silent.set_name(name);
    silent.set_role(member.node.role());
    silent.set_url(member.node.url());
  }
  // A cluster that has just lost nodes needs all the others, and those resend to the lost.
  if (layout.silent().empty()) layout.set_avoided(sick_.avoided());
  for (const std::string& name : indispensable_) layout.add_indispensable(name);
  maps_.write(layout);
  return layout;
}

void Controller::update_view(uint64_t term, bool planned) {
  pb::View wire;
  wire.set_term(term);
  wire.set_sequence(++sequence_);
  wire.set_controller(options_.self.url());
  wire.set_servable_snapshot(in_service_);
  wire.set_level(roster_.level());
  wire.set_from_minority(is_minoritys_plan_);
  if (planned) wire.set_layout(layout().SerializeAsString());
  wire.set_layout_hash(planned ? hash64(wire.layout()) : view_.layout_hash());
  for (const Member* member : living_) {
    wire.mutable_loads()->push_back(static_cast<char>(static_cast<uint8_t>(std::min(255.0, member->load() * 100))));
  }
  view_ = ClusterView::from(std::move(wire), view_).value();
}

Result<pb::DrainResponse> Controller::drain(const pb::DrainRequest& request) {
  const std::string& name = request.node();
  if (view_.empty()) return error(Code::kUnavailable, "the leader has only just taken over");
  if (const Result<> sound = check_drain(name, request.undo()); !sound) return error_of(sound);
  pb::DrainResponse response;
  response.set_as_of(roster_.drained_as_of());
  response.set_outdated(request.has_as_of() && request.as_of() < response.as_of());
  if (response.outdated()) return response;
  drains_[name] = !request.undo();
  response.set_regions_left(view_.regions_of(name).size());
  const bool agrees = roster_.saved_drained() && roster_.saved_drained()->contains(name) != request.undo();
  response.set_saved(agrees && hears_majority_ && !is_minoritys_plan_);
  return response;
}

Result<> Controller::check_drain(const std::string& name, bool undo) const {
  const std::set<std::string> already = drained();
  if (already.contains(name) || (undo && drains_.contains(name))) return {};
  const auto known = roster_.members().find(name);
  if (known == roster_.members().end()) {
    if (inherited_.contains(name)) return {};
    return error(Code::kNotFound, "no node is named '{}'; `kestrel status` lists them", name);
  }
  const pb::Role role = known->second.node.role();
  if (role == pb::INGEST) {
    return error(Code::kInvalidArgument,
                 "{} is an ingest node, which holds no regions; change the store's members instead", name);
  }
  // A silent query node may still be answering. A silent traffic node's regions have gone to others.
  if (undo || (role == pb::TRAFFIC && !known->second.alive)) return {};
  std::vector<const Member*> successors = workers_among(living_, role, key_of_map(maps_.served()));
  std::erase_if(successors, [&](const Member* one) {
    return one->node.name() == name || already.contains(one->node.name()) || one->report.stopping();
  });
  if (successors.empty()) {
    return error(Code::kFailedPrecondition, "no other node can take {}'s regions; start one first", name);
  }
  const auto fits = [&](const Teams::RegionSizes& sizes) {
    return role == pb::QUERY ? have_room_for(successors, sizes)
                             : OwnerRoom{roster_}.share_that_fits(successors, sizes) == 1;
  };
  if (std::ranges::all_of(maps_.region_sizes(), fits)) return {};
  return error(Code::kFailedPrecondition, "the other {} nodes have no room for {}'s regions; start one first",
               role == pb::QUERY ? "query" : "traffic", name);
}

pb::Status Controller::status(Instant now, std::span<const std::string> members) const {
  pb::Status status = describe(roster_, maps_.find(maps_.served()), options_, members, now);
  for (pb::NodeStatus& one : *status.mutable_nodes()) {
    const pb::Node* seen = view_.find(one.node().name());
    one.mutable_node()->set_team(seen == nullptr ? 0 : seen->team());
  }
  for (const auto& [name, node] : inherited_) {
    if (roster_.members().contains(name)) continue;
    pb::NodeStatus& one = *status.add_nodes();
    (*one.mutable_node() = node).set_draining(drained().contains(name));
    one.set_silent_ms(to_ms(now - took_over_));
  }
  for (std::string& line : sick_.describe()) status.add_problems(std::move(line));
  status.set_map(maps_.answering(in_service_));
  status.set_map_progress(maps_.progress(living_, in_service_));
  status.set_controller(options_.self.name());
  status.set_servable_snapshot(in_service_);
  return status;
}

}  // namespace kestrel::cluster
