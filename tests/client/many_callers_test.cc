// Many client threads against teams of one node, in simulated time: overload, and the loss of a home.
#include <gmock/gmock.h>

#include <numeric>
#include <ranges>

#include "client/balancer.h"
#include "client/methods.h"
#include "client/shedder.h"
#include "simulation/world/world.h"
#include "support/known_bug.h"
#include "support/views.h"

namespace kestrel::client {
namespace {

using simulation::Machine;

constexpr size_t kNodes = 8;
constexpr size_t kThreads = 16;
constexpr Duration kCost = 250us;
constexpr double kCapacity = kNodes * (1s / kCost);
constexpr Duration kViewPeriod = 200ms;

// Matching calls skip the queue, and a refusal costs a quarter of an answer.
struct Node {
  void serve(Machine& machine, const net::Call<v1::MatrixRequest, v1::MatrixResponse>& call, Instant now) {
    const bool is_matching = call.request().sources_size() > 0;
    const Duration queued = std::max(free_at, now) - now;
    shedder.note_wait(queued, now);
    const bool is_admitted = is_matching || !shedder.is_overloaded() || queued <= shedder.long_wait();
    free_at = now + queued + (is_admitted ? kCost : kCost / 4);
    asked += kCost;
    if (!is_admitted) return call.reply(tl::unexpected{Error{Code::kResourceExhausted, "overloaded", 1s}});
    const Duration wait = is_matching ? 0ms : queued;
    machine.after(wait + kCost, [call] { call.reply(v1::MatrixResponse{}); });
  }

  Shedder shedder;
  Instant free_at;
  Duration asked{};
  double load = 0;
};

class Callers {
 public:
  explicit Callers(uint64_t seed = 1) : world(seed) {
    for (Node& node : nodes_) {
      urls_.push_back(fmt::format("http://node{}:1", urls_.size()));
      machines.push_back(&world.add_machine(urls_.back(), [this, &node](Machine& own) {
        own.router().handle(kMatrix, [this, &node, &own](const auto& call) { node.serve(own, call, world.now()); });
        return std::make_shared<int>();
      }));
    }
    publish_loads();
    for (; threads.size() < kThreads; world.run_for(1ms)) {
      threads.push_back(&world.add_machine(fmt::format("http://client{}:1", threads.size()), [this](Machine& own) {
        return std::make_shared<Balancer>(own, views_, Seeds{});
      }));
    }
  }
  ~Callers() { world.shut_down(); }

  // Counts anew. One call in 25 is a matching call.
  void offer(double share_of_capacity, Duration time) {
    matching_waits.clear();
    answered = failed = failed_matching = 0;
    for (const Instant end = world.now() + time; world.now() < end;) {
      call(*threads[world.random().below(kThreads)], world.random().chance(0.04));
      world.run_for(from_seconds(world.random().uniform(0, 2) / (share_of_capacity * kCapacity)));
    }
  }

  // Each answer brings the thread's next call.
  void keep_in_flight(int calls_of_each_thread, Duration time) {
    calls_again_until_ = world.now() + time;
    for (Machine* thread : threads) {
      for (int i = 0; i < calls_of_each_thread; ++i) call(*thread, false);
    }
    world.run_for(time);
  }

  // The callers go on calling.
  void stall(std::span<Machine* const> nodes, Duration after, Duration length) {
    for (Machine* node : nodes) {
      world.after(after, [node] { node->pause(); });
      world.after(after + length, [node] { node->resume(); });
    }
  }

  void stall_often_at_full_load() {
    for (const Duration after : {1s, 2s, 3s, 4s}) stall(machines, after, 150ms);
    keep_in_flight(128, 5s);
  }

  int failures_in_a_stall(double share_of_capacity, Duration length) {
    offer(share_of_capacity, 2s);
    stall(machines, 100ms, length);
    offer(share_of_capacity, 2s);
    return failed + failed_matching;
  }

  Duration matching_p99() {
    std::ranges::sort(matching_waits);
    return matching_waits.at(matching_waits.size() * 99 / 100);
  }

  simulation::World world;
  std::vector<Machine*> machines;
  std::vector<Machine*> threads;
  std::vector<Duration> matching_waits;
  int answered = 0;
  int failed = 0;
  int failed_matching = 0;

 private:
  void call(Machine& thread, bool is_matching) {
    v1::MatrixRequest request;
    if (is_matching) request.add_sources();
    Effort effort = Effort::quick(thread.now() + 300ms);
    effort.yields = !is_matching;
    thread.program<Balancer>()->call(Destination::near(RegionId{0}), kMatrix, request, effort,
                                     [this, &thread, is_matching, made = world.now()](const auto& reply) {
                                       ++(reply ? answered : is_matching ? failed_matching : failed);
                                       if (is_matching) matching_waits.push_back(world.now() - made);
                                       if (world.now() < calls_again_until_) call(thread, is_matching);
                                     });
  }

  // A node that fails stays in the view, so the callers must cope alone.
  void publish_loads() {
    std::string loads;
    for (Node& node : nodes_) {
      node.load += 0.3 * (to_seconds(std::exchange(node.asked, 0ms)) / to_seconds(kViewPeriod) - node.load);
      loads.push_back(static_cast<char>(static_cast<uint8_t>(std::min(255.0, 100 * node.load))));
    }
    std::vector<uint32_t> all(kNodes);
    std::iota(all.begin(), all.end(), 0);
    views_.publish(test::query_view(urls_, {all}, 1, loads));
    world.after(kViewPeriod, [this] { publish_loads(); });
  }

  std::array<Node, kNodes> nodes_;
  Instant calls_again_until_;
  std::vector<std::string> urls_;
  cluster::ViewSource views_;
};

class ManyCallers : public testing::Test, public Callers {};

TEST_F(ManyCallers, NoCallIsRefusedAtSeventyPercentEvenFromAColdStart) {
  offer(0.7, 10s);
  EXPECT_EQ(failed + failed_matching, 0);
}

TEST_F(ManyCallers, AtTwiceTheCapacityMostOfItIsServedAndEveryMatchingCall) {
  offer(0.7, 1s);
  offer(2, 10s);
  fmt::print("served {:.0f}% of the capacity\n", 10 * answered / kCapacity);
  EXPECT_GE(answered, 0.85 * 10 * kCapacity);
  EXPECT_EQ(failed_matching, 0);

  offer(0.7, 300ms);
  offer(0.7, 3s);
  EXPECT_EQ(failed + failed_matching, 0);
}

TEST_F(ManyCallers, AStallOfSomeNodesOrOfAllCostsNoCall) {
  offer(0.5, 3s);
  for (const size_t nodes : {size_t{1}, kNodes / 2, kNodes}) {
    for (const Duration length : {100ms, 200ms}) {
      stall({machines.data(), nodes}, 100ms, length);
      offer(0.5, 2s);
      EXPECT_EQ(failed + failed_matching, 0) << nodes << " nodes for " << to_ms(length) << " ms";
    }
  }
}

TEST_F(ManyCallers, CallersThatWaitForEachAnswerAreNotRefused) {
  stall(machines, 1s, 150ms);
  keep_in_flight(128, 5s);
  EXPECT_EQ(failed, 0);
  EXPECT_GE(answered, 0.9 * 5 * kCapacity);
}

TEST_F(ManyCallers, CallersThatWaitForEachAnswerOutlastLongerStalls) {
  stall_often_at_full_load();
  EXPECT_GE(answered, 0.85 * 5 * kCapacity);
  EXPECT_EQ(failed, 0);
}

class ManySeeds : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(, ManySeeds, testing::Range<uint64_t>(2, 42));

TEST_P(ManySeeds, CallersThatWaitForEachAnswerOutlastLongerStalls) {
  Callers callers{GetParam()};
  callers.stall_often_at_full_load();
  EXPECT_EQ(callers.failed, 0);
}

TEST_F(ManyCallers, HedgesDoNotTurnAStallOfAllNodesIntoAnOverload) {
  EXPECT_EQ(failures_in_a_stall(0.5, 285ms), 0);
  EXPECT_EQ(failures_in_a_stall(0.7, 200ms), 0);
}

TEST(LongStall, OfAQuarterSecondAtSeventyPercentCostsNoCall) {
  const auto fails_no_call = [](uint64_t seed) {
    Callers callers{seed};
    const int failures = callers.failures_in_a_stall(0.7, 250ms);
    EXPECT_LT(failures, callers.answered / 100) << "seed " << seed;
    return failures == 0;
  };
  test::expect_known_bug("load-stall-at-full-load-fails-calls",
                         std::ranges::all_of(std::views::iota(uint64_t{1}, uint64_t{41}), fails_no_call));
}

TEST(FrozenNode, IsNoStallOfAllWhileAnotherWorksOnALargeCall) {
  simulation::World world{1};
  const std::vector<std::string> urls{"http://first:1", "http://second:1"};
  Machine* at_work = nullptr;
  std::vector<Machine*> nodes;
  nodes.reserve(urls.size());
  for (const std::string& url : urls) {
    nodes.push_back(&world.add_machine(url, [&](Machine& own) {
      own.router().handle("GET", "/live", net::Access::kOpen, [](const auto& exchange) { exchange->respond({}); });
      own.router().handle(kMatrix, [&](const auto& call) {
        const bool is_large = call.request().sources_size() > 0;
        if (is_large) at_work = &own;
        own.after(is_large ? 5s : 1ms, [call] { call.reply(v1::MatrixResponse{}); });
      });
      return std::make_shared<int>();
    }));
  }
  cluster::ViewSource views;
  views.publish(test::query_view(urls, {{0, 1}}));
  Machine& thread = world.add_machine("http://client:1",
                                      [&](Machine& own) { return std::make_shared<Balancer>(own, views, Seeds{}); });
  const auto call = [&](const v1::MatrixRequest& request, const Effort& effort, auto done) {
    thread.program<Balancer>()->call(Destination::near(RegionId{0}), kMatrix, request, effort, done);
  };
  v1::MatrixRequest large;
  large.add_sources();
  call(large, Effort::bulk(thread.now() + 60s), [](const auto&) {});
  world.run_for(1s);
  nodes[at_work == nodes[0] ? 1 : 0]->pause();
  Effort trip = Effort::quick(thread.now() + 300ms);
  trip.yields = true;
  bool is_answered = false;
  call({}, trip, [&](const auto& reply) { is_answered = reply.has_value(); });
  world.run_for(1s);
  EXPECT_TRUE(is_answered);
  world.shut_down();
}

TEST_F(ManyCallers, ALostHomeCostsNoCallAndLittleTime) {
  offer(0.5, 5s);
  const auto cut = [&](Machine& node) {
    for (const Machine* thread : threads) world.network().cut(node, *thread);
  };
  const std::vector<std::function<void(Machine&)>> faults{&Machine::kill, &Machine::pause, cut};
  for (size_t node = 0; node < faults.size(); ++node) {
    faults[node](*machines[node]);
    offer(0.5, 2s);
    fmt::print("fault {}: a matching p99 of {:.1f} ms\n", node, 1000 * to_seconds(matching_p99()));
    EXPECT_EQ(failed + failed_matching, 0);
    EXPECT_LE(matching_p99(), 15ms);
  }
}

}  // namespace
}  // namespace kestrel::client
