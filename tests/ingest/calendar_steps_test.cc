// A closure lasts its duration, or from its date, whatever the calendar has said before.
#include <gmock/gmock.h>

#include "client/methods.h"
#include "ingest/simulated_cluster.h"
#include "snapshot/archive/backup.h"
#include "snapshot/calendar.h"
#include "snapshot/format.h"
#include "snapshot/methods.h"
#include "snapshot/overrides/lifetimes.h"
#include "snapshot/overrides/overrides.h"

namespace kestrel::ingest {
namespace {

struct Closure {
  size_t block = 0;
  int64_t start_unix_ms = 0;
  int64_t end_unix_ms = 0;
  bool is_removed = false;
};

Closure set_closure(SimulatedCluster& cluster, size_t block) {
  const map::Map& map = SimulatedCluster::map();
  // Starts, ends and steps are whole hours, and the test is far shorter, so no look falls near a start or an end.
  const auto hours_s = [&](int least) { return 3600 * (least + to_ms(cluster.world.between(0ms, 3ms))); };
  const int64_t wait_s = hours_s(0);
  const int64_t now_ms = cluster.ingest[0]->unix_ms();
  v1::SetOverrideRequest request;
  request.set_name(fmt::format("works-{}", block));
  request.set_duration_s(hours_s(1));
  if (wait_s > 0) request.set_start_unix_ms(now_ms + wait_s * 1000);
  request.set_close(true);
  request.mutable_roads()->add_ways(map.road(map.segment(SimulatedCluster::street(block)).road).osm_way);
  value_or_fail(cluster.call(*cluster.ingest[0], client::kSetOverride, request));
  return {block, request.start_unix_ms(), now_ms + (wait_s + request.duration_s()) * 1000};
}

void remove_closure(SimulatedCluster& cluster, Closure& closure) {
  v1::RemoveOverrideRequest removal;
  removal.set_name(fmt::format("works-{}", closure.block));
  value_or_fail(cluster.call(*cluster.ingest[0], client::kRemoveOverride, removal));
  closure.is_removed = true;
}

TEST(CalendarSteps, StartAndEndNoClosureForGood) {
  for (const uint64_t seed : simulation::seeds(4)) {
    SCOPED_TRACE(fmt::format("KESTREL_SEEDS={}", seed));
    SimulatedCluster cluster{seed};
    simulation::World& world = cluster.world;
    world.run_for(25s);
    std::vector<Closure> closures;
    for (const size_t block : {1, 4, 7, 10, 13}) closures.push_back(set_closure(cluster, block));
    world.run_for(10s);
    Duration ahead{0};
    for (int step = 0; step < 8; ++step) {
      const Duration next = step % 2 == 1 ? 0h : 1h * to_ms(world.between(1ms, 8ms));
      for (simulation::Machine* node : cluster.ingest) node->step_calendar(next - ahead);
      ahead = next;
      world.run_for(25s);
      for (const Closure& closure : closures) {
        const int64_t now_ms = (closure.start_unix_ms != 0 ? cluster.ingest[0] : cluster.query)->unix_ms();
        const bool holds = !closure.is_removed && closure.start_unix_ms <= now_ms && now_ms < closure.end_unix_ms;
        EXPECT_EQ(cluster.speed(SimulatedCluster::street(closure.block)).is_closed(), holds)
            << "block " << closure.block << " at step " << step;
      }
      if (step == 4) remove_closure(cluster, closures[seed % closures.size()]);
    }
  }
}

TEST(CalendarSteps, LetNoSwitchReopenAClosureThatTheyHaveSetAside) {
  SimulatedCluster cluster{1};
  cluster.world.run_for(25s);
  snapshot::pb::OrderMapRequest order;
  order.set_stage(SimulatedCluster::shorter_map().id());
  value_or_fail(cluster.call(*cluster.ingest[0], snapshot::kOrderMap, order));
  const map::Map& map = SimulatedCluster::map();
  v1::SetOverrideRequest request;
  request.set_name("works");
  request.set_start_unix_ms(cluster.query->unix_ms());
  request.set_duration_s(60);
  request.set_close(true);
  request.mutable_roads()->add_ways(map.road(map.segment(SimulatedCluster::street(14)).road).osm_way);
  value_or_fail(cluster.call(*cluster.ingest[0], client::kSetOverride, request));
  for (simulation::Machine* node : cluster.ingest) node->step_calendar(2h);
  cluster.world.run_for(15s);
  ASSERT_EQ(cluster.newest()->manifest.overrides().lapsed_size(), 1);
  order.set_switch_to(SimulatedCluster::shorter_map().id());
  EXPECT_FALSE(cluster.call(*cluster.ingest[0], snapshot::kOrderMap, order));
  cluster.world.run_for(1min);
  EXPECT_TRUE(cluster.call(*cluster.ingest[0], snapshot::kOrderMap, order));
}

// The oracle is the simulator's true time. Closures are set, and all ingest nodes go down, whatever the clocks say, but
// for the one story that no cluster can tell from a longer outage: see journal/override-lifetimes.md.
class Lifetimes : public testing::TestWithParam<uint64_t> {
 protected:
  // An end waits for a round, and a node that starts for its first snapshot.
  static constexpr Duration kLateness = 15s;

  struct Timed {
    size_t block = 0;
    Instant start;
    Instant end;
    bool is_dated = false;
    bool was_set_slow = false;
    // Downtime need not count if the clocks have stepped.
    Duration uncounted{0};
  };

  size_t below(size_t count) { return world_.random().below(count); }
  Duration any_error() { return std::array<Duration, 5>{30s, 240s, 2h, -30s, -240s}[below(5)]; }

  void set_clocks(Duration error) {
    for (simulation::Machine* node : cluster_.ingest) node->step_calendar(error - error_);
    error_ = error;
  }

  void set_one() {
    const map::Map& map = SimulatedCluster::map();
    const size_t block = 1 + 2 * closures_.size();
    const auto lasts = std::chrono::floor<std::chrono::seconds>(world_.between(60s, 300s));
    const bool is_dated = error_ < lasts && below(3) == 0;
    v1::SetOverrideRequest request;
    request.set_name(fmt::format("works-{}", block));
    request.set_duration_s(lasts.count());
    if (is_dated) request.set_start_unix_ms(cluster_.query->unix_ms());
    request.set_close(true);
    request.mutable_roads()->add_ways(map.road(map.segment(SimulatedCluster::street(block)).road).osm_way);
    closures_.push_back({block, world_.now(), world_.now() + lasts, is_dated, error_ < 0s});
    value_or_fail(cluster_.call(*cluster_.ingest[below(3)], client::kSetOverride, request));
  }

  void cut_power() {
    for (simulation::Machine* node : cluster_.ingest) node->cut_power();
    const Duration down = world_.between(1s, 40s);
    world_.run_for(down);
    const bool cannot_be_told = error_ < 0s && std::ranges::any_of(closures_, &Timed::was_set_slow);
    if (!cannot_be_told) set_clocks(below(3) == 0 ? 0s : any_error());
    for (Timed& closure : closures_) closure.uncounted += down + timers::kSnapshotPeriod;
    has_restarted_ = true;
    for (simulation::Machine* node : cluster_.ingest) node->start();
  }

  void watch(Duration time) {
    world_.run_for(kLateness);
    for (const Instant until = world_.now() + time; world_.now() < until; world_.run_for(1s)) {
      for (const Timed& closure : closures_) {
        if (error_ != 0s && (closure.is_dated || has_restarted_)) continue;
        const bool is_closed = cluster_.speed(SimulatedCluster::street(closure.block)).is_closed();
        const Instant latest_end = closure.end + kLateness + (closure.is_dated ? 0s : closure.uncounted);
        ASSERT_TRUE(is_closed || world_.now() >= closure.end - 1s) << "block " << closure.block << " opens early";
        ASSERT_TRUE(!is_closed || world_.now() <= latest_end) << "block " << closure.block << " opens late";
        ++looks_;
      }
    }
  }

  SimulatedCluster cluster_{GetParam()};
  simulation::World& world_ = cluster_.world;
  std::vector<Timed> closures_;
  // How far the ingest nodes' calendars are ahead.
  Duration error_{0};
  bool has_restarted_ = false;
  int looks_ = 0;
};

TEST_P(Lifetimes, NoStepOfTheClocksShortensAClosure) {
  cluster_.drivers.sending = false;
  world_.run_for(15s);
  for (int event = 0; event < 7 && !HasFailure(); ++event) {
    if (const size_t kind = below(3); kind == 0) {
      cut_power();
    } else {
      set_clocks(error_ != 0s ? 0s : any_error());
    }
    watch(3s);
    set_one();
  }
  set_clocks(0s);
  watch(200s);
  EXPECT_GT(looks_, 1000);
}

// A machine whose clock source is bad leaps in both its clocks, and only its calendar is put right.
TEST_P(Lifetimes, NoLeapOfTheBootClocksShortensAClosure) {
  cluster_.drivers.sending = false;
  world_.run_for(15s);
  for (int event = 0; event < 4 && !HasFailure(); ++event) {
    set_one();
    world_.run_for(world_.between(0s, 8s));
    const bool calendars_leap = below(2) == 0;
    const Duration leap = std::array<Duration, 3>{calendars_leap ? 70s : 30s, 240s, 2h}[below(3)];
    const auto leaping = std::span{cluster_.ingest}.subspan(below(3));
    for (simulation::Machine* node : leaping) node->leap_boot_clock(leap);
    for (simulation::Machine* node : leaping) node->step_calendar(calendars_leap ? leap : 0s);
    world_.run_for(world_.between(0s, 20s));
    for (simulation::Machine* node : leaping) node->step_calendar(calendars_leap ? -leap : 0s);
    watch(3s);
  }
  watch(200s);
  EXPECT_GT(looks_, 500);
}

// The clocks may be wrong both when the backup is taken and when it is restored.
TEST_P(Lifetimes, NoWrongClockKeepsAClosureOutOfABackupOrARestore) {
  world_.run_for(15s);
  for (int count = 0; count < 4; ++count) set_one();
  if (GetParam() % 2 == 0) cut_power();
  set_clocks(GetParam() % 4 == 3 ? -240s : 2h);
  world_.run_for(15s);
  const auto backup = value_or_fail(cluster_.call(*cluster_.ingest[0], snapshot::kTakeBackup, {}));
  snapshot::BackupWriter writer;
  std::string state;
  for (const uint64_t hash : snapshot::blobs_named_by(backup)) {
    snapshot::pb::GetBlobRequest request;
    request.set_hash(hash);
    state +=
        writer.add_blob(hash, value_or_fail(cluster_.call(*cluster_.ingest[0], snapshot::kGetBlob, request)).blob());
  }
  state += writer.add(backup);
  snapshot::BackupHead head;
  head.add(state);
  world_.shut_down();

  // Its world begins anew, so every closure is young.
  SimulatedCluster restored{GetParam(), 3, timers::kSnapshotPeriod, head.hash()};
  const Duration error = below(2) == 0 ? 0h : 5h;
  for (simulation::Machine* node : restored.ingest) node->step_calendar(error);
  restored.world.run_for(40s);
  snapshot::pb::RestoreRequest request;
  request.set_map(backup.map());
  request.set_part(writer.head() + state);
  request.set_is_last(true);
  for (simulation::Machine* node : restored.ingest) value_or_fail(restored.call(*node, snapshot::kRestore, request));
  restored.world.run_for(10s);
  for (simulation::Machine* node : restored.ingest) node->step_calendar(-error);
  restored.world.run_for(15s);
  for (const Timed& closure : closures_)
    EXPECT_TRUE(restored.speed(SimulatedCluster::street(closure.block)).is_closed()) << "block " << closure.block;
}

INSTANTIATE_TEST_SUITE_P(, Lifetimes, testing::ValuesIn(simulation::seeds(8)), testing::PrintToStringParamName());

// The closure is set at this time, for 50 s.
constexpr int64_t kSetMs = 1'800'000'000'000;

snapshot::pb::Manifest with_an_old_closure() {
  snapshot::pb::Manifest manifest;
  manifest.set_version(snapshot::kManifestVersion);
  snapshot::pb::Override& entry = *manifest.mutable_overrides()->add_overrides();
  entry.set_blob(1);
  v1::Override& about = *entry.mutable_about();
  about.set_name("works");
  about.set_action("close");
  about.set_set_unix_ms(kSetMs);
  about.set_expires_unix_ms(kSetMs + 50'000);
  return manifest;
}

// This makes the next manifest at so many seconds after the setting, by a calendar that is ahead by `error`.
void publish(snapshot::pb::Manifest& manifest, int64_t seconds, Duration error, bool has_restarted = false) {
  const snapshot::pb::Timeline before = manifest.timeline();
  const int64_t stamp_ms = kSetMs + 1000 * seconds;
  manifest.mutable_timeline()->set_lead_ms(to_ms(error));
  manifest.mutable_timeline()->set_noted_stamp_ms(stamp_ms);
  if (has_restarted) manifest.mutable_timeline()->set_resumed_stamp_ms(stamp_ms);
  snapshot::time_overrides(manifest, before, {stamp_ms + to_ms(error), stamp_ms + to_ms(error)},
                           stamp_from_ms(stamp_ms));
}

TEST(CalendarSteps, ThatArePastProlongNoClosureInABackup) {
  snapshot::pb::Manifest manifest = with_an_old_closure();
  publish(manifest, 0, 0h);
  publish(manifest, 5, 2h);
  publish(manifest, 10, 2h, true);
  publish(manifest, 15, 0h);
  EXPECT_NEAR(snapshot::overrides_to_carry(manifest).overrides(0).about().expires_unix_ms(), kSetMs + 50'000, 5'000);
}

TEST(CalendarSteps, InAnUpgradeLeaveNoEarlierDateToALeaderOfTheLastRelease) {
  snapshot::pb::Manifest manifest = with_an_old_closure();
  manifest.set_version(snapshot::manifest_version(3));
  publish(manifest, 0, 0h);
  publish(manifest, 5, -2h);
  EXPECT_EQ(manifest.overrides().overrides(0).about().expires_unix_ms(), kSetMs + 50'000);
}

TEST(CalendarSteps, AroundARestartInAnUpgradeProlongNoClosure) {
  snapshot::pb::Manifest manifest = with_an_old_closure();
  manifest.set_version(snapshot::manifest_version(3));
  publish(manifest, 0, 0h);
  publish(manifest, 5, 2h);
  publish(manifest, 10, 2h, true);
  for (int seconds = 15; seconds < 70; seconds += 5) {
    publish(manifest, seconds, 0h);
    EXPECT_EQ(snapshot::is_active(manifest.overrides().overrides(0)), seconds < 50) << seconds;
  }
  // It is still kept aside, and does not come back.
  publish(manifest, 70, 2h);
  publish(manifest, 75, 2h, true);
  publish(manifest, 80, 0h);
  EXPECT_FALSE(snapshot::is_active(manifest.overrides().overrides(0)));
}

// The cluster's time leaps two hours under a leader of the last release, and every calendar stays right.
TEST(LeaptTime, InAnUpgradeEndsNoClosure) {
  snapshot::pb::Manifest manifest = with_an_old_closure();
  manifest.set_version(snapshot::manifest_version(3));
  publish(manifest, 0, 0h);
  manifest.mutable_timeline()->set_lead_ms(to_ms(-2h));
  manifest.mutable_timeline()->set_noted_stamp_ms(kSetMs + to_ms(2h + 5s));
  publish(manifest, 7200 + 10, -2h);
  manifest.set_version(snapshot::kManifestVersion);
  publish(manifest, 7200 + 45, -2h);
  EXPECT_TRUE(snapshot::is_active(manifest.overrides().overrides(0)));
  publish(manifest, 7200 + 55, -2h);
  EXPECT_FALSE(snapshot::is_active(manifest.overrides().overrides(0)));
}

TEST(CalendarSteps, LeaveAClosureThatIsTakenOverUnderSlowClocksAtMostItsDuration) {
  snapshot::pb::Manifest manifest = with_an_old_closure();
  publish(manifest, 10, -1h);
  publish(manifest, 45, 0h);
  EXPECT_TRUE(snapshot::is_active(manifest.overrides().overrides(0)));
  publish(manifest, 61, 0h);
  EXPECT_FALSE(snapshot::is_active(manifest.overrides().overrides(0)));
}

TEST(CalendarSteps, RightClocksMakeNoneThoughTheDelaysOfEachWayDiffer) {
  std::vector<std::string> urls{"http://a:1", "http://b:1", "http://c:1"};
  simulation::World world{1};
  world.network().set_weather({.most_delay = 400ms});
  const auto boot = [&](simulation::Machine& machine) {
    return std::make_shared<snapshot::Calendar>(machine, machine.router(), machine.url(), [&] { return urls; });
  };
  std::vector<simulation::Machine*> nodes;
  nodes.reserve(urls.size());
  for (const std::string& url : urls) nodes.push_back(&world.add_machine(url, boot));
  for (int look = 0; look < 20; ++look) {
    world.run_for(3s);
    for (const simulation::Machine* node : nodes) {
      ASSERT_TRUE(node->program<snapshot::Calendar>()->check_agreed());
      EXPECT_LE(std::abs(node->program<snapshot::Calendar>()->unix_ms() - node->unix_ms()), 2);
    }
  }
}

}  // namespace
}  // namespace kestrel::ingest
