// Clocks step, nodes pause and lose power, and regions change owner and map, all at random. The oracle is the
// simulator's true time, which no node sees.
#include <gmock/gmock.h>

#include "client/methods.h"
#include "ingest/simulated_cluster.h"
#include "snapshot/format.h"
#include "snapshot/methods.h"

namespace kestrel::ingest {
namespace {

using simulation::Machine;

class OneTime : public testing::TestWithParam<uint64_t> {
 protected:
  explicit OneTime(FeatureLevel level = kOwnFeatureLevel)
      : cluster_(GetParam(), 3, timers::kSnapshotPeriod, {}, level) {}

  // Batches go out each second, and nodes compare calendars over the network.
  static constexpr Duration kTolerance = 2s;

  size_t below(size_t count) { return world_.random().below(count); }
  Duration any_step() {
    return std::array<Duration, 6>{3s, 20s, 200s, 280s, 700s, 24h}[below(6)] * (below(2) == 0 ? 1 : -1);
  }

  void step_all(Duration step) {
    for (Machine* machine : cluster_.ingest) machine->step_calendar(step);
    error_ += step;
  }

  void cut_power() {
    std::vector<Machine*> machines = cluster_.ingest;
    for (Machine* machine : {cluster_.traffic[0], cluster_.traffic[1], cluster_.query}) {
      if (below(3) != 0) machines.push_back(machine);
    }
    for (Machine* machine : machines) machine->cut_power();
    const Duration down = world_.between(1s, 250s);
    watch(down);
    // The clocks are right, or have stood still, or are anywhere.
    step_all(std::array{-error_, -down, any_step()}[below(3)]);
    for (Machine* machine : machines) machine->start();
  }

  void interrupt(Machine& machine) {
    const bool pauses = below(2) == 0;
    pauses ? machine.pause() : machine.kill();
    if (below(2) == 0) step_all(any_step());
    watch(world_.between(1s, 30s));
    pauses ? machine.resume() : machine.start();
  }

  // Its speeds are as of now, by the vendor's right clock. Any of these calls may fail.
  void send_vendors_file() {
    const map::Map& map = SimulatedCluster::map();
    v1::SetOverrideRequest request;
    request.set_name("acme");
    request.set_duration_s(3600);
    for (const SegmentId segment : map.of(Profile::kCar).segments()) {
      const std::span<const int64_t> nodes = map.point_nodes(map.segment(segment).road);
      *request.mutable_vendor()->mutable_speed_file() += fmt::format("{},{},12\n", nodes.front(), nodes.back());
    }
    request.mutable_vendor()->set_measured_unix_ms(cluster_.query->unix_ms());
    cluster_.call(*cluster_.ingest[below(3)], client::kSetOverride, request);
    last_news_ = world_.now();
  }

  Result<> order_switch() {
    const bool is_on_first = !cluster_.newest() || &cluster_.newest_map() == &SimulatedCluster::map();
    const std::string to = (is_on_first ? SimulatedCluster::next_map() : SimulatedCluster::map()).id();
    snapshot::pb::OrderMapRequest order;
    order.set_stage(to);
    cluster_.call(*cluster_.ingest[0], snapshot::kOrderMap, order);
    watch(7s);
    order.set_switch_to(to);
    return cluster_.call(*cluster_.ingest[0], snapshot::kOrderMap, order).map([](const auto&) {});
  }

  void do_anything() {
    switch (below(9)) {
      case 0:
        return step_all(any_step());
      case 1:
        return step_all(-error_);
      case 2:
        return cut_power();
      case 3:
        return interrupt(*cluster_.ingest[below(3)]);
      case 4:
        return interrupt(*cluster_.traffic[below(2)]);
      case 5:
        order_switch();
        return;
      case 6:
        return send_vendors_file();
      default:
        note_feed();
        cluster_.drivers.sending = !cluster_.drivers.sending;
    }
  }

  void note_feed() {
    if (cluster_.drivers.sending) last_news_ = world_.now();
  }

  // When the traffic of the street's first place is said to be from, if that is said.
  std::optional<Instant> claimed(Profile profile) const {
    const snapshot::SnapshotPtr newest = cluster_.query->is_up() ? cluster_.newest() : nullptr;
    if (!newest) return std::nullopt;
    const map::Map& map = SimulatedCluster::map();
    const auto oldest =
        newest->places_for(profile).oldest_of(std::array{map.junction(map.segment(SimulatedCluster::street(3)).tail)});
    return oldest.unknown ? std::nullopt : std::optional{cluster_.query->true_time_of(oldest.as_of)};
  }

  void watch(Duration duration) {
    for (const Instant end = world_.now() + duration; world_.now() < end && !HasFailure();) {
      world_.run_for(500ms);
      note_feed();
      for (const Profile profile : {Profile::kCar, Profile::kTaxi, Profile::kMotorbike}) {
        if (const std::optional<Instant> as_of = claimed(profile))
          EXPECT_LE(to_ms(*as_of - last_news_), to_ms(kTolerance)) << name_of(profile) << "'s age is too low";
      }
    }
  }

  void do_many_things(int events) {
    for (int event = 0; event < events && !HasFailure(); ++event) {
      do_anything();
      watch(below(2) == 0 ? world_.between(0s, 6s) : world_.between(6s, 40s));
    }
  }

  void expect_fresh_once_clocks_are_right() {
    step_all(-error_);
    cluster_.drivers.sending = true;
    watch(90s);
    for (const Profile profile : {Profile::kCar, Profile::kTaxi, Profile::kMotorbike}) {
      ASSERT_TRUE(claimed(profile)) << name_of(profile);
      EXPECT_LT(to_seconds(world_.now() - *claimed(profile)), 20) << name_of(profile);
    }
  }

  const SimulatedCluster::AllProfiles all_profiles_;
  SimulatedCluster cluster_;
  simulation::World& world_ = cluster_.world;
  // How far the ingest nodes' calendars are ahead.
  Duration error_{0};
  Instant last_news_;
};

// The cyclists are prompt, and count for no place of the cars.
TEST_P(OneTime, NoStepBackHidesALateFeedBesideAPromptOne) {
  const Duration lateness = world_.between(30s, 200s);
  cluster_.drivers.lateness = lateness;
  cluster_.riders = {.kmh = 15, .vehicle = "bicycle"};
  world_.run_for(40s);
  int dated = 0;
  for (int event = 0; event < 8 && !HasFailure(); ++event) {
    const size_t kind = event == 0 ? 0 : below(5);
    Machine& machine = below(2) == 0 ? *cluster_.ingest[below(3)] : *cluster_.traffic[below(2)];
    if (kind < 2 && error_ > -10min) step_all(-world_.between(10s, 280s));
    if (kind == 2) step_all(-error_);
    if (kind > 2) {
      const std::vector<Machine*> machines = kind == 3 ? std::vector{&machine} : cluster_.ingest;
      for (Machine* one : machines) one->cut_power();
      world_.run_for(world_.between(1s, 30s));
      for (Machine* one : machines) one->start();
    }
    for (int look = 0; look < 25; ++look) {
      world_.run_for(1s);
      const std::optional<Instant> as_of = claimed(Profile::kCar);
      if (!as_of) continue;
      ++dated;
      ASSERT_LE(to_ms(*as_of - (world_.now() - lateness)), to_ms(kTolerance))
          << "event " << event << " of kind " << kind;
    }
  }
  EXPECT_GT(dated, 50);
}

// The clocks stand still in the cut, or lose more or less than that. The prompt feed may be the last to come back.
TEST_P(OneTime, NoTimeThatClocksLoseInAPowerCutHidesALateFeedBesideAPromptOne) {
  const Duration lateness = world_.between(60s, 200s);
  cluster_.drivers.lateness = lateness;
  cluster_.riders = {.kmh = 15, .vehicle = "bicycle"};
  world_.run_for(40s);
  int dated = 0;
  for (int cut = 0; cut < 2 && !HasFailure(); ++cut) {
    for (Machine* machine : cluster_.ingest) machine->cut_power();
    const Duration down = world_.between(8s, 60s);
    world_.run_for(down);
    const bool is_late_feed_first = below(2) == 0;
    step_all(is_late_feed_first || below(2) == 0 ? -down : -world_.between(8s, 120s));
    for (Machine* machine : cluster_.ingest) machine->start();
    // Alone, a late feed looks less late, so the history allows for that until the prompt one is back.
    cluster_.riders.sending = !is_late_feed_first;
    if (is_late_feed_first) cluster_.history.note_sent(world_.now() + 20s - lateness - error_);
    if (is_late_feed_first) world_.run_for(world_.between(10s, 20s));
    cluster_.riders.sending = true;
    world_.run_for(15s);
    for (int look = 0; look < 40; ++look) {
      world_.run_for(1s);
      const std::optional<Instant> as_of = claimed(Profile::kCar);
      if (!as_of) continue;
      ++dated;
      ASSERT_LE(to_ms(*as_of - (world_.now() - lateness)), to_ms(kTolerance)) << "cut " << cut << ", look " << look;
    }
  }
  EXPECT_GT(dated, 40);
}

// The cars' clocks are right. So are the nodes', and the riders' gateway has been fast for long.
TEST_P(OneTime, AGatewayThatWasFastAllAlongMakesNoFixLateAfterAPowerCut) {
  cluster_.riders = {.kmh = 15, .lateness = -world_.between(60s, 200s), .vehicle = "bicycle"};
  world_.run_for(40s);
  for (Machine* machine : cluster_.ingest) machine->cut_power();
  world_.run_for(world_.between(1s, 60s));
  for (Machine* machine : cluster_.ingest) machine->start();
  cluster_.riders.sending = below(2) == 0;
  world_.run_for(20s);
  cluster_.riders.sending = true;
  world_.run_for(40s);
  EXPECT_LT(to_seconds(world_.now() - claimed(Profile::kCar).value()), 20);
}

// All clocks but the phone's are right. The node that hears it gets no other probes.
TEST_P(OneTime, AFastPhoneMakesNoFixLateAfterAllNodesHaveRestarted) {
  Machine& idle = *cluster_.ingest[below(3)];
  cluster_.cut_sender_from(idle);
  world_.run_for(40s);
  for (Machine* machine : cluster_.ingest) machine->kill();
  world_.run_for(world_.between(1s, 20s));
  for (Machine* machine : cluster_.ingest) machine->start();
  world_.run_for(30s);
  const Duration lead = world_.between(1min, below(2) == 0 ? 5min : 2h);
  for (int fix = 0; fix < 20; ++fix) {
    v1::PushProbesRequest request;
    v1::Probe& probe = *request.add_probes();
    probe.set_driver("fast");
    probe.set_unix_ms(cluster_.query->unix_ms() + to_ms(lead));
    net::call(*cluster_.query, idle.url(), client::kPushProbes, request, 5s, [](const auto&) {});
    world_.run_for(2s);
    ASSERT_LT(to_seconds(world_.now() - claimed(Profile::kCar).value()), 20) << "fix " << fix;
  }
}

// It sends a vendor's file or a long backlog, to a node of its own, before or after the fleet is back.
TEST_P(OneTime, NoOneSenderIsBelievedAgainstAFleetHoweverMuchItSends) {
  Machine& idle = *cluster_.ingest[below(3)];
  cluster_.cut_sender_from(idle);
  world_.run_for(30s);
  for (Machine* machine : cluster_.ingest) machine->kill();
  cluster_.drivers.sending = GetParam() % 4 < 2;
  world_.run_for(world_.between(1s, 20s));
  for (Machine* machine : cluster_.ingest) machine->start();
  world_.run_for(20s);
  const int64_t unix_ms = cluster_.query->unix_ms() + to_ms(world_.between(1min, below(2) == 0 ? 4min : 2h));
  if (GetParam() % 2 == 0) {
    v1::SetOverrideRequest request;
    request.set_name("acme");
    request.set_duration_s(300);
    request.mutable_vendor()->set_measured_unix_ms(unix_ms);
    net::call(*cluster_.query, idle.url(), client::kSetOverride, request, 5s, [](const auto&) {});
  } else {
    v1::PushProbesRequest request;
    for (int fix = 0; fix < 70; ++fix) {
      v1::Probe& probe = *request.add_probes();
      probe.set_driver("fast");
      probe.set_unix_ms(unix_ms + to_ms(10min) - 1000 * fix);
    }
    net::call(*cluster_.query, idle.url(), client::kPushProbes, request, 5s, [](const auto&) {});
  }
  world_.run_for(8s);
  cluster_.drivers.sending = true;
  world_.run_for(20s);
  EXPECT_LT(to_seconds(world_.now() - claimed(Profile::kCar).value()), 20);
  EXPECT_THAT(cluster_.newest()->manifest.timeline().periods(), testing::IsEmpty());
}

// The street's jam is young, but nothing would bring it back.
TEST_P(OneTime, NoLeapOfOneBootClockErasesAJamOrMovesTheClustersTime) {
  cluster_.assign(cluster_.traffic);
  cluster_.drivers.kmh = 9;
  world_.run_for(100s);
  cluster_.drivers.sending = false;
  for (int leap = 0; leap < 3; ++leap) {
    Machine& machine = leap == 0   ? cluster_.publisher()
                       : leap == 1 ? *cluster_.traffic[below(2)]
                                   : *cluster_.ingest[below(3)];
    // An owner's seal is then often under way.
    const SnapshotId last = cluster_.newest()->id();
    world_.run_until([&] { return cluster_.newest()->id() > last; }, 20s);
    world_.run_for(timers::kSnapshotPeriod - world_.between(0ms, 150ms));
    machine.leap_boot_clock(std::array<Duration, 3>{12s, 1h, 168h}[below(3)]);
    world_.run_for(30s);
    ASSERT_LT(cluster_.speed(SimulatedCluster::street(3)).kmh(), 20) << "leap " << leap;
    const snapshot::pb::Manifest& manifest = cluster_.newest()->manifest;
    EXPECT_THAT(manifest.timeline().periods(), testing::IsEmpty()) << "leap " << leap;
    for (const snapshot::pb::Seal& seal : manifest.seals())
      EXPECT_NEAR(seal.made_unix_ms(), cluster_.query->unix_ms() - 5000, 5000) << "leap " << leap;
  }
}

// The node that heard it gets no other probes, or is lost.
TEST_P(OneTime, AFastPhoneThatHasGoneMakesNoFixLateThoughTheCalendarWasOnceCorrected) {
  Machine& idle = *cluster_.ingest[below(3)];
  cluster_.cut_sender_from(idle);
  world_.run_for(20s);
  step_all(world_.between(2min, 14min));
  world_.run_for(20s);
  step_all(-error_);
  world_.run_for(40s);
  v1::PushProbesRequest request;
  v1::Probe& probe = *request.add_probes();
  probe.set_driver("fast");
  probe.set_unix_ms(cluster_.query->unix_ms() + to_ms(2h));
  net::call(*cluster_.query, idle.url(), client::kPushProbes, request, 5s, [](const auto&) {});
  world_.run_for(5s);
  if (below(2) == 0) idle.kill();
  expect_fresh_once_clocks_are_right();
}

TEST_P(OneTime, NoAgeIsTooLowAndAllAreFreshOnceTheClocksAreRight) {
  cluster_.assign(cluster_.traffic);
  cluster_.place_both_maps(true);
  watch(30s);
  do_many_things(14);
  expect_fresh_once_clocks_are_right();
}

// The next map has other regions, which inherit from several. A step of 4 s is too small to be taken for a restart.
TEST_P(OneTime, AStepBackInASwitchMakesAQuietStreetNeitherYoungerNorOlder) {
  cluster_.assign(cluster_.traffic);
  cluster_.place_both_maps(true);
  watch(40s);
  cluster_.drivers.sending = false;
  watch(world_.between(15s, 30s));
  const Instant before = claimed(Profile::kCar).value();
  value_or_fail(order_switch());
  watch(world_.between(0s, 9s));
  step_all(GetParam() % 2 == 0 ? -4s : -std::chrono::abs(any_step()));
  if (below(2) == 0) cluster_.assign({cluster_.traffic[below(2)]});
  watch(40s);
  ASSERT_EQ(&cluster_.newest_map(), &SimulatedCluster::next_map());
  for (const Profile profile : {Profile::kCar, Profile::kTaxi, Profile::kMotorbike}) {
    ASSERT_TRUE(claimed(profile)) << name_of(profile);
    EXPECT_LT(to_seconds(last_news_ - *claimed(profile)), 12) << name_of(profile);
  }
  EXPECT_NEAR(to_seconds(*claimed(Profile::kCar) - before), 0, 1.5);
}

// The owners' own clocks bear out the time with which the ingest nodes come back.
TEST_P(OneTime, AVendorGoesOnDatingItsPlacesIfTheirOwnersOutliveEveryIngestNode) {
  cluster_.assign(cluster_.traffic);
  cluster_.drivers.sending = false;
  watch(20s);
  send_vendors_file();
  watch(20s);
  for (int restart = 0; restart < 2; ++restart) {
    for (Machine* machine : cluster_.ingest) machine->kill();
    watch(world_.between(1s, 4s));
    for (Machine* machine : cluster_.ingest) machine->start();
    watch(30s);
    ASSERT_TRUE(claimed(Profile::kCar)) << restart;
    EXPECT_LT(to_seconds(last_news_ - *claimed(Profile::kCar)), 3) << restart;
  }
}

// The cluster is still at the last release's level, where all that is stored is dated by the calendar.
class OneTimeInAnUpgrade : public OneTime {
 protected:
  OneTimeInAnUpgrade() : OneTime(snapshot::kClusterTimeLevel - 1) {
    cluster_.assign(cluster_.traffic);
    cluster_.place_both_maps(true);
    watch(30s);
  }

  void end_upgrade() {
    ASSERT_EQ(snapshot::level_of(cluster_.newest()->manifest), snapshot::kClusterTimeLevel - 1);
    cluster_.level = kOwnFeatureLevel;
    for (const std::vector<Machine*>& role : {cluster_.ingest, cluster_.traffic}) {
      for (Machine* machine : role) {
        machine->kill();
        machine->start();
        watch(3s);
      }
    }
    cluster_.add_voting_query_node();
    watch(40s);
    ASSERT_EQ(snapshot::level_of(cluster_.newest()->manifest), kOwnFeatureLevel);
  }
};

// The step is no longer than the owners' absence, so they cannot see it.
TEST_P(OneTimeInAnUpgrade, AStepBackMakesNeitherAQuietStreetNorAVendorYounger) {
  cluster_.drivers.sending = false;
  if (GetParam() % 2 == 0) send_vendors_file();
  watch(20s);
  for (Machine* owner : cluster_.traffic) owner->kill();
  step_all(-20s);
  watch(25s);
  for (Machine* owner : cluster_.traffic) owner->start();
  watch(30s);
  end_upgrade();
  expect_fresh_once_clocks_are_right();
}

TEST_P(OneTimeInAnUpgrade, NoAgeIsTooLowBeforeOrAfterItEnds) {
  do_many_things(8);
  watch(10s);
  end_upgrade();
  do_many_things(2);
  expect_fresh_once_clocks_are_right();
}

INSTANTIATE_TEST_SUITE_P(, OneTimeInAnUpgrade, testing::ValuesIn(simulation::seeds(4)),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(, OneTime, testing::ValuesIn(simulation::seeds(8)), testing::PrintToStringParamName());

}  // namespace
}  // namespace kestrel::ingest
