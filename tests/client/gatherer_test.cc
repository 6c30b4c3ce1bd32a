// Calls that travel together, in simulated time.
#include <gmock/gmock.h>

#include "client/balancer.h"
#include "client/batches.h"
#include "client/error_details.h"
#include "client/methods.h"
#include "net/callers.h"
#include "simulation/world/world.h"
#include "support/views.h"

namespace kestrel::client {
namespace {

using simulation::Machine;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

// A call's answer is its number, but for these.
constexpr int kHasNoRoute = 404;
constexpr int kNeedsAnotherNode = 409;

int number_of(const v1::MatrixRequest& request) { return static_cast<int>(request.sources(0).lon()); }

Result<v1::MatrixResponse> answer_to(const v1::MatrixRequest& request) {
  Result<v1::MatrixResponse> answer;
  answer->mutable_snapshot()->set_id(7);
  answer->add_durations_ms(number_of(request));
  if (number_of(request) != kHasNoRoute) return answer;
  Error none{Code::kNotFound, "no route"};
  set_detail(none, answer->snapshot());
  return tl::unexpected{none};
}

class Gathering : public testing::Test {
 protected:
  // Two nodes of different teams hold region 0, and a third holds region 1.
  Gathering() {
    std::vector<std::string> urls;
    for (Machine*& node : nodes) {
      urls.push_back(fmt::format("http://node{}:1", urls.size()));
      node = &world.add_machine(urls.back(), [this](Machine& machine) {
        serve(machine);
        return std::make_shared<int>();
      });
    }
    views.publish(test::query_view(urls, {{0, 1}, {2}}, 1));
    client = &world.add_machine("http://client:1",
                                [&](Machine& machine) { return std::make_shared<Balancer>(machine, views, Seeds{}); });
    world.run_for(1ms);
  }
  ~Gathering() override { world.shut_down(); }

  void serve(Machine& machine) {
    machine.router().handle(kMatrix, [this, &machine](const auto& call) {
      home = &machine;
      singles.push_back(number_of(call.request()));
      call.reply(answer_to(call.request()));
    });
    machine.router().handle(kBatch, [this](const auto& call) {
      std::vector<int>& numbers = batches.emplace_back();
      if (lacks_batch) return call.reply(error(Code::kUnimplemented, "this node has no Batch"));
      v1::BatchResponse response;
      for (const v1::BatchCall& one : call.request().calls()) {
        const bool is_at_once = numbers.emplace_back(number_of(one.matrix())) != kNeedsAnotherNode;
        set_result(is_at_once ? answer_to(one.matrix()) : error(Code::kAborted, "alone"), *response.add_results());
      }
      call.reply(response);
    });
  }

  Effort matching() const { return {.deadline = client->now() + 300ms, .persist = true, .work = 8}; }
  void call(int number, const Effort& effort, uint32_t far_region = 0) {
    v1::MatrixRequest request;
    request.add_sources()->set_lon(number);
    ++unanswered;
    client->program<Balancer>()->call(Destination::near(RegionId{0}, RegionId{far_region}), kMatrix, request, effort,
                                      [this, number](const Result<v1::MatrixResponse>& reply) {
                                        --unanswered;
                                        EXPECT_EQ(snapshot_id_of(reply), 7);
                                        EXPECT_EQ(reply ? reply->durations_ms(0) : kHasNoRoute, number);
                                      });
  }
  void call_together(std::initializer_list<int> numbers) {
    for (const int number : numbers) call(number, matching());
    world.run_for(300ms);
    EXPECT_EQ(unanswered, 0);
  }

  cluster::ViewSource views;
  simulation::World world{1};
  std::array<Machine*, 3> nodes{};
  Machine* client;
  Machine* home = nullptr;
  bool lacks_batch = false;
  std::vector<int> singles;
  std::vector<std::vector<int>> batches;
  int unanswered = 0;
};

TEST_F(Gathering, ALoneCallGoesAloneAndABurstGoesInSmallBatches) {
  call_together({1});
  call_together({2, 3, kHasNoRoute, 5, 6, 7, 8});
  EXPECT_THAT(singles, ElementsAre(1));
  EXPECT_THAT(batches, UnorderedElementsAre(ElementsAre(2, 3, kHasNoRoute, 5, 6), ElementsAre(7, 8)));
}

TEST_F(Gathering, RelayedCallsOfDifferentCallersStayApart) {
  for (const int number : {1, 2, 3, 4}) {
    v1::MatrixRequest request;
    request.add_sources()->set_lon(number);
    net::Request encoded = net::encode_request(kMatrix.path, request);
    encoded.headers.add(net::kCallerHeader, number % 2 == 0 ? "even" : "odd");
    client->program<Balancer>()->send(Destination::near(RegionId{0}, RegionId{0}), encoded, matching(),
                                      [](const auto&) {});
  }
  world.run_for(300ms);
  EXPECT_THAT(batches, UnorderedElementsAre(ElementsAre(1, 3), ElementsAre(2, 4)));
}

TEST_F(Gathering, CallsOfAnotherUrgencyFloorDeadlineOrRegionStayApart) {
  std::array<Effort, 3> others{matching(), matching(), matching()};
  others[0].yields = true;
  others[1].floor = 7;
  others[2].deadline += 5ms;
  for (int number = 10; const Effort& effort : others) call(number++, effort);
  call(13, matching(), 1);
  call_together({1, 2});
  EXPECT_THAT(singles, UnorderedElementsAre(10, 11, 12, 13));
  EXPECT_THAT(batches, ElementsAre(ElementsAre(1, 2)));
}

TEST_F(Gathering, OnlyTheCallThatNeedsAnotherNodeIsSentAgain) {
  call_together({1, kNeedsAnotherNode, 3});
  EXPECT_THAT(singles, ElementsAre(kNeedsAnotherNode));
}

TEST_F(Gathering, TheCallsOfABatchThatIsTurnedDownAreSentAlone) {
  lacks_batch = true;
  call_together({1, 2});
  call_together({3, 4});
  EXPECT_THAT(singles, UnorderedElementsAre(1, 2, 3, 4));
  lacks_batch = false;
  call_together({5, 6});
  EXPECT_THAT(batches, ElementsAre(IsEmpty(), IsEmpty(), ElementsAre(5, 6)));
}

TEST_F(Gathering, TheCallsOfABatchThatMeetsAFrozenNodeAreAnsweredByAnother) {
  call_together({1});
  home->pause();
  call_together({2, 3, 4});
  EXPECT_GE(client->program<Balancer>()->hedges(), 3);
}

}  // namespace
}  // namespace kestrel::client
