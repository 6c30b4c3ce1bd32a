#include "ingest/operator.h"

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "client/methods.h"
#include "snapshot/map_history.h"
#include "snapshot/methods.h"
#include "snapshot/overrides/overrides.h"

namespace kestrel::ingest {
namespace {

constexpr size_t kNames = 6;
constexpr std::string_view kMap = "the map";

}  // namespace

Operator::Operator(SimulatedCluster& cluster) : cluster_(cluster) {
  cluster.world.run_for(10s);
  snapshot::pb::OrderMapRequest stage;
  stage.set_stage(SimulatedCluster::next_map().id());
  value_or_fail(cluster.call(any_node(), snapshot::kOrderMap, stage));
  cluster.place_both_maps(false);
  cluster.world.run_for(10s);
}

const simulation::Machine& Operator::any_node() const {
  return *cluster_.ingest[cluster_.world.random().below(cluster_.ingest.size())];
}

void Operator::give_an_order() {
  auto& random = cluster_.world.random();
  const size_t block = random.below(kNames);
  const std::string name = fmt::format("block {}", block);
  if (random.chance(0.2)) {
    snapshot::pb::OrderMapRequest request;
    random.chance(0.5) ? request.set_roll_back(true) : request.set_switch_to(SimulatedCluster::next_map().id());
    send(std::string{kMap}, request.switch_to(), snapshot::kOrderMap, request);
  } else if (random.chance(0.4)) {
    v1::RemoveOverrideRequest request;
    request.set_name(name);
    send(name, "", client::kRemoveOverride, request);
  } else {
    const map::Map& map = SimulatedCluster::map();
    v1::SetOverrideRequest request;
    request.set_name(name);
    request.set_note(fmt::format("order {}", registers_[name].states.size()));
    request.set_duration_s(3600);
    random.chance(0.5) ? request.set_close(true) : request.set_speed_kmh(20);
    request.mutable_roads()->add_ways(map.road(map.segment(SimulatedCluster::street(block)).road).osm_way);
    send(name, request.note(), client::kSetOverride, request);
  }
}

// Some are held up on their way, so that the caller gives up and only the late copy arrives.
template <typename In, typename Out>
void Operator::send(const std::string& name, std::string state, const net::Method<In, Out>& method, In request) {
  simulation::World& world = cluster_.world;
  const Result<v1::DrawVersionResponse> drawn = cluster_.call(any_node(), client::kDrawVersion, {});
  if (!drawn) return;
  request.set_version(drawn->version());
  Register& held = registers_[name];
  held.states.push_back(std::move(state));
  const size_t number = held.states.size() - 1;
  const auto note = [&held, number](const Result<Out>& reply) {
    if (reply) held.acknowledged = std::max(held.acknowledged, number);
  };
  if (world.random().chance(0.8)) note(cluster_.call(any_node(), method, request));
  const Duration lateness = world.between(0s, world.random().chance(0.5) ? Duration{20s} : kLatestCopy);
  cluster_.query->after(lateness, [this, &method, request, note] {
    net::call(*cluster_.query, any_node().url(), method, request, 10s, note);
  });
}

std::string Operator::state_of(const std::string& name) const {
  const snapshot::SnapshotPtr newest = cluster_.newest();
  if (name == kMap) return std::string{snapshot::next_map(newest->manifest)};
  const snapshot::pb::Override* held = snapshot::find_override(newest->manifest.overrides(), name);
  return held != nullptr && snapshot::is_active(*held) ? held->about().note() : "";
}

void Operator::check_newest_snapshot() {
  for (auto& [name, held] : registers_) {
    const std::string state = state_of(name);
    const auto allowed = std::span{held.states}.subspan(held.reached);
    const auto found = std::ranges::find(allowed, state);
    ASSERT_TRUE(found != allowed.end()) << fmt::format("{} is '{}', and none of {}", name, state, allowed);
    held.reached += found - allowed.begin();
  }
}

void Operator::check_that_all_has_arrived() {
  size_t acknowledged = 0;
  for (auto& [name, held] : registers_) {
    held.reached = std::max(held.reached, held.acknowledged);
    acknowledged += held.acknowledged;
  }
  EXPECT_GT(acknowledged, 0);
  check_newest_snapshot();
}

}  // namespace kestrel::ingest
