// One client thread, whose nodes are idle but for one that catches up after a pause. All times are simulated.
#include <gmock/gmock.h>

#include "client/balancer.h"
#include "client/methods.h"
#include "simulation/world/world.h"
#include "support/views.h"

namespace kestrel::client {
namespace {

using simulation::Machine;

constexpr Duration kPause = 2s;
constexpr Duration kCatchingUp = 2s;
const Error kOverloaded{Code::kResourceExhausted, "overloaded", 1s};

// What has gathered in the node's sockets makes its turns long.
struct Backlog {
  Duration turn;
  // Matching calls are answered in the turn that reads them.
  Duration wait_of_trips;
};

// With no ingest majority a lease needs every voter, so the other nodes have none until some time after the pause.
struct Leases {
  bool are_lost = false;
  Duration back_after{};
};

class Cluster {
 public:
  Cluster(uint64_t seed, const Backlog& backlog, Leases leases) : backlog_(backlog), leases_(leases), world_(seed) {
    std::vector<std::string> urls;
    for (size_t node = 0; node < 3; ++node) {
      urls.push_back(fmt::format("http://node{}:1", node));
      nodes_.push_back(&world_.add_machine(urls.back(), [this](Machine& own) {
        own.router().handle(kMatrix, [this, &own](const auto& call) { serve(own, call); });
        return std::make_shared<int>();
      }));
    }
    views_.publish(test::query_view(urls, {{0, 1, 2}}, 1));
    client_ = &world_.add_machine("http://client:1",
                                  [this](Machine& own) { return std::make_shared<Balancer>(own, views_, Seeds{}); });
    world_.run_for(1ms);
  }
  ~Cluster() { world_.shut_down(); }

  // The node is the one that the client prefers.
  void pause_and_wake_a_node(int calls_per_s) {
    offer(100ms, calls_per_s);
    woken_ = last_called_;
    woke_ = world_.now() + kPause;
    woken_->pause();
    offer(kPause, calls_per_s);
    woken_->resume();
    offer(kCatchingUp + 1s, calls_per_s);
    world_.run_for(1s);
  }

  std::map<std::string, int> failed;

 private:
  void serve(Machine& node, const net::Call<v1::MatrixRequest, v1::MatrixResponse>& call) {
    last_called_ = &node;
    const Duration awake = world_.now() - woke_;
    if (&node != woken_ || awake > kCatchingUp) {
      net::Headers headers;
      if (leases_.are_lost && &node != woken_ && awake < leases_.back_after) headers.add(kNoLeaseHeader, "1");
      return call.reply(v1::MatrixResponse{}, headers);
    }
    const bool is_trip = call.request().sources_size() == 0;
    const Duration turn_end = backlog_.turn - awake % backlog_.turn;
    if (is_trip && awake > Shedder::kOverloadAfter) {
      node.after(turn_end, [call] { call.reply(tl::unexpected{kOverloaded}); });
    } else {
      node.after(turn_end + (is_trip ? backlog_.wait_of_trips : 0ms), [call] { call.reply(v1::MatrixResponse{}); });
    }
  }

  void offer(Duration time, int calls_per_s) {
    for (const Instant end = world_.now() + time; world_.now() < end;) {
      v1::MatrixRequest request;
      Effort effort = Effort::quick(client_->now() + 300ms);
      effort.yields = world_.random().chance(0.65);
      if (!effort.yields) request.add_sources();
      client_->program<Balancer>()->call(Destination::near(RegionId{0}), kMatrix, request, effort,
                                         [this](const auto& reply) {
                                           if (!reply) ++failed[reply.error().message];
                                         });
      world_.run_for(from_seconds(world_.random().uniform(0, 2) / calls_per_s));
    }
  }

  const Backlog backlog_;
  const Leases leases_;
  cluster::ViewSource views_;
  simulation::World world_;
  std::vector<Machine*> nodes_;
  Machine* client_ = nullptr;
  Machine* last_called_ = nullptr;
  Machine* woken_ = nullptr;
  Instant woke_;
};

void expect_no_failure(Leases leases) {
  uint64_t seed = 0;
  for (const int calls_per_s : {1'100, 4'000}) {
    for (const Duration turn : {1ms, 8ms, 60ms}) {
      for (const Duration wait : {0ms, 50ms, 100ms, 200ms}) {
        Cluster cluster{++seed, {turn, wait}, leases};
        cluster.pause_and_wake_a_node(calls_per_s);
        EXPECT_THAT(cluster.failed, testing::IsEmpty())
            << calls_per_s << " calls a second, turns of " << to_ms(turn) << " ms, trips wait " << to_ms(wait) << " ms";
      }
    }
  }
}

TEST(WokenNode, FailsNoTripThatAnIdleReplicaCouldAnswer) { expect_no_failure({}); }
TEST(WokenNode, FailsNoTripWhenItBringsEveryLeaseBack) { expect_no_failure({true, 800ms}); }
TEST(WokenNode, FailsNoTripThoughItAloneHasALease) { expect_no_failure({true, 1h}); }

}  // namespace
}  // namespace kestrel::client
