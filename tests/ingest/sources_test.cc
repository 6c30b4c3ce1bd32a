// Vendors, fleets, owners, maps and clocks change at random, and no answer may be younger than what its speeds rest on.
//
// The oracle is the simulator's true time and a list of what the test sent. Every vendor's file has a speed of its own,
// above free flow and on the westbound roads, which nobody drives. So a road's speed tells which file it came from.
#include <gtest/gtest.h>

#include "client/methods.h"
#include "ingest/simulated_cluster.h"
#include "map/geometry.h"
#include "query/reply/citation.h"
#include "snapshot/archive/backup.h"
#include "snapshot/methods.h"
#include "snapshot/sealed_speeds.h"

namespace kestrel::ingest {
namespace {

using simulation::Machine;

class SourcesOnSeeds : public testing::TestWithParam<uint64_t> {
 protected:
  // Batches go out each second, and nodes compare calendars over the network.
  static constexpr Duration kSlack = 2s;
  static constexpr std::array kMotorProfiles{Profile::kCar, Profile::kTaxi, Profile::kMotorbike};
  static constexpr std::array<size_t, 4> kBlocks{1, 5, 9, 13};
  static constexpr double kJamKmh = 5;
  static constexpr int kFirstFileKmh = 50;

  simulation::World& world() { return cluster_->world; }
  size_t below(size_t count) { return world().random().below(count); }

  Result<std::string> blob(store::BlobHash hash) {
    if (!blobs_.contains(hash)) {
      snapshot::pb::GetBlobRequest request;
      request.set_hash(hash);
      const auto reply = cluster_->call(*cluster_->query, snapshot::kGetBlob, request);
      if (!reply) return error_of(reply);
      blobs_[hash] = reply->blob();
    }
    return blobs_[hash];
  }

  // The old cluster took a vendor's file an hour ago. The new one's calendar is so far behind that it looks young.
  void begin_from_backup() {
    cluster_.emplace(GetParam());
    world().run_for(15s);
    send_file("restored", true, 0s);
    world().run_for(15s);
    const int64_t taken_unix_ms = cluster_->query->unix_ms();
    const auto backup = value_or_fail(cluster_->call(*cluster_->ingest[0], snapshot::kTakeBackup, {}));
    snapshot::BackupWriter writer;
    std::string state;
    for (const uint64_t hash : snapshot::blobs_named_by(backup))
      state += writer.add_blob(hash, value_or_fail(blob(hash)));
    state += writer.add(backup);
    snapshot::BackupHead head;
    head.add(state);

    cluster_.emplace(GetParam(), 3, timers::kSnapshotPeriod, head.hash());
    cluster_->drivers.sending = false;
    measured_.begin()->second = world().now() - 1h;
    world().run_until([&] { return cluster_->query->unix_ms() > taken_unix_ms; }, 1min);
    world().run_for(world().between(0s, 100s));
    snapshot::pb::RestoreRequest request;
    request.set_map(backup.map());
    request.set_part(writer.head() + state);
    request.set_is_last(true);
    for (Machine* node : cluster_->ingest) value_or_fail(cluster_->call(*node, snapshot::kRestore, request));
  }

  // It is timed by the vendor's right clock. The call may fail, and the file may count even then.
  void send_file(const std::string& name, bool is_whole, Duration age) {
    const int kmh = kFirstFileKmh + 2 * static_cast<int>(measured_.size());
    measured_[kmh] = world().now() - age;
    const map::Map& map = SimulatedCluster::map();
    v1::SetOverrideRequest request;
    request.set_name(name);
    request.set_duration_s(3600);
    const size_t surely = kBlocks[below(kBlocks.size())];
    for (const size_t block : kBlocks) {
      if (!is_whole && block != surely && below(2) == 0) continue;
      const map::Segment& east = map.segment(SimulatedCluster::street(block));
      const std::span<const int64_t> nodes = map.point_nodes(east.road);
      const bool is_reversed = east.has(map::Segment::kReversed);
      *request.mutable_vendor()->mutable_speed_file() += fmt::format(
          "{},{},{}\n", is_reversed ? nodes.front() : nodes.back(), is_reversed ? nodes.back() : nodes.front(), kmh);
    }
    request.mutable_vendor()->set_measured_unix_ms(cluster_->query->unix_ms() - to_ms(age));
    cluster_->call(*cluster_->ingest[below(3)], client::kSetOverride, request);
  }

  void send_any_file() {
    // Nothing can show a slow calendar how late a file is.
    const Duration age = error_ < 0s || below(2) == 0 ? 0s : world().between(0s, 400s);
    send_file(below(2) == 0 ? "acme" : "zenith", false, age);
  }

  Duration any_step() { return std::array<Duration, 4>{3s, 20s, 200s, 700s}[below(4)] * (below(2) == 0 ? 1 : -1); }
  void step_clocks(Duration step) {
    for (Machine* machine : cluster_->ingest) machine->step_calendar(step);
    error_ += step;
  }

  void cut_power() {
    std::vector<Machine*> machines = cluster_->ingest;
    for (Machine* machine : {cluster_->traffic[0], cluster_->traffic[1], cluster_->query}) {
      if (below(4) != 0) machines.push_back(machine);
    }
    for (Machine* machine : machines) machine->cut_power();
    const Duration down = below(2) == 0 ? world().between(1s, 20s) : world().between(200s, 700s);
    world().run_for(down);
    // The clocks are right, or have stood still.
    step_clocks(below(2) == 0 ? -error_ : -down);
    for (Machine* machine : machines) machine->start();
  }

  void interrupt(Machine& machine) {
    const bool pauses = below(2) == 0;
    pauses ? machine.pause() : machine.kill();
    watch(world().between(1s, 30s));
    pauses ? machine.resume() : machine.start();
  }

  void switch_maps() {
    const bool is_on_first = &cluster_->newest_map() == &SimulatedCluster::map();
    const std::string to = (is_on_first ? SimulatedCluster::next_map() : SimulatedCluster::map()).id();
    snapshot::pb::OrderMapRequest order;
    order.set_stage(to);
    cluster_->call(*cluster_->ingest[0], snapshot::kOrderMap, order);
    watch(7s);
    order.set_switch_to(to);
    cluster_->call(*cluster_->ingest[0], snapshot::kOrderMap, order);
  }

  void note_fleets() {
    if (cluster_->drivers.sending) cars_heard_ = world().now();
    if (cluster_->drivers.sending && cluster_->drivers.kmh == kJamKmh) jam_heard_ = world().now();
    if (cluster_->riders.sending) riders_heard_ = world().now();
  }
  void set_fleets(bool cars, bool riders) {
    note_fleets();
    cluster_->drivers = {
        .sending = cars, .kmh = below(2) == 0 ? kJamKmh : 24, .vehicle = below(2) == 0 ? "car" : "taxi"};
    cluster_->riders = {.sending = riders, .kmh = 28, .vehicle = "motorbike"};
  }

  // The cars' feed stops for long enough to give way, while vendors go on.
  void lose_feed() {
    set_fleets(false, below(3) == 0);
    watch(world().between(400s, 500s));
    for (int file = 0; file < 3; ++file) {
      send_any_file();
      watch(70s);
    }
  }

  void do_anything() {
    switch (below(10)) {
      case 0:
        return step_clocks(below(2) == 0 ? any_step() : -error_);
      case 1:
        return cut_power();
      case 2:
        return interrupt(*cluster_->traffic[below(2)]);
      case 3:
        return interrupt(*cluster_->ingest[below(3)]);
      case 4:
        return switch_maps();
      case 5:
        return std::exchange(has_lost_feed_, true) ? send_any_file() : lose_feed();
      case 6:
      case 7:
        return set_fleets(below(2) == 0, below(2) == 0);
      default:
        return send_any_file();
    }
  }

  // Empty if the store is down.
  std::optional<double> kmh_on(const snapshot::Snapshot& snapshot, const map::Map& map, SegmentId segment) {
    const RegionId region = map.region_of(segment);
    snapshot::SealedSpeeds sealed;
    for (const store::BlobHash hash : snapshot::speed_blobs(snapshot.seal(region))) {
      if (!blob(hash).and_then([&](const std::string& bytes) { return sealed.add(map, region, bytes); })) return {};
    }
    return sealed.values().speeds[map.region(region).segments.index_of(segment)].kmh();
  }

  // Returns whether the answer for the end of that block was unmarked.
  bool check(Profile profile, size_t block) {
    const snapshot::SnapshotPtr newest = cluster_->query->is_up() ? cluster_->newest() : nullptr;
    if (!newest) return false;
    const map::Map map = cluster_->newest_map().of(profile);
    const SegmentId east = SimulatedCluster::street(block, map);
    const SegmentId west = map::opposite_of(map, east);
    const std::array regions{map.region_of(east), map.region_of(west)};
    const std::array point{map.junction(map.segment(west).tail)};
    v1::Snapshot cited;
    query::cite(*newest, {regions, point, {}, true, profile}, cluster_->query->now(), 10min, cited);
    if (cited.degraded()) last_mark_ = cited.degraded_reason();
    if (cited.degraded()) return false;
    note_fleets();
    const Instant now = world().now();
    const Instant claimed = cluster_->query->true_time_of(cluster_->query->now() - cited.age_ms() * 1ms) - kSlack;
    const Instant cars_heard = cars_heard_;
    const bool is_beyond_probes =
        claimed > std::max(cars_heard, profile == Profile::kMotorbike ? riders_heard_ : cars_heard);
    const std::optional<double> east_kmh = kmh_on(*newest, map, east);
    const std::optional<double> west_kmh = kmh_on(*newest, map, west);
    if (!east_kmh || !west_kmh) return true;

    SCOPED_TRACE(fmt::format("{} on block {} at {} s: {} and {} km/h, {}", name_of(profile), block,
                             to_ms(now - Instant{}) / 1000, *east_kmh, *west_kmh, cited.ShortDebugString()));
    if (const auto file = measured_.find(static_cast<int>(std::lround(*west_kmh))); file != measured_.end()) {
      EXPECT_LE(to_seconds(now - file->second), to_seconds(10min + kSlack)) << "an old file is in an unmarked answer";
      EXPECT_FALSE(is_beyond_probes && claimed > file->second) << "the answer is younger than the file that it uses";
    }
    if (is_beyond_probes) {
      EXPECT_TRUE(std::ranges::any_of(measured_, [&](const auto& file) { return claimed <= file.second; }))
          << "the answer is younger than every source";
      // Only a jam of the last ten minutes may stay beside a vendor's speeds.
      EXPECT_TRUE(*east_kmh > SimulatedCluster::kFreeFlowKmh - 1 || jam_heard_ > now - 10min - kSlack)
          << "a vendor dates dead probes' speeds";
    }
    EXPECT_FALSE(*east_kmh < 12 && cars_heard < now - 11min) << "the cars' old jam is in an unmarked answer";
    return true;
  }

  // Returns whether the last answers were all unmarked.
  bool watch(Duration duration) {
    bool are_unmarked = false;
    for (const Instant end = world().now() + duration; world().now() < end && !HasFailure();) {
      world().run_for(2500ms);
      are_unmarked = true;
      for (const Profile profile : kMotorProfiles) {
        for (const size_t block : kBlocks) are_unmarked &= check(profile, block);
      }
    }
    return are_unmarked;
  }

  const SimulatedCluster::AllProfiles all_profiles_;
  std::optional<SimulatedCluster> cluster_;
  std::map<store::BlobHash, std::string> blobs_;
  // The truth: when each file was measured, by its speed, and when each fleet last sent.
  std::map<int, Instant> measured_;
  Instant cars_heard_ = Instant{} - 24h;
  Instant jam_heard_ = Instant{} - 24h;
  Instant riders_heard_ = Instant{} - 24h;
  // How far the ingest nodes' calendars are ahead.
  Duration error_{0};
  bool has_lost_feed_ = false;
  std::string last_mark_;
};

TEST_P(SourcesOnSeeds, NoAnswerIsYoungerThanWhatItsSpeedsRestOn) {
  cluster_.emplace(GetParam());
  cluster_->assign(cluster_->traffic);
  cluster_->place_both_maps(true);
  set_fleets(below(4) != 0, below(2) == 0);
  watch(40s);
  for (int event = 0; event < 14 && !HasFailure(); ++event) {
    do_anything();
    watch(below(2) == 0 ? world().between(0s, 6s) : world().between(6s, 40s));
  }
  step_clocks(-error_);
  set_fleets(true, true);
  cluster_->drivers.kmh = 24;
  EXPECT_TRUE(watch(90s)) << last_mark_;
}

// Few of those stories stay long where vendors date the place, so these begin there, or just before.
TEST_P(SourcesOnSeeds, NorInATownThatLivesOnVendors) {
  cluster_.emplace(GetParam());
  cluster_->assign(cluster_->traffic);
  cluster_->place_both_maps(true);
  has_lost_feed_ = true;
  cluster_->drivers = {.sending = GetParam() % 3 == 0, .kmh = 24};
  watch(40s);
  set_fleets(false, false);
  // Such slow seals leave the other profiles a snapshot behind the cars.
  for (auto& [machine, jobs] : cluster_->jobs) jobs.delay = GetParam() % 2 * 600ms;
  if (GetParam() % 3 == 0) cut_power();
  for (int event = 0; event < 12 && !HasFailure(); ++event) {
    below(5) == 0 ? do_anything() : send_any_file();
    watch(world().between(5s, 20s));
  }
}

TEST_P(SourcesOnSeeds, ARestoredFileIsUsedOnlyInMarkedAnswersAndUntilThereIsBetter) {
  begin_from_backup();
  watch(20s);
  const SegmentId west = map::opposite_of(SimulatedCluster::map(), SimulatedCluster::street(kBlocks[0]));
  EXPECT_EQ(cluster_->speed(west).kmh(), kFirstFileKmh);
  if (GetParam() % 2 == 0) {
    cluster_->drivers.sending = true;
  } else {
    send_file("acme", true, 0s);
  }
  EXPECT_TRUE(watch(20s)) << last_mark_;
}

TEST_P(SourcesOnSeeds, AYoungFileOutlastsAPowerCut) {
  cluster_.emplace(GetParam());
  cluster_->drivers.sending = false;
  watch(20s);
  send_file("acme", true, world().between(0s, 100s));
  watch(15s);
  std::vector<Machine*> machines{cluster_->traffic[0], cluster_->traffic[1], cluster_->query};
  std::ranges::copy(cluster_->ingest, std::back_inserter(machines));
  for (Machine* machine : machines) machine->cut_power();
  const Duration down = world().between(1s, 200s);
  world().run_for(down);
  if (below(2) == 0) step_clocks(-down);
  for (Machine* machine : machines) machine->start();
  watch(15s);
  cluster_->drivers.sending = true;
  const SegmentId west = map::opposite_of(SimulatedCluster::map(), SimulatedCluster::street(kBlocks[0]));
  for (int look = 0; look < 12; ++look) {
    watch(2s);
    ASSERT_EQ(cluster_->speed(west).kmh(), kFirstFileKmh) << "look " << look;
  }
  EXPECT_TRUE(watch(2s)) << last_mark_;
}

// The owners outlive the cut, and no sender's clock shows the time that it took. The history checks the regions' dates.
TEST_P(SourcesOnSeeds, NoBriefPowerCutWithStoppedClocksMakesOldFixesYounger) {
  cluster_.emplace(GetParam());
  cluster_->assign(cluster_->traffic);
  watch(20s);
  set_fleets(false, false);
  for (Machine* machine : cluster_->ingest) machine->cut_power();
  const Duration down = world().between(1100ms, 2s);
  world().run_for(down);
  step_clocks(-down);
  for (Machine* machine : cluster_->ingest) machine->start();
  watch(30s);
  set_fleets(true, true);
  cluster_->drivers.kmh = 24;
  EXPECT_TRUE(watch(30s)) << last_mark_;
}

// The riders are prompt, and date no place of the cars.
TEST_P(SourcesOnSeeds, NoStepBackHidesHowLateAFileIs) {
  cluster_.emplace(GetParam());
  cluster_->drivers.sending = false;
  set_fleets(false, true);
  watch(20s);
  step_clocks(-world().between(100s, 280s));
  watch(world().between(0s, 20s));
  const Duration age = GetParam() % 6 == 0 ? 0s : world().between(20s, 400s);
  send_file("acme", true, age);
  EXPECT_TRUE(watch(15s)) << last_mark_;
  // Nor does a prompt file look late.
  if (age == 0s) EXPECT_TRUE(watch(480s)) << last_mark_;
}

INSTANTIATE_TEST_SUITE_P(, SourcesOnSeeds, testing::ValuesIn(simulation::seeds(6)), testing::PrintToStringParamName());

}  // namespace
}  // namespace kestrel::ingest
