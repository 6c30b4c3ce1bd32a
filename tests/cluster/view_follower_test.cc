#include "cluster/view_follower.h"

#include <gtest/gtest.h>

#include "simulation/world/world.h"
#include "support/views.h"

namespace kestrel::cluster {
namespace {

using simulation::Machine;

// Two addresses, of which the client is given the first. Every view names both, and is newer than the last.
class TwoAddresses : public testing::Test {
 protected:
  TwoAddresses() {
    for (size_t i = 0; i < urls.size(); ++i) {
      world.add_machine(urls[i], [this, i](Machine& machine) {
        machine.router().handle(kGetView, [this, i](const auto& call) {
          if (cluster_at[i] == 0) return call.reply(error(Code::kUnavailable, "no leader"));
          pb::View view = test::query_view(urls, {}).to_wire(0);
          view.set_sequence(++sequence);
          view.set_cluster(cluster_at[i]);
          view.set_from_minority(is_minority);
          call.reply(view);
        });
        return std::make_shared<int>();
      });
    }
    client = &world.add_machine("http://client:1", [this](Machine& machine) {
      return std::make_shared<ViewFollower>(machine, std::vector{urls[0]});
    });
  }
  ~TwoAddresses() override { world.shut_down(); }

  uint64_t cluster_after(Duration time) {
    world.run_for(time);
    return client->program<ViewFollower>()->view()->cluster();
  }

  const std::vector<std::string> urls{"http://seed:1", "http://learned:1"};
  std::vector<uint64_t> cluster_at{7, 7};
  bool is_minority = false;
  uint64_t sequence = 0;
  simulation::World world{1};
  Machine* client = nullptr;
};

TEST_F(TwoAddresses, OnlyASeedLeadsAClientToAnotherCluster) {
  EXPECT_EQ(cluster_after(1s), 7);
  cluster_at = {0, 8};
  EXPECT_EQ(cluster_after(1min), 7);
  cluster_at = {9, 8};
  EXPECT_EQ(cluster_after(10s), 9);
}

TEST_F(TwoAddresses, AFrozenSeedDelaysTheFirstViewOnlyBriefly) {
  Machine& frozen = world.add_machine("http://frozen:1", [](Machine&) { return std::make_shared<int>(); });
  world.run_for(1ms);
  frozen.pause();
  for (int i = 0; i < 20; ++i) {
    client = &world.add_machine(fmt::format("http://client-{}:1", i), [this](Machine& machine) {
      return std::make_shared<ViewFollower>(machine, std::vector<std::string>{"http://frozen:1", urls[0]});
    });
    EXPECT_EQ(cluster_after(400ms), 7);
  }
}

TEST_F(TwoAddresses, AMinorityBindsNoClient) {
  is_minority = true;
  EXPECT_EQ(cluster_after(1s), 0);
  is_minority = false;
  cluster_at = {0, 8};
  EXPECT_EQ(cluster_after(5s), 8);
}

}  // namespace
}  // namespace kestrel::cluster
