#include "query/engine/bulk_queue.h"

#include <gmock/gmock.h>

#include <latch>

#include "net/loop_thread.h"
#include "query/engine/costs.h"

namespace kestrel::query {
namespace {

const Context kPatient{{.deadline = Instant::max()}};

class BulkLine : public testing::Test {
 protected:
  BulkLine() {
    queue_.add_thread(first_.loop());
    first_.loop().post([this] { free_.wait(); });
  }

  // Whether a call is taken.
  bool offer() {
    const auto is_refused = std::make_shared<std::atomic<bool>>();
    queue_.add(kPatient, 0s, [is_refused](const Result<size_t>& thread) { *is_refused = !thread; });
    return !*is_refused;
  }

  BulkQueue queue_;
  std::latch free_{1};
  net::LoopThread first_{"first"};
};

TEST_F(BulkLine, ACallerThatFillsTheLineLosesItsOwnCallsAndAnothersGoesAlmostFirst) {
  net::Caller modest{"modest", 1};
  Context context = kPatient;
  context.caller = &modest;
  std::atomic<size_t> run = 0, refused = 0;
  std::latch done{BulkQueue::kMostInQuickLine + 1};
  for (size_t call = 0; call < BulkQueue::kMostInQuickLine; ++call) {
    queue_.add(kPatient, 0s, [&](const Result<size_t>& thread) {
      ++(thread ? run : refused);
      done.count_down();
    });
  }
  size_t run_before = SIZE_MAX;
  queue_.add(context, 1h, [&](const Result<size_t>& thread) {
    if (thread) run_before = run;
    done.count_down();
  });
  free_.count_down();
  done.wait();
  first_.stop();
  EXPECT_GE(refused, 1);
  EXPECT_LE(run_before, 1);
}

TEST_F(BulkLine, ACallGivesWayOnlyToThoseThatComeInItsTime) {
  std::string order;
  std::latch done{4};
  const auto add = [&](char name, Duration gives_way_for) {
    queue_.add(kPatient, gives_way_for, [&, name](const Result<size_t>&) {
      order += name;
      done.count_down();
    });
  };
  add('d', 1h);
  add('a', 1ms);
  std::this_thread::sleep_for(2ms);
  add('b', 0s);
  add('c', 0s);
  free_.count_down();
  done.wait();
  first_.stop();
  EXPECT_EQ(order, "abcd");
}

Context patient_since(Instant came) {
  Context context = kPatient;
  context.came = came;
  return context;
}

TEST_F(BulkLine, CallsGoInTheOrderInWhichTheyCameToTheirFirstNodes) {
  std::string order;
  std::latch done{3};
  const Instant start = BootClock::now();
  for (const char name : {'c', 'a', 'b'}) {
    queue_.add(patient_since(start - ('z' - name) * 1s), 0s, [&, name](const Result<size_t>&) {
      order += name;
      done.count_down();
    });
  }
  free_.count_down();
  done.wait();
  first_.stop();
  EXPECT_EQ(order, "abc");
}

TEST_F(BulkLine, ACallInStepsLetsItsLoopTurnAndOneOlderCallAtATimeGoFirst) {
  std::string order;
  std::latch done{4};
  const Instant start = BootClock::now();
  // Each has three steps, and does `meanwhile` in the first.
  const auto add = [&](char name, const std::function<void()>& meanwhile) {
    queue_.add(patient_since(start - ('z' - name) * 1s), 0s, [&, name, meanwhile](const Result<size_t>& thread) {
      queue_.go_on_in_steps(*thread, [&, name, meanwhile, left = 3]() mutable {
        order += name;
        if (left == 3) meanwhile();
        if (--left == 0) done.count_down();
        return left > 0;
      });
    });
  };
  add('c', [&] {
    first_.loop().post([&] { order += '.'; });
    add('d', [] {});
    add('b', [&] { add('a', [] {}); });
  });
  free_.count_down();
  done.wait();
  first_.stop();
  EXPECT_EQ(order, "c.bbbaaaccddd");
}

TEST_F(BulkLine, ACallerPaysForItsStepsAndItsAgeGainsItNothingOverAnother) {
  net::Caller modest{"modest", 1};
  Context newer = kPatient;
  newer.caller = &modest;
  std::string order;
  std::latch done{3};
  const auto run = [&](char name) {
    return [&, name](const Result<size_t>&) {
      order += name;
      done.count_down();
    };
  };
  queue_.add(patient_since(BootClock::now() - 2s), 0s, [&](const Result<size_t>& thread) {
    queue_.go_on_in_steps(*thread, [&] {
      std::this_thread::sleep_for(100ms);
      queue_.add(newer, 0s, run('m'));
      run('s')(0);
      return false;
    });
  });
  queue_.add(patient_since(BootClock::now() - 1s), 0s, run('o'));
  free_.count_down();
  done.wait();
  first_.stop();
  EXPECT_EQ(order, "smo");
}

TEST_F(BulkLine, TakesABurstButNoMoreOnceItIsSlow) {
  for (size_t call = 0; call < 2 * BulkQueue::kMostInSlowLine; ++call) EXPECT_TRUE(offer());
  std::this_thread::sleep_for(BulkQueue::kSlowAfter + 1ms);
  EXPECT_FALSE(offer());
  free_.count_down();
}

TEST_F(BulkLine, BoundsABurst) {
  for (size_t call = 0; call < BulkQueue::kMostInQuickLine; ++call) offer();
  EXPECT_FALSE(offer());
  free_.count_down();
}

TEST_F(BulkLine, AFullLineRefusesItsDearestCallAndNotTheNewcomer) {
  std::atomic<int> refused = 0;
  for (size_t call = 0; call < BulkQueue::kMostInQuickLine; ++call)
    queue_.add(kPatient, 1h, [&](const Result<size_t>& thread) { refused += thread ? 0 : 1; });
  EXPECT_TRUE(offer());
  EXPECT_EQ(refused, 1);
  free_.count_down();
  first_.stop();
}

TEST_F(BulkLine, AnOverloadCostsTripsAndThenStaleRoundsButNoFreshOne) {
  constexpr size_t kRound = BulkQueue::kMostInSlowLine, kTrips = 8;
  std::string refused, run;
  std::latch done{2 * kRound + kTrips + 1};
  const auto add = [&](char name, size_t count, Duration gives_way_for) {
    for (size_t call = 0; call < count; ++call) {
      queue_.add(kPatient, gives_way_for, [&, name](const Result<size_t>& thread) {
        (thread ? run : refused) += name;
        done.count_down();
      });
    }
  };
  add('t', kTrips, 1ms);
  add('s', kRound, 0s);
  std::this_thread::sleep_for(BulkQueue::kSlowAfter + 2ms);
  add('t', 1, 1ms);
  add('f', kRound, 0s);
  free_.count_down();
  done.wait();
  first_.stop();
  EXPECT_EQ(refused, std::string(kTrips + 1, 't') + std::string(kRound - kTrips, 's'));
  EXPECT_EQ(run, std::string(kRound, 'f') + std::string(kTrips, 's'));
}

TEST_F(BulkLine, RunsNoCallThatIsUnwantedAndThenTheNewestFirst) {
  std::string outcomes;
  std::latch done{6};
  const auto add = [&](
                       char name, const Context& context, const std::function<void()>& then = [] {}) {
    std::this_thread::sleep_for(1ms);
    queue_.add(context, 0s, [&, name, then](const Result<size_t>& thread) {
      outcomes += thread ? std::string{name} : fmt::format("({})", code_name(thread.error().code));
      then();
      done.count_down();
    });
  };
  const auto has_gone = std::make_shared<std::atomic<bool>>(false);
  Context leaving = kPatient;
  leaving.caller_gone = has_gone;
  add('-', Context{{.deadline = BootClock::now()}});
  add('a', kPatient, [&] { *has_gone = true; });
  add('-', leaving);
  for (const char name : {'b', 'c', 'd'}) add(name, kPatient);
  free_.count_down();
  done.wait();
  first_.stop();
  EXPECT_EQ(outcomes, "(deadline_exceeded)a(canceled)dcb");
}

TEST_F(BulkLine, ARoundIsDecodedThoughNewerPlacesKeepComingAndRunningOutOfTime) {
  v1::PlaceRequest place;
  for (int point = 0; point < 100; ++point) place.add_points();
  const CostMeter costs;
  const Workload placing = workload_of(place), round = workload_of_decoding(400'000, true);
  ASSERT_EQ(costs.lane_of(placing), costs.lane_of(round));

  std::string run;
  std::latch done{6};
  const auto add = [&](char name, const Workload& workload, const Context& context, const std::function<void()>& then) {
    std::this_thread::sleep_for(1ms);
    queue_.add(context, costs.gives_way_for(workload), [&, name, then](const Result<size_t>& thread) {
      if (thread) run += name;
      then();
      done.count_down();
    });
  };
  const Context late{{.deadline = BootClock::now()}};
  add('-', placing, late, [] {});
  add('a', placing, kPatient, [&] {
    add('r', round, kPatient, [] {});
    std::this_thread::sleep_for(10ms);
    add('-', placing, late, [] {});
    for (const char name : {'b', 'c'}) add(name, placing, kPatient, [] {});
  });
  free_.count_down();
  done.wait();
  first_.stop();
  EXPECT_EQ(run, "arcb");
}

TEST(BulkQueue, NoCallWaitsBehindALongOneWhileAThreadIsFree) {
  BulkQueue queue;
  std::latch others_done{10};
  std::promise<void> long_done;
  const net::LoopThread threads[] = {net::LoopThread{"first"}, net::LoopThread{"second"}};
  for (const net::LoopThread& thread : threads) queue.add_thread(thread.loop());
  queue.add(kPatient, 0s, [&](const Result<size_t>&) {
    others_done.wait();
    long_done.set_value();
  });
  for (int call = 0; call < 10; ++call)
    queue.add(kPatient, 0s, [&](const Result<size_t>&) { others_done.count_down(); });
  EXPECT_EQ(long_done.get_future().wait_for(60s), std::future_status::ready);
}

TEST(Costs, ABatchIsAsUrgentAsItsLeastUrgentCall) {
  v1::BatchRequest batch;
  const auto add = [&](int sources, int targets) {
    v1::MatrixRequest& matrix = *batch.add_calls()->mutable_matrix();
    while (matrix.sources_size() < sources) matrix.add_sources();
    while (matrix.targets_size() < targets) matrix.add_targets();
    return std::pair{CostMeter{}.lane_of(workload_of(batch)), workload_of(batch).is_matching};
  };
  EXPECT_EQ(add(50, 1), std::pair(BulkLane::kSmallCalls, true));
  EXPECT_EQ(add(1, 1), std::pair(BulkLane::kSmallCalls, false));
  EXPECT_EQ(add(50, 1), std::pair(BulkLane::kSmallCalls, false));
  EXPECT_EQ(add(1000, 1000), std::pair(BulkLane::kLong, false));
}

TEST(Costs, ARoundsBodiesAreDecodedAmongTheBatchesAndHoldUpNoPlace) {
  const CostMeter costs;
  const Workload round = workload_of_decoding_round(400'000);
  EXPECT_EQ(costs.lane_of(round), BulkLane::kSmallCalls);
  EXPECT_EQ(costs.gives_way_for(round), 0s);
  EXPECT_EQ(costs.lane_of(workload_of_decoding(30'000'000, true)), BulkLane::kMedium);
}

TEST(Costs, StepsFaresAndWideMatchingCallsShareNoLaneWithLongIsochrones) {
  v1::RouteRequest steps;
  steps.set_with_steps(true);
  v1::MatchRequest fare;
  v1::MatrixRequest matching;
  matching.add_targets();
  for (int i = 0; i < 150; ++i) fare.add_fixes(), matching.add_sources();
  v1::IsochroneRequest hour, minutes;
  hour.add_seconds(3600);
  minutes.add_seconds(300);
  const CostMeter costs;
  for (const Workload& one : {workload_of(steps), workload_of(fare), workload_of(matching), workload_of(minutes)})
    EXPECT_EQ(costs.lane_of(one), BulkLane::kShort);
  EXPECT_EQ(costs.lane_of(workload_of(hour)), BulkLane::kLong);
}

TEST(Costs, AKindThatTurnsOutDearLeavesTheShortLaneAlone) {
  const Workload area{Workload::Kind::kIsochrone, 10ms}, route{Workload::Kind::kRoute, 10ms};
  CostMeter costs;
  costs.note(area, 100ms);
  EXPECT_EQ(costs.lane_of(area), BulkLane::kMedium);
  EXPECT_EQ(costs.lane_of(route), BulkLane::kShort);
  for (int call = 0; call < 100; ++call) costs.note(area, 5ms);
  EXPECT_NEAR(to_seconds(costs.cost_of(area)), 0.005, 0.0005);
}

}  // namespace
}  // namespace kestrel::query
