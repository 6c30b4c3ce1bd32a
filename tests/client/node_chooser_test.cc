#include "client/node_chooser.h"

#include <gmock/gmock.h>

#include <deque>
#include <numeric>

#include "support/views.h"

namespace kestrel::client {
namespace {

std::vector<std::string> urls_of(size_t nodes) {
  std::vector<std::string> urls;
  while (urls.size() < nodes) urls.push_back(fmt::format("http://n{:03}:1", urls.size()));
  return urls;
}

cluster::ClusterView view_of_ingest_nodes(size_t count) {
  cluster::pb::Layout layout;
  for (const std::string& url : urls_of(count)) {
    cluster::pb::Node& node = *layout.add_nodes();
    node.set_name(url);
    node.set_url(url);
    node.set_role(cluster::pb::INGEST);
  }
  return test::view_of(layout);
}

TEST(IngestNodes, ThoseThatAMinoritysViewLeavesOutAreTriedNext) {
  const Instant now = Instant{} + 1h;
  cluster::ViewSource views;
  NodeChooser peers{views, {}, 1};
  views.publish(view_of_ingest_nodes(3));
  ASSERT_NE(peers.choose(Destination::ingest(), {}, now), nullptr);

  views.publish(view_of_ingest_nodes(1));
  const std::array tried{peers.choose(Destination::ingest(), {}, now)};
  EXPECT_EQ(tried[0]->url, urls_of(1)[0]);
  const Peer* next = peers.choose(Destination::ingest(), {.tried = tried, .was_sent = true}, now);
  ASSERT_NE(next, nullptr);
  EXPECT_NE(next, tried[0]);
}

// Four teams of two nodes, of which one holds region 0 and the other region 1.
class Teams : public testing::Test {
 protected:
  explicit Teams(std::string self = {}) : views(std::move(self)) {
    views.publish(test::query_view(urls_of(8), {{0, 2, 4, 6}, {1, 3, 5, 7}}, 2));
  }

  Peer* choose(uint32_t region = 0) { return peers.choose(Destination::near(RegionId{region}), {}, now); }

  cluster::ViewSource views;
  NodeChooser peers{views, {}, 1};
  Instant now = Instant{} + 1h;
};

TEST_F(Teams, AThreadKeepsToOne) {
  const cluster::TeamId home = choose()->team;
  for (uint32_t call = 0; call < 1'000; ++call, now += 10ms) EXPECT_EQ(choose(call % 2)->team, home);
}

TEST_F(Teams, CallsFillOneAfterAnother) {
  std::map<Peer*, uint32_t> calls;
  for (uint32_t call = 0; call < 2 * NodeChooser::kMostInFlight; ++call) ++calls[choose()], ++choose()->in_flight;
  EXPECT_THAT(calls, testing::AllOf(testing::SizeIs(2), testing::Each(testing::Pair(testing::_, 64))));
}

TEST_F(Teams, ABurstOfLargeCallsIsSharedEvenlyThoughALoneOneStaysAtHome) {
  const auto choose_large = [&] { return peers.choose(Destination::near(RegionId{0}), {.is_large = true}, now); };
  EXPECT_EQ(choose_large(), choose());
  std::map<Peer*, uint32_t> calls;
  for (int call = 0; call < 40; ++call) ++calls[choose_large()], ++choose_large()->in_flight;
  EXPECT_THAT(calls, testing::AllOf(testing::SizeIs(4), testing::Each(testing::Pair(testing::_, 10))));
}

TEST_F(Teams, CallsLeaveAHomeThatIsBehindSilentOrDownAndComeBack) {
  Peer* home = choose();
  home->health.note_behind(now);
  EXPECT_NE(choose(), home);
  now += 1s;
  ASSERT_EQ(choose(), home);

  home->in_flight = 1;
  home->health.note_sent(now);
  now += 30ms;
  EXPECT_NE(choose(), home);

  home->in_flight = 0;
  home->health.note(Health::Outcome::kUnreachable, now);
  EXPECT_NE(choose(), home);
  now += 1s;
  EXPECT_EQ(choose(), home);
}

TEST_F(Teams, CallsStayAtHomeWhenAllAreBehind) {
  Peer* home = choose();
  for (int team = 0; team < 4; ++team) choose()->health.note_behind(now);
  EXPECT_EQ(choose(), home);
}

TEST_F(Teams, ARetryGoesToAnother) {
  const std::array tried{choose()};
  EXPECT_NE(peers.choose(Destination::near(RegionId{0}), {tried, true}, now)->team, tried[0]->team);
}

struct OwnTeam : Teams {
  OwnTeam() : Teams("http://n004:1") {}
};

TEST_F(OwnTeam, ANodePassesCallsOnWithinItUnlessThatFails) {
  Peer* mate = choose(1);
  EXPECT_EQ(mate->url, "http://n005:1");
  mate->in_flight = 1'000;
  mate->health.note_behind(now);
  EXPECT_EQ(choose(1), mate);
  mate->health.note(Health::Outcome::kUnreachable, now);
  EXPECT_NE(choose(1), mate);
  EXPECT_NE(choose(0)->url, "http://n004:1");
}

// Every thread brings the same load, and sees the others only in the nodes' loads of a second before.
TEST(Homes, SpreadEvenlyWithinTwentySeconds) {
  constexpr size_t kNodes = 50;
  std::vector<uint32_t> all(kNodes);
  std::iota(all.begin(), all.end(), 0);
  for (const size_t threads_each : {1, 4, 20}) {
    Random random{threads_each};
    std::vector<Homes> threads(threads_each * kNodes);
    for (Homes& homes : threads) homes.follow(test::query_view(urls_of(kNodes), {all}, 1), random);
    std::deque<std::string> loads(5, std::string(kNodes, 0));
    for (Instant now{1h}; now < Instant{1h} + 20s; now += 200ms, loads.pop_front()) {
      const cluster::ClusterView view = test::query_view(urls_of(kNodes), {all}, 1, loads.front());
      std::string& next = loads.emplace_back(kNodes, 0);
      for (Homes& homes : threads) {
        homes.review(view, now, random);
        next[homes.order().front() - 1] += static_cast<char>(20 / threads_each);
      }
    }
    // At most one thread too many, or a fifth.
    EXPECT_LE(std::ranges::max(loads.back()), 20 + std::max<int>(4, 20 / threads_each)) << threads_each;
  }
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
