#include "cluster/simulated_cluster.h"

#include <algorithm>
#include <numeric>

#include "cluster/share.h"

namespace kestrel::cluster {
namespace {

using simulation::Machine;

constexpr Duration kLoadingTime = 1s;
constexpr Duration kCallPeriod = 250ms;
constexpr int kThreads = 4;

std::string name_of(pb::Role role, int index) {
  return fmt::format("{}-{}", role == pb::INGEST ? "ingest" : role == pb::TRAFFIC ? "traffic" : "query", index);
}

}  // namespace

// A node that does as its view says, taking a second over each region.
class SimulatedCluster::Program {
 public:
  Program(SimulatedCluster& cluster, Machine& machine, const DirectoryOptions& options)
      : directory(machine, machine.router(), options),
        cluster_(cluster),
        conditions_(cluster.conditions[options.self.name()]) {
    directory.on_change([this](const ViewPtr& view) { follow(*view); });
    directory.add_reporter([this](pb::Report& report) { fill(report); });
    directory.learn_members_from([this] { return cluster_.members; });
  }

  bool holds(RegionId region) const {
    return ready_at_.contains(region) && ready_at_.at(region) <= cluster_.world.now();
  }

  Directory directory;

 private:
  void follow(const ClusterView& view) {
    if (std::exchange(followed_, view.layout_hash()) == view.layout_hash()) return;
    std::vector<RegionId> mine = directory.view()->regions_of(directory.self().name());
    for (const RegionId region : IdRange<RegionId>{RegionId{0}, RegionId{view.region_count()}}) {
      const pb::Node* stand_in = view.stand_in(region, {});
      if (stand_in != nullptr && stand_in->name() == directory.self().name()) mine.push_back(region);
    }
    std::erase_if(ready_at_, [&](const auto& entry) { return !std::ranges::binary_search(mine, entry.first); });
    const bool is_in_turn = cluster_.shape_.loading_a_segment > 0s && directory.self().role() == pb::QUERY;
    const Instant ready_at = is_in_turn ? Instant::max() : cluster_.world.now() + kLoadingTime;
    for (const RegionId region : mine) {
      if (ready_at_.emplace(region, ready_at).second) count_move(region);
    }
    if (is_in_turn) load_in_turn(mine);
    write_share(view);
  }

  void count_move(RegionId region) {
    ++cluster_.moves;
    if (directory.self().role() != pb::QUERY) return;
    const uint32_t segments = cluster_.options_.region_segments[region.value];
    cluster_.loaded_segments += segments;
    if (std::ranges::count(directory.last_share().regions(), region.value) == 0) cluster_.fetched_segments += segments;
  }

  void write_share(const ClusterView& view) {
    if (directory.self().role() != pb::QUERY) return;
    if (std::optional<pb::Share> share = share_to_keep(view, directory.self().name())) conditions_.share = *share;
  }

  void load_in_turn(std::vector<RegionId> regions) {
    std::erase_if(regions, [&](RegionId region) { return holds(region); });
    std::ranges::stable_sort(regions, {}, [&](RegionId region) { return ready_at_[region]; });
    for (Instant done = cluster_.world.now(); const RegionId region : regions) {
      done += cluster_.shape_.loading_a_segment * cluster_.options_.region_segments[region.value];
      done = ready_at_[region] = std::min(done, ready_at_[region]);
    }
  }

  void fill(pb::Report& report) {
    const Instant now = cluster_.world.now();
    report.set_warning(conditions_.warning);
    if (!conditions_.matcher_stuck) conditions_.matched_at = now;
    report.set_hops_per_second(static_cast<float>(conditions_.hops_per_second));
    report.set_problem(conditions_.problem);
    report.set_cores(conditions_.cores);
    if (conditions_.idle_cores) report.set_idle_cores(*conditions_.idle_cores);
    report.set_stopping(conditions_.stopping);
    if (directory.self().role() == pb::INGEST) play_publisher(report);
    const Instant committed = std::min(now, cluster_.commits_until);
    report.set_snapshot(std::max(Duration{0}, (committed + timers::kLease - conditions_.staging).time_since_epoch()) /
                        kSnapshotPeriod);
    report.set_in_service(std::max(Duration{0}, (now - Conditions{}.staging).time_since_epoch()) / kSnapshotPeriod);
    if (conditions_.disk != Conditions::Disk::kConfirmed) report.clear_snapshot();
    if (conditions_.disk == Conditions::Disk::kOpening) report.clear_drained();
    for (const auto& [region, ready_at] : ready_at_) {
      if (!holds(region)) continue;
      pb::RegionReport& one = *report.add_regions();
      one.set_region(region.value);
      one.set_load(static_cast<float>(conditions_.load[region] + conditions_.matching[region]));
      if (conditions_.backlog.contains(region)) one.set_backlog(conditions_.backlog.at(region));
      one.set_matched(conditions_.reads_on ? to_ms(now.time_since_epoch()) : conditions_.replaying.count(region));
      if (conditions_.is_restoring || conditions_.restoring.contains(region)) continue;
      one.set_age_ms(to_ms(now - conditions_.matched_at + conditions_.behind + conditions_.behind_in[region]));
    }
    if (directory.self().role() != pb::QUERY && cluster_.shape_.owner_bytes > 0)
      measure(*report.mutable_owner_memory());
    if (cluster_.shape_.has_followers) play_followers(report);
  }

  void play_followers(pb::Report& report) const {
    report.set_cluster_level(kFollowersLevel);
    report.set_state_format(conditions_.state_format);
    report.set_follows_none(conditions_.follows_none);
    const ViewPtr view = directory.view();
    for (const RegionId region : IdRange<RegionId>{RegionId{0}, RegionId{view->region_count()}}) {
      if (view->follower(region) == nullptr || view->follower(region)->name() != directory.self().name()) continue;
      pb::FollowerReport& one = *report.add_followed();
      one.set_map(key_of_map(view->layout().map()).value);
      one.set_region(region.value);
      if (conditions_.has_copies) one.set_lag_ms(to_ms(conditions_.follower_lag));
    }
  }

  void measure(pb::OwnerMemory& memory) const {
    for (const auto& [region, ready_at] : ready_at_)
      memory.set_segments(memory.segments() + cluster_.options_.region_segments[region.value]);
    if (memory.segments() > 0) memory.set_bytes_per_segment(static_cast<double>(cluster_.bytes_per_segment));
    const Shape& shape = cluster_.shape_;
    const bool is_ingest = directory.self().role() == pb::INGEST;
    memory.set_available_bytes(is_ingest ? shape.ingest_bytes.value_or(shape.owner_bytes) : shape.owner_bytes);
    memory.set_limit_bytes(memory.available_bytes());
  }

  void play_publisher(pb::Report& report) {
    const std::optional<Mandate> mandate = directory.leadership().mandate();
    if (mandate) cluster_.drained = with_drains(cluster_.drained, mandate->drains);
    if (mandate) cluster_.term = std::max(cluster_.term, mandate->term);
    report.set_is_resting(mandate && cluster_.world.now() < cluster_.rests_until);
    report.mutable_drained()->Add(cluster_.drained.begin(), cluster_.drained.end());
    const ViewPtr view = directory.view();
    for (const RegionId region : IdRange<RegionId>{RegionId{0}, RegionId{mandate ? view->region_count() : 0}}) {
      const pb::Node* owner = view->owner(region);
      if (owner == nullptr) continue;
      const Duration idle = cluster_.world.now() - cluster_.conditions[owner->name()].matched_at - kSnapshotPeriod;
      if (idle < timers::kOwnerPatience / 2) continue;
      pb::SlowOwner& verdict = *report.add_slow_owners();
      verdict.set_url(owner->url());
      verdict.set_map(key_of_map(view->layout().map()).value);
      verdict.set_region(region.value);
      verdict.set_stalled(idle > timers::kOwnerPatience);
    }
  }

  SimulatedCluster& cluster_;
  Conditions& conditions_;
  uint64_t followed_ = 0;
  std::map<RegionId, Instant> ready_at_;
};

SimulatedCluster::SimulatedCluster(uint64_t seed, const Shape& shape)
    : world(seed), shape_(shape), demand_(shape.regions) {
  options_.map_id = "map";
  for (int i = 0; i < shape.ingest; ++i) options_.ingest_urls.push_back(url_of(name_of(pb::INGEST, i)));
  for (int i = 1; i <= shape.regions; ++i)
    options_.region_segments.push_back(
        std::min(shape.largest_metro / i, shape.largest_region));  // Zipf, as metros are.

  for (int i = 0; i < shape.ingest; ++i) add_node(pb::INGEST, i);
  for (int i = 0; i < shape.traffic; ++i) add_node(pb::TRAFFIC, i);
  for (int i = 0; i < shape.query; ++i) add_node(pb::QUERY, i);
  client_ = &world.add_machine(url_of("client"), [](Machine& own) {
    return std::make_shared<ViewFollower>(own, std::vector{url_of("query-0")});
  });
  send_calls();
}

void SimulatedCluster::add_node(pb::Role role, int index) {
  DirectoryOptions options = options_;
  pb::Node& self = options.self;
  self.set_name(name_of(role, index));
  self.set_role(role);
  self.set_url(url_of(self.name()));
  self.set_machine(shape_.machines == 0 ? self.name() : std::to_string(index % shape_.machines));
  if (shape_.self_first && role == pb::INGEST) std::swap(options.ingest_urls[0], options.ingest_urls[index]);
  if (!shape_.zones.empty()) self.set_zone(shape_.zones.substr(index % shape_.zones.size(), 1));
  self.set_threads(kThreads);
  self.set_max_segments(shape_.max_segments);
  machines_.push_back(&world.add_machine(self.url(), [this, options](Machine& own) mutable {
    options.last_share = conditions[options.self.name()].share;
    return std::make_shared<Program>(*this, own, options);
  }));
}

void SimulatedCluster::cut_off(const std::vector<Machine*>& side) {
  for (const Machine* outside : machines_) {
    if (std::ranges::find(side, outside) != side.end()) continue;
    for (const Machine* inside : side) {
      world.network().cut(*inside, *outside);
      world.network().cut(*outside, *inside);
    }
  }
}

void SimulatedCluster::offer_load(double busyness, double hot_share, RegionId hot) {
  const double total = busyness * kThreads * shape_.query;
  const auto& sizes = options_.region_segments;
  const double all_segments = std::accumulate(sizes.begin(), sizes.end(), 0.0);
  for (size_t i = 0; i < sizes.size(); ++i) demand_[i] = total * (1 - hot_share) * sizes[i] / all_segments;
  demand_[hot.value] += total * hot_share;
}

// The demand comes in small lots, in random order, and each goes to the less loaded of two replicas in a team. The
// teams get shares by their sizes, as client::Homes brings about.
void SimulatedCluster::send_calls() {
  world.after(kCallPeriod, [this] { send_calls(); });
  client_view_ = client_->program<ViewFollower>()->view();
  Random& random = world.random();
  const double lot = (shape_.query > 100 ? 0.1 : 0.01) * kThreads;
  std::vector<RegionId> lots;
  for (const RegionId region : IdRange<RegionId>{RegionId{0}, RegionId{demand_.size()}}) {
    for (const NodeIndex index : view().replicas(region)) {
      misrouted += world.machine_at(view().node(index).url())->is_up() && !is_held_by(region, view().node(index));
    }
    const double count = demand_[region.value] / lot * random.uniform(0.85, 1.15) + random.uniform();
    if (!view().replicas(region).empty()) lots.insert(lots.end(), static_cast<size_t>(count), region);
  }
  for (size_t i = 1; i < lots.size(); ++i) std::swap(lots[i], lots[random.below(i + 1)]);

  for (auto& [name, own] : conditions) own.load.clear(), own.hops_per_second = 0;
  std::vector<const pb::Node*> homes;
  for (const pb::Node& node : view().nodes()) {
    if (node.role() == pb::QUERY) homes.push_back(&node);
  }
  size_t turn = 0;
  std::vector<double> loads(view().nodes().size());
  for (const RegionId region : lots) {
    const pb::Node& called = *homes[turn++ % homes.size()];
    const TeamId home = called.team();
    std::vector<NodeIndex> replicas;
    std::ranges::copy_if(view().replicas(region), std::back_inserter(replicas),
                         [&](NodeIndex index) { return view().node(index).team() == home; });
    if (replicas.empty()) replicas.assign(view().replicas(region).begin(), view().replicas(region).end());
    std::swap(replicas.front(), replicas[random.below(replicas.size())]);
    const NodeIndex one = replicas.front();
    const NodeIndex other = replicas.size() == 1 ? one : replicas[1 + random.below(replicas.size() - 1)];
    NodeIndex chosen = loads[one] <= loads[other] ? one : other;
    if (spread_call > 0s) {
      const auto own = std::ranges::find(replicas, &called, [&](NodeIndex index) { return &view().node(index); });
      if (own != replicas.end()) chosen = *own;
      if (own == replicas.end()) conditions[called.name()].hops_per_second += lot / to_seconds(spread_call);
    }
    loads[chosen] += lot;
    conditions[view().node(chosen).name()].load[region] += lot;
  }
}

ViewPtr SimulatedCluster::view_of(const std::string& name) const {
  return machine(name).program<Program>()->directory.view();
}

bool SimulatedCluster::is_held_by(RegionId region, const pb::Node& node) const {
  const Machine& host = machine(node.name());
  return host.is_up() && host.program<Program>()->holds(region);
}

bool SimulatedCluster::is_whole(Owners owners) const {
  const auto works_on = [&](RegionId region, const pb::Node& node) {
    return is_held_by(region, node) && !machine(node.name()).is_paused();
  };
  for (const RegionId region : IdRange<RegionId>{RegionId{0}, RegionId{demand_.size()}}) {
    const auto replicas = view().replicas(region);
    if (std::ssize(replicas) < std::min(3, shape_.query)) return false;
    if (!std::ranges::all_of(replicas, [&](NodeIndex index) { return works_on(region, view().node(index)); }))
      return false;
    const pb::Node* owner = view().owner(region);
    if (owner == nullptr || (owners == Owners::kWorking && !works_on(region, *owner))) return false;
  }
  return true;
}

double SimulatedCluster::imbalance() const {
  double most = 0;
  double total = 0;
  for (const auto& [name, own] : conditions) {
    double load = 0;
    for (const auto& [region, part] : own.load) load += part;
    most = std::max(most, load);
    total += load;
  }
  return most / total * static_cast<double>(view().urls_of(pb::QUERY).size());
}

std::vector<size_t> SimulatedCluster::whole_teams() const {
  std::map<TeamId, size_t> sizes;
  for (const pb::Node& node : view().nodes()) {
    if (node.role() == pb::QUERY) ++sizes[node.team()];
  }
  for (const pb::RegionPlacement& region : view().layout().regions()) {
    std::set<TeamId> serving;
    for (const NodeIndex index : region.replicas()) serving.insert(view().node(index).team());
    std::erase_if(sizes, [&](const auto& entry) { return !serving.contains(entry.first); });
  }
  std::vector<size_t> whole;
  whole.reserve(sizes.size());
  for (const auto& [team, size] : sizes) whole.push_back(size);
  std::ranges::sort(whole);
  return whole;
}

size_t SimulatedCluster::replicas_on(const std::string& name) const {
  size_t count = 0;
  for (const pb::RegionPlacement& region : view().layout().regions()) {
    count +=
        std::ranges::count_if(region.replicas(), [&](NodeIndex index) { return view().node(index).name() == name; });
  }
  return count;
}

}  // namespace kestrel::cluster
