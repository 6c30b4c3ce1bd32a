#include "ingest/simulated_cluster.h"

#include <gtest/gtest.h>

#include "base/hash.h"
#include "client/methods.h"
#include "ingest/pipeline.h"
#include "map/placing/snap.h"
#include "snapshot/methods.h"
#include "snapshot/publishing/snapshot_ids.h"
#include "snapshot/spreading/remote_origin.h"
#include "store/admin.h"
#include "support/maps.h"

namespace kestrel::ingest {
namespace {

using simulation::Machine;

constexpr uint32_t kBlocks = 15;
constexpr double kBlockM = 200;
constexpr int kDrivers = 60;
constexpr int kBatchesPerFix = 4;
constexpr Duration kBatchEvery = 1s;

Coordinate along_street(double metres) { return Plane{Coordinate::from_degrees(10, 45)}.to_coordinate({metres, 0}); }

map::Map map_of_all_profiles(const prepare::BuildOptions& options) {
  map::RoadNetwork network;
  for (const Profile profile : kProfiles) network.append(profile, test::grid_network(kBlocks + 1, 2, kBlockM));
  return test::make_map(std::move(network), options);
}

template <uint32_t kRegionSegments, uint32_t kLeafJunctions>
const map::Map& map_cut_into() {
  const prepare::BuildOptions options{.region_segments = kRegionSegments, .leaf_junctions = kLeafJunctions};
  static const map::Map of_cars = test::make_map(test::grid_network(kBlocks + 1, 2, kBlockM), options);
  if (!SimulatedCluster::AllProfiles::is_on) return of_cars;
  static const map::Map of_all = map_of_all_profiles(options);
  return of_all;
}

class SimulatedWorkers final : public Workers {
 public:
  SimulatedWorkers(Machine& machine, SimulatedCluster& cluster) : machine_(machine), jobs_(cluster.jobs[&machine]) {}
  int threads() const override { return 1; }
  void start(Callback<void()> job, Pace pace) override {
    if (jobs_.throw_at_start) throw_if_due();
    ++jobs_.started;
    jobs_.paces.insert(pace);
    const Duration delay = jobs_.delay + (pace == Pace::kStarting ? jobs_.starting_delay : 0s) +
                           (pace == Pace::kLive ? jobs_.live_delay : 0s) +
                           (pace == Pace::kFollowing ? jobs_.following_delay : 0s);
    Duration queued{};
    if (SimulatedCluster::Core* const core = jobs_.core) {
      core->free_at = std::max(core->free_at, machine_.world().now()) + core->each_job;
      queued = core->free_at - machine_.world().now();
    }
    machine_.after(queued + delay + machine_.world().between(1ms, 50ms), std::move(job));
  }

 private:
  void before_job() override {
    if (!jobs_.throw_at_start) throw_if_due();
  }
  void throw_if_due() {
    if (jobs_.throwing == 0) return;
    --jobs_.throwing;
    throw std::bad_alloc{};
  }

  Machine& machine_;
  SimulatedCluster::Jobs& jobs_;
};

template <typename Program, typename... Args>
Machine& add(simulation::World& world, const std::string& url, Args&... args) {
  return world.add_machine(url, [&](Machine& machine) { return std::make_shared<Program>(machine, args...); });
}

net::Task<> initialize(net::Scope& scope, std::vector<std::string> urls, std::optional<uint64_t> backup_hash,
                       bool& done) {
  const Result<bool> made = co_await store::init(scope, std::move(urls), 30s, backup_hash);
  done = made.has_value();
}

}  // namespace

struct SimulatedCluster::IngestNode {
  IngestNode(Machine& machine, SimulatedCluster& cluster, simulation::FaultyDisk& disk)
      : maps(cluster.wrong_maps.contains(machine.url()) ? cluster.wrong_maps.at(machine.url()) : map()),
        replica(machine, machine.router(), (disk.attach(machine), disk),
                {.url = machine.url(),
                 .seeds = cluster.ingest_urls_,
                 .random_seed = cluster.world.random()(),
                 .restarts_cautiously = cluster.restarts_cautiously}),
        workers(machine, cluster),
        directory(machine, machine.router(), cluster.directory_options(machine, cluster::pb::INGEST)),
        votes(cluster.world, cluster.votes[machine.url()]),
        pipeline(machine, machine.router(), maps, replica, workers, views, directory.leadership(),
                 {.self_url = machine.url(),
                  .ingest_urls = cluster.ingest_urls_,
                  .snapshot_period = cluster.period_,
                  .votes = &votes}) {
    maps.add(next_map());
    maps.add(shorter_map());
    directory.add_reporter([this](cluster::pb::Report& report) { pipeline.add_to(report); });
    directory.on_change([&](const cluster::ViewPtr& view) { views.publish(cluster.with_assignments(*view)); });
    pipeline.on_newest([&](const snapshot::SnapshotPtr& newest) { cluster.history.note_snapshot(*newest, machine); });
  }

  map::Library maps;
  store::Replica replica;
  SimulatedWorkers workers;
  cluster::Directory directory;
  cluster::ViewSource views;
  simulation::SimulatedVoteDisk votes;
  Pipeline pipeline;
};

struct SimulatedCluster::TrafficNode {
  TrafficNode(Machine& machine, SimulatedCluster& cluster)
      : store(machine, cluster.ingest_urls_),
        workers(machine, cluster),
        directory(machine, machine.router(), cluster.directory_options(machine, cluster::pb::TRAFFIC)),
        owners(machine, machine.router(), maps, store, workers, views, machine.url()) {
    directory.on_change([&](const cluster::ViewPtr& view) { views.publish(cluster.with_assignments(*view)); });
    directory.add_reporter([&](cluster::pb::Report& report) {
      owners.add_to(report);
      report.set_stopping(cluster.stopping.contains(&machine));
    });
    maps.add(next_map());
  }

  map::Library maps{map()};
  store::StoreClient store;
  SimulatedWorkers workers;
  cluster::Directory directory;
  cluster::ViewSource views;
  Owners owners;
};

struct SimulatedCluster::QueryNode {
  QueryNode(Machine& machine, SimulatedCluster& cluster)
      : bulletin(machine, [&] { return cluster.ingest_urls_; }),
        origin(machine, bulletin, nullptr, ""),
        relay(machine, bulletin, origin) {
    relay.serve(machine.router());
    bulletin.on_newest([&](const snapshot::SnapshotPtr& newest) { cluster.history.note_snapshot(*newest, machine); });
  }

  snapshot::Bulletin bulletin;
  snapshot::RemoteOrigin origin;
  snapshot::Relay relay;
};

struct SimulatedCluster::VotingNode {
  VotingNode(Machine& machine, SimulatedCluster& cluster, QueryFolder& folder)
      : directory(machine, machine.router(), cluster.directory_options(machine, cluster::pb::QUERY)),
        lease(
            machine, machine.router(), voter_on(machine, folder), [&] { return cluster.ingest_urls_; },
            folder.witnessed, folder.orders),
        orders(folder.orders) {
    machine.router().handle(snapshot::kWitnessOrder, [this, &folder](const auto& call) {
      snapshot::add_order(orders, call.request());
      if (folder.is_kept) folder.orders = orders;
      lease.set_orders(orders);
      call.reply(snapshot::pb::WitnessOrderResponse{});
    });
    lease.on_change([this, &cluster, &folder, target = SnapshotId{0}](const snapshot::Timetable& table) mutable {
      if (folder.is_kept && table.target > folder.witnessed.snapshot()) folder.witnessed = lease.target();
      if (cluster.holds_up_staging || std::exchange(target, table.target) == table.target) return;
      snapshot::pb::Staging staging;
      staging.set_snapshot(target);
      for (const RegionId region : map().regions()) staging.add_regions(region.value);
      lease.set_staging(staging);
    });
  }

  static snapshot::pb::Voter voter_on(const Machine& machine, const QueryFolder& folder) {
    snapshot::pb::Voter voter;
    voter.set_name(machine.url());
    voter.set_url(machine.url());
    // The lock on its folder proves that its last life has ended.
    if (folder.is_kept) voter.mutable_process()->add_claims(hash64(machine.url()));
    return voter;
  }

  cluster::Directory directory;
  snapshot::LeaseHolder lease;
  snapshot::WitnessedOrders orders;
};

class SimulatedCluster::Sender {
 public:
  Sender(Machine& machine, SimulatedCluster& cluster) : cluster_(cluster), scope_(machine) {
    scope_.every(kBatchEvery, [this] {
      drive(cluster_.drivers, fleets_[0]);
      drive(cluster_.riders, fleets_[1]);
    });
  }

  net::Scope& scope() { return scope_; }

 private:
  struct Progress {
    double driven_m = 0;
    int batches = 0;
  };

  void drive(const Traffic& fleet, Progress& progress) {
    progress.driven_m += fleet.kmh / 3.6 * to_seconds(kBatchEvery);
    if (!fleet.sending) return;
    constexpr double kStreetM = kBlocks * kBlockM;
    v1::PushProbesRequest request;
    for (int driver = ++progress.batches % kBatchesPerFix; driver < kDrivers; driver += kBatchesPerFix) {
      const double metres = progress.driven_m + kStreetM * driver / kDrivers;
      v1::Probe& probe = *request.add_probes();
      const int number = driver + (&fleet == &cluster_.riders ? kDrivers : 0);
      probe.set_driver(fmt::format("{} on lap {}", number, static_cast<int>(metres / kStreetM)));
      probe.set_unix_ms(scope_.loop().unix_ms() - to_ms(fleet.lateness));
      const Coordinate place = along_street(std::fmod(metres, kStreetM));
      probe.set_lon(place.lon());
      probe.set_lat(place.lat());
      probe.set_heading(90);
      probe.set_vehicle(fleet.vehicle);
      probe.set_speed(fleet.kmh / 3.6);
    }
    cluster_.history.note_sent(cluster_.world.now() - fleet.lateness);
    push(request, cluster_.world.random().below(cluster_.ingest_urls_.size()), fleet.tries_twice);
  }

  void push(const v1::PushProbesRequest& request, size_t node, bool may_retry) {
    const std::string& url = cluster_.ingest_urls_[node % cluster_.ingest_urls_.size()];
    scope_.call(url, client::kPushProbes, request, 5s, [=, this](const Result<v1::PushProbesResponse>& reply) {
      if (!reply && may_retry) return push(request, node + 1, false);
      if (!reply || reply->accepted() == 0) return;
      cluster_.history.note_acknowledged(BatchReceipt::parse(reply->receipt()).value(), cluster_.world.now());
    });
  }

  SimulatedCluster& cluster_;
  std::array<Progress, 2> fleets_;
  net::Scope scope_;
};

SimulatedCluster::SimulatedCluster(uint64_t seed, size_t ingest_count, Duration period,
                                   std::optional<uint64_t> backup_hash, FeatureLevel first_level)
    : world(seed), level(first_level), period_(period) {
  for (size_t i = 0; i < ingest_count; ++i) ingest_urls_.push_back(fmt::format("http://ingest-{}:1", i));
  for (const std::string& url : ingest_urls_) {
    ingest.push_back(&add<IngestNode>(world, url, *this, disks.emplace_back(world)));
  }
  for (const char* url : {"http://traffic-0:1", "http://traffic-1:1"}) {
    traffic.push_back(&add<TrafficNode>(world, url, *this));
  }
  query = &add<QueryNode>(world, "http://query:1", *this);
  sender_ = &add<Sender>(world, "http://sender:1", *this);

  bool initialized = false;
  net::Scope& scope = sender_->program<Sender>()->scope();
  scope.spawn(initialize(scope, ingest_urls_, backup_hash, initialized));
  KESTREL_CHECK(world.run_until([&] { return initialized; }, 31s));
}

const map::Map& SimulatedCluster::map() { return map_cut_into<40, 16>(); }

const map::Map& SimulatedCluster::next_map() { return map_cut_into<18, 2>(); }

const map::Map& SimulatedCluster::shorter_map() {
  static const map::Map map = test::make_map(test::grid_network(kBlocks, 2, kBlockM), {.region_segments = 40});
  return map;
}

SegmentId SimulatedCluster::street(size_t block, const map::Map& on) {
  const Coordinate middle = along_street((static_cast<double>(block) + 0.5) * kBlockM);
  return map::snap(on, {.place = middle, .heading = 90}).positions().front().segment;
}

cluster::DirectoryOptions SimulatedCluster::directory_options(const Machine& machine, cluster::pb::Role role) const {
  cluster::DirectoryOptions options{.ingest_urls = ingest_urls_, .map_id = map().id()};
  options.self.set_name(machine.url());
  options.self.set_url(machine.url());
  options.self.set_role(role);
  if (SharedMachines::is_on) options.self.set_machine(machine.url().substr(machine.url().find('-') + 1));
  options.snapshot_period = period_;
  options.level = level;
  for (const RegionId region : map().regions())
    options.region_segments.push_back(Continent::is_on ? 100'000'000 : map().region(region).segments.size());
  return options;
}

void SimulatedCluster::assign(const std::vector<Machine*>& owners) {
  owners_ = owners;
  const auto tell = [this](auto& node) { node.views.publish(with_assignments(*node.directory.view())); };
  for (Machine* machine : ingest) {
    if (machine->is_up()) tell(*machine->program<IngestNode>());
  }
  for (Machine* machine : traffic) {
    if (machine->is_up()) tell(*machine->program<TrafficNode>());
  }
}

cluster::ClusterView SimulatedCluster::with_assignments(const cluster::ClusterView& view) const {
  if (!owners_ || view.empty()) return view;
  cluster::pb::Layout layout;
  *layout.mutable_nodes() = view.nodes();
  std::vector<cluster::NodeIndex> owners;
  for (int index = 0; index < view.nodes().size(); ++index) {
    if (std::ranges::count(*owners_, view.node(index).url(), &Machine::url) != 0) owners.push_back(index);
  }
  const auto place = [&](const map::Map& placed, auto& into) {
    into.set_map(placed.id());
    for (const RegionId region : placed.regions()) {
      cluster::pb::RegionPlacement& placement = *into.add_regions();
      placement.set_lacks_room(region == unplaced);
      if (!owners.empty() && region != unplaced) placement.set_owner(owners[region.value % owners.size()]);
      if (placement.has_owner() && owners.size() > 1 && &placed == &newest_map() &&
          view.level() >= cluster::kFollowersLevel)
        placement.set_follower(owners[(region.value + 1) % owners.size()]);
    }
  };
  place(newest_map(), layout);
  if (other_map_ready_) {
    cluster::pb::OtherMap& other = *layout.add_other_maps();
    place(layout.map() == map().id() ? next_map() : map(), other);
    other.set_ready(*other_map_ready_);
  }
  cluster::pb::View wire;
  wire.set_term(view.term());
  wire.set_layout(layout.SerializeAsString());
  wire.set_layout_hash(hash64(wire.layout()));
  return cluster::ClusterView::from(wire, {}).value();
}

snapshot::SnapshotPtr SimulatedCluster::newest() const { return query->program<QueryNode>()->bulletin.newest(); }

bool SimulatedCluster::has_read_a_fix(Machine* traffic_node) {
  return traffic_node->program<TrafficNode>()->owners.fixes_read() > 0;
}

Machine& SimulatedCluster::add_voting_query_node(bool keeps_folder) {
  const std::string url = fmt::format("http://voter:{}", query_folders.size() + 1);
  return add<VotingNode>(world, url, *this, query_folders.emplace_back(QueryFolder{.is_kept = keeps_folder}));
}

std::shared_ptr<const store::ReplicaStatus> SimulatedCluster::store_status(Machine& ingest_node) {
  return ingest_node.program<IngestNode>()->replica.status();
}

SnapshotId SimulatedCluster::switched_to(Machine& voting_node) {
  return voting_node.program<VotingNode>()->lease.timetable().switching_to;
}

void SimulatedCluster::place_both_maps(bool ready) {
  other_map_ready_ = ready;
  assign(owners_.value_or(traffic));
}

const map::Map& SimulatedCluster::newest_map() const {
  const snapshot::SnapshotPtr snapshot = query->is_up() ? newest() : nullptr;
  return snapshot && snapshot->manifest.map() == next_map().id() ? next_map() : map();
}

map::Speed SimulatedCluster::speed(SegmentId segment) {
  const map::Map& on = newest_map();
  const RegionId region = on.region_of(segment);
  snapshot::SealedSpeeds sealed;
  for (const store::BlobHash hash : snapshot::speed_blobs(newest()->seal(region))) {
    snapshot::pb::GetBlobRequest request;
    request.set_hash(hash);
    value_or_fail(sealed.add(on, region, value_or_fail(call(*query, snapshot::kGetBlob, request)).blob()));
  }
  return sealed.values().speeds[on.region(region).segments.index_of(segment)];
}

std::string SimulatedCluster::degraded_reason() const {
  const snapshot::SnapshotPtr snapshot = newest();
  if (!snapshot) return "no snapshot";
  for (const RegionId region : snapshot->freshness.ids()) {
    std::string reason = snapshot->freshness[region].degraded_reason(region, query->now(), snapshot::kDegradedAfter);
    if (!reason.empty()) return reason;
  }
  const auto oldest = snapshot->places.oldest_of(std::array{along_street(0), along_street(kBlocks * kBlockM)});
  if (oldest.unknown || oldest.as_of < query->now() - snapshot::kDegradedAfter) return "a place is old";
  return "";
}

Machine& SimulatedCluster::publisher() const {
  return *ingest[snapshot::publisher_of(newest()->id()) % snapshot::kPlacesInLane];
}

void SimulatedCluster::publish_early(Machine& ingest_node) {
  ingest_node.program<IngestNode>()->pipeline.publish_early();
}

std::vector<Machine*> SimulatedCluster::leaders() const {
  std::vector<Machine*> leaders;
  std::ranges::copy_if(ingest, std::back_inserter(leaders), [](Machine* machine) {
    return machine->is_up() && machine->program<IngestNode>()->directory.leadership().mandate();
  });
  return leaders;
}

std::string SimulatedCluster::leader_of(Machine& traffic_node) {
  return traffic_node.program<TrafficNode>()->directory.view()->controller();
}

const Owners& SimulatedCluster::owners_on(Machine& traffic_node) { return traffic_node.program<TrafficNode>()->owners; }

size_t SimulatedCluster::regions_owned_by(Machine& traffic_node) {
  cluster::pb::Report report;
  traffic_node.program<TrafficNode>()->owners.add_to(report);
  return report.regions_size();
}

std::vector<std::string> SimulatedCluster::problems_of(Machine& traffic_node) {
  cluster::pb::Report report;
  traffic_node.program<TrafficNode>()->owners.add_to(report);
  return {report.feed_problems().begin(), report.feed_problems().end()};
}

size_t SimulatedCluster::regions_sealed_by(const Machine& machine) const {
  return newest()->regions_sealed_by(machine.url());
}

}  // namespace kestrel::ingest
