// Calls whose callers go while another node has them, in simulated time.
#include "client/withdrawals.h"

#include <gmock/gmock.h>

#include "client/balancer.h"
#include "client/methods.h"
#include "simulation/world/world.h"

namespace kestrel::client {
namespace {

using simulation::Machine;
using testing::ElementsAre;

// One node passes calls to another, which answers none.
class PassedCalls : public testing::Test {
 protected:
  void start(FeatureLevel level) {
    world_.add_machine("http://replica:1", [this](Machine& machine) {
      const auto withdrawn = std::make_shared<WithdrawnCalls>(machine.router());
      machine.router().handle(kMatrix, [this, &machine, &calls = *withdrawn](const auto& call) {
        watches_.push_back(calls.watch(call.exchange().request()));
        machine.after(1h, [call] {});
      });
      return withdrawn;
    });
    cluster::pb::Layout layout;
    cluster::pb::Node& node = *layout.add_nodes();
    node.set_url("http://replica:1");
    node.set_role(cluster::pb::QUERY);
    cluster::pb::View view;
    view.set_level(level);
    view.set_layout(layout.SerializeAsString());
    view.set_layout_hash(1);
    views_.publish(value_or_fail(cluster::ClusterView::from(view, {})));
    front_ = &world_.add_machine(
        "http://front:1", [&](Machine& machine) { return std::make_shared<Balancer>(machine, views_, Seeds{}); });
    world_.run_for(1ms);
  }
  ~PassedCalls() override { world_.shut_down(); }

  void pass_on(Duration patience_of_caller) {
    Effort effort = Effort::quick(front_->now() + 3s);
    effort.has_caller_gone = [this, until = front_->now() + patience_of_caller] { return front_->now() >= until; };
    front_->program<Balancer>()->call(Destination::near({}), kMatrix, {}, effort,
                                      [this](const auto& reply) { ends_.push_back(reply.error().code); });
    world_.run_for(5ms);
  }
  std::vector<bool> withdrawn() const {
    std::vector<bool> each;
    each.reserve(watches_.size());
    for (const WithdrawnCalls::Watch& watch : watches_) each.push_back(watch.is_withdrawn());
    return each;
  }

  cluster::ViewSource views_;
  std::vector<WithdrawnCalls::Watch> watches_;
  std::vector<Code> ends_;
  simulation::World world_{1};
  Machine* front_ = nullptr;
};

TEST_F(PassedCalls, AreWithdrawnSoonAfterTheirOwnCallersGo) {
  start(kOwnFeatureLevel);
  for (const Duration patience : {80ms, 200ms, 80ms}) pass_on(patience);
  world_.run_for(60ms);
  EXPECT_THAT(withdrawn(), ElementsAre(false, false, false));
  world_.run_for(35ms);
  EXPECT_THAT(withdrawn(), ElementsAre(true, false, true));
  EXPECT_THAT(ends_, ElementsAre(Code::kCanceled, Code::kCanceled));
}

TEST_F(PassedCalls, EndUntoldWhileTheOtherNodeMayBeOfTheLastRelease) {
  start(2);
  pass_on(80ms);
  world_.run_for(200ms);
  EXPECT_THAT(withdrawn(), ElementsAre(false));
  EXPECT_THAT(ends_, ElementsAre(Code::kCanceled));
}

}  // namespace
}  // namespace kestrel::client
