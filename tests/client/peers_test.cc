#include "client/peers.h"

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
  Peers peers{views, {}, 1};
  Instant now = Instant{} + 1h;
};

TEST_F(Streaks, KeepCallsThatAreMadeTogetherOnOneNode) {
  Peer* first = choose();
  for (uint32_t call = 1; call <= Peers::kStreakLead; ++call) {
    ++first->in_flight;
    EXPECT_EQ(choose(), first);
  }
}

TEST_F(Streaks, EndWhenTheNodeFallsBehind) {
  Peer* first = choose();
  first->in_flight = Peers::kStreakLead + 1;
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

}  // namespace
}  // namespace kestrel::client
