#include "client/node_chooser.h"

#include <gmock/gmock.h>

#include "support/views.h"

namespace kestrel::client {
namespace {

class Streaks : public testing::Test {
 protected:
  Streaks() {
    views.publish(test::query_view({"http://a:1", "http://b:1", "http://c:1", "http://d:1"}, {{0, 1, 2, 3}}));
  }

  Peer* choose() { return peers.choose(Destination::near(RegionId{0}), {}, now); }

  cluster::ViewSource views;
  NodeChooser peers{views, {}, 1};
  Instant now = Instant{} + 1h;
};

TEST_F(Streaks, KeepCallsThatAreMadeTogetherOnOneNode) {
  Peer* first = choose();
  for (uint32_t call = 1; call <= NodeChooser::kStreakLead; ++call) {
    ++first->in_flight;
    EXPECT_EQ(choose(), first);
  }
}

TEST_F(Streaks, EndWhenTheNodeFallsBehind) {
  Peer* first = choose();
  first->in_flight = NodeChooser::kStreakLead + 1;
  EXPECT_NE(choose(), first);
}

TEST_F(Streaks, EndWhenTheNodeFails) {
  Peer* first = choose();
  first->in_flight = 1;
  first->health.note(Health::Outcome::kUnreachable, now);
  EXPECT_NE(choose(), first);
}

TEST_F(Streaks, DoNotHoldARetry) {
  const std::array tried{choose()};
  tried[0]->in_flight = 1;
  EXPECT_NE(peers.choose(Destination::near(RegionId{0}), {tried, true}, now), tried[0]);
}

TEST_F(Streaks, StillSpreadOneClientsCallsEvenly) {
  std::map<Peer*, int> calls;
  for (int call = 0; call < 40'000; ++call, now += 1ms) {
    Peer* peer = choose();
    peer->in_flight = 1;
    ++calls[peer];
  }
  EXPECT_THAT(calls, testing::SizeIs(4));
  for (const auto& [peer, count] : calls) EXPECT_NEAR(count, 10'000, 1'500) << peer->url;
}

TEST(Choice, SparesBusyNodesThatAreNeighboursInTheView) {
  std::vector<std::string> urls;
  for (char name = 'a'; name < 'q'; ++name) urls.push_back(std::string{"http://"} + name + ":1");
  cluster::ViewSource views;
  views.publish(test::query_view(urls, {{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}}));
  NodeChooser peers{views, {}, 1};
  const auto choose = [&] { return peers.choose(Destination::near(RegionId{0}), {}, Instant{} + 1h); };
  const auto is_busy = [](const Peer* peer) { return peer->url < "http://e"; };
  for (int call = 0; call < 1'000; ++call) {
    if (Peer* peer = choose(); is_busy(peer)) peer->load = 0.3;
  }
  int to_busy = 0;
  for (int call = 0; call < 10'000; ++call) to_busy += static_cast<int>(is_busy(choose()));
  EXPECT_LT(to_busy, 1'000);
}

}  // namespace
}  // namespace kestrel::client
