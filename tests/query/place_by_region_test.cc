// Placing points on nodes that share a map. The oracle is a node that has all of it.
#include <deque>
#include <future>

#include "base/hash.h"
#include "base/random.h"
#include "net/echo_server.h"
#include "overlay/border_floor.h"
#include "query/closures.h"
#include "query/engine/engine.h"
#include "query/place/place_job.h"
#include "query/regions/far_points.h"
#include "snapshot/format.h"
#include "support/map_in_parts.h"
#include "support/maps.h"
#include "support/network_builder.h"
#include "support/views.h"

namespace kestrel::query {
namespace {

// 150 km from south to north, with streets that are closed in one direction or both.
struct ClosedStrip {
  static const ClosedStrip& get() {
    static const ClosedStrip kStrip;
    return kStrip;
  }
  std::vector<SegmentId> closed_segments() const {
    std::vector<SegmentId> closed;
    for (const SegmentId id : map.segments()) {
      if (mix64(id.value) % 100 < 50 && id.value % 3000 < 1500) closed.push_back(id);
    }
    return closed;
  }

  const map::Map map = test::make_map(test::grid_network(20, 750, 200), {.region_segments = 8000});
  const Closures closures{map, closed_segments()};
};

class PlacingNode {
 public:
  PlacingNode(const cluster::ViewSource& views, map::Map map, const Closures& closures = ClosedStrip::get().closures)
      : map_(std::move(map)), closures_(closures), engine_(server_.loop(0), shelf_, views, 10min) {
    serve(client::kPlace, places);
    serve(client::kBatch, batches);
    serve_search(kLabel);
    serve_search(kBlock);
    server_.start(router_);
  }
  ~PlacingNode() { server_.stop(); }

  std::string url() const { return server_.url(); }
  uint64_t faults() const { return map_.pager()->file().status().faults; }

  StagedPtr staged() const { return shelf_.choose(0); }
  void set_in_service(SnapshotId id) { shelf_.set_in_service(id); }
  void stage(SnapshotId id, const std::function<bool(RegionId)>& holds, FeatureLevel level) {
    auto snapshot = std::make_shared<snapshot::Snapshot>();
    snapshot->manifest.set_id(id);
    snapshot->manifest.set_map(map_.id());
    snapshot->manifest.set_version(snapshot::manifest_version(level));
    Staged staged{snapshot, closures_.costs()};
    overlay::Borders borders;
    for (const RegionId region : map_.regions()) {
      if (!holds(region)) staged.costs.regions[region] = nullptr;
      if (holds(region) && map_.pager() != nullptr) map_.pager()->load(map_, region);
      borders.add(std::make_shared<const overlay::BorderCosts>(overlay::border_floor(closures_.costs().map(), region)));
      snapshot->freshness.add({BootClock::now(), BootClock::now()});
      snapshot->manifest.add_seals();
    }
    snapshot->index_places();
    staged.costs.top = customize(std::make_shared<const overlay::TopLayout>(map_), borders);
    shelf_.put(std::make_shared<const Staged>(std::move(staged)));
    if (!shelf_.choose(0)) set_in_service(id);
  }

  Result<v1::PlaceResponse> place(const v1::PlaceRequest& request) { return ask<v1::PlaceResponse>(request); }
  template <typename Out>
  Result<Out> ask(const auto& request) {
    std::promise<Result<Out>> answer;
    server_.loop(0).post([&] {
      engine_.answer(request, Context{{0, {}, BootClock::now() + net::kPatience}},
                     Done<Out>{[&](auto got) { answer.set_value(std::move(got)); }});
    });
    return answer.get_future().get();
  }

  // These count what other nodes have asked of it.
  std::atomic<int> places = 0;
  std::atomic<int> batches = 0;

 private:
  template <typename In, typename Out>
  void serve(const net::Method<In, Out>& method, std::atomic<int>& count) {
    router_.handle(method, [this, &count](const net::Call<In, Out>& call) {
      ++count;
      engine_.answer(call.request(), Context::of(call.exchange(), Urgency::kOrdinary),
                     Done<Out>{[call](const Result<Out>& answer) { call.reply(answer); }});
    });
  }

  // A matrix from a point on a border to itself needs these.
  template <typename In, typename Out>
  void serve_search(const net::Method<In, Out>& method) {
    router_.handle(method, [this](const net::Call<In, Out>& call) {
      call.reply(work_on(call.request(), *shelf_.find(call.request().snapshot()), engine_.search()));
    });
  }

  const map::Map map_;
  const Closures& closures_;
  Shelf shelf_;
  net::Router router_;
  net::Server server_{{}};
  Engine engine_;
};

// Each of three nodes holds a third of the regions.
class PlaceByRegion : public testing::Test {
 protected:
  static constexpr uint32_t kNodes = 3;

  PlaceByRegion() {
    for (uint32_t node = 0; node < kNodes; ++node) nodes_.emplace_back(views_, test::in_parts(map_));
    publish_view(0);
    stage(7);
  }

  uint32_t holder_of(RegionId region) const { return region.value * kNodes / map_.regions().size(); }
  // Unless the shift is 0, the view names the wrong replica for every region.
  void publish_view(uint32_t shift) {
    std::vector<std::string> urls;
    urls.reserve(kNodes);
    for (const PlacingNode& node : nodes_) urls.push_back(node.url());
    std::vector<std::vector<uint32_t>> replicas;
    for (const RegionId region : map_.regions()) replicas.push_back({(holder_of(region) + shift) % kNodes});
    views_.publish(test::query_view(urls, replicas));
  }
  void stage(SnapshotId id, FeatureLevel level = kOwnFeatureLevel) {
    whole_.stage(id, [](RegionId) { return true; }, level);
    for (uint32_t node = 0; node < kNodes; ++node)
      nodes_[node].stage(id, [&](RegionId region) { return holder_of(region) == node; }, level);
  }
  int total(std::atomic<int> PlacingNode::* count) const {
    int sum = 0;
    for (const PlacingNode& node : nodes_) sum += node.*count;
    return sum;
  }

  void put_anywhere(v1::Point& point) {
    const SegmentId segment{random_.below(map_.segments().size())};
    // A car is moved only from the mouth of a closed street.
    const auto offset = static_cast<uint16_t>(random_.below(random_.chance(0.5) ? 5000 : 65'536));
    point = point_on(map_, {segment, offset}, random_.chance(0.7));
  }
  // Most drivers go on a little. Some jump, leave the roads, or come with a trail, another's hint or nonsense.
  void move_on(v1::Point& point, const std::string& hint, const std::string& other_hint) {
    const v1::Point before = point;
    if (random_.chance(0.1) || !client::is_sound(point)) put_anywhere(point);
    point.clear_trail();
    point.set_lat(point.lat() + random_.uniform(-0.0004, 0.0004) + (random_.chance(0.05) ? 0.04 : 0));
    if (random_.chance(0.05)) point.set_lon(point.lon() + random_.uniform(-0.06, 0.06));
    if (random_.chance(0.02)) point.set_lat(100);
    point.set_unix_ms(before.unix_ms() + 4000);
    point.set_previous_hint(random_.chance(0.05) ? other_hint : hint + (random_.chance(0.05) ? "x" : ""));
    if (!random_.chance(0.05)) return;
    v1::Fix& fix = *point.add_trail();
    fix.set_unix_ms(before.unix_ms());
    fix.set_lon(before.lon());
    fix.set_lat(before.lat());
  }

  // Returns how many calls it has made.
  int follow_fleets(std::span<const int> sizes, uint32_t nodes_asked = kNodes) {
    int calls = 0;
    for (const int drivers : sizes) {
      v1::PlaceRequest request;
      for (int driver = 0; driver < drivers; ++driver) put_anywhere(*request.add_points());
      for (v1::Point& point : *request.mutable_points()) point.set_unix_ms(1'700'000'000'000);
      for (int step = 0; step < 6; ++step, ++calls) {
        const v1::PlaceResponse right = value_or_fail(whole_.place(request));
        const v1::PlaceResponse divided = value_or_fail(nodes_[calls % nodes_asked].place(request));
        EXPECT_EQ(divided.DebugString(), right.DebugString()) << "call " << calls;
        listed_.MergeFrom(right);
        for (int driver = 0; driver < drivers; ++driver)
          move_on(*request.mutable_points(driver), right.placements(driver).hint(), right.placements(0).hint());
      }
    }
    for (const PlacingNode& node : nodes_) EXPECT_EQ(node.faults(), 0);
    return calls;
  }

  const map::Map& map_ = ClosedStrip::get().map;
  Random random_{1};
  cluster::ViewSource views_;
  std::deque<PlacingNode> nodes_;
  PlacingNode whole_{views_, map_};
  // This gathers the lists of all the replies.
  v1::PlaceResponse listed_;
};

TEST_F(PlaceByRegion, AnswersAsAWholeMapDoesWithOneCallToEachOtherNode) {
  const int calls = follow_fleets(std::array{1, 1, 2, 3, 10, 100, 256, 900});
  EXPECT_GT(total(&PlacingNode::places), calls);
  EXPECT_LE(total(&PlacingNode::places), 2 * calls);
  EXPECT_EQ(total(&PlacingNode::batches), 0);
  EXPECT_GT(listed_.moved_size(), 10);
  EXPECT_GT(listed_.unplaced_size(), 20);
  EXPECT_GT(listed_.off_road_size(), 20);
  EXPECT_GT(listed_.ignored_hints_size(), 20);
}

TEST_F(PlaceByRegion, TakesOnlyHintsFromAReplicaThatHasAnotherSnapshot) {
  stage(8);
  nodes_[2].set_in_service(8);
  follow_fleets(std::array{3, 100}, 2);
  EXPECT_GT(nodes_[2].batches, 0);
}

TEST_F(PlaceByRegion, DividesNoPieceAgainThoughTheViewIsWrong) {
  publish_view(1);
  v1::PlaceRequest request;
  *request.add_points() = point_on(map_, {map_.region(RegionId{0}).segments.first, 0}, false);
  EXPECT_THAT(nodes_[2].place(request), net::FailsWith(Code::kUnavailable, "a region of this call cannot answer"));
  EXPECT_EQ(total(&PlacingNode::places), 1);
}

TEST_F(PlaceByRegion, WaitsForTheRoadsRoundABlockedPointJustWhenOtherCallsDo) {
  const auto is_cut_off = std::make_shared<std::atomic<bool>>(false);
  PlacingNode node{views_, test::in_parts(map_, is_cut_off)};
  node.stage(7, [](RegionId region) { return region == RegionId{0}; }, kOwnFeatureLevel);
  *is_cut_off = true;
  const StagedPtr staged = node.staged();
  std::array<int, 2> outcomes{};
  for (int driver = 0; driver < 20'000; ++driver) {
    v1::PlaceRequest request;
    put_anywhere(*request.add_points());
    if (!RoadsNeeded::are_there(staged->costs.map(), request)) continue;
    const bool can_move = can_move_points(request, *staged);
    ASSERT_EQ(PlaceJob::if_movable(staged->costs, request, map::kSnapRule).has_value(), can_move);
    ++outcomes[int{can_move}];
  }
  EXPECT_GT(std::ranges::min(outcomes), 10);
}

TEST_F(PlaceByRegion, SendsNoPlaceWhileAReplicaMayLackThatCall) {
  stage(7, 2);
  follow_fleets(std::array{30});
  EXPECT_EQ(total(&PlacingNode::places), 0);
}

// 150 km from south to north, with a copy of every street to the west, as a turn restriction would make.
map::Map strip_with_copies() {
  constexpr uint32_t kColumns = 20;
  const Plane plane{Coordinate::from_degrees(10, 45)};
  test::NetworkBuilder builder;
  for (uint32_t row = 0; row < 750; ++row) {
    for (uint32_t column = 0; column < kColumns; ++column) {
      const JunctionId id = builder.add_junction(plane.to_coordinate({column * 200.0, row * 200.0}));
      if (row > 0) builder.add_road(JunctionId{id.value - kColumns}, id);
      if (column == 0) continue;
      builder.add_road(JunctionId{id.value - 1}, id);
      builder.add_copy();
    }
  }
  return test::make_map(std::move(builder).finish(), {.region_segments = 8000});
}

TEST(FarPoints, ATripToAJunctionBesideCopiesNeedsNoneOfItsRoads) {
  const map::Map map = strip_with_copies();
  const Closures open{map, {}};
  const auto [south, north] = std::ranges::minmax(map.arrays().points, {}, &Coordinate::y);
  const RegionId home = map.region_grid().at(south), away = map.region_grid().at(north);
  const auto is_cut_off = std::make_shared<std::atomic<bool>>(false);
  cluster::ViewSource views;
  PlacingNode whole{views, map, open}, node{views, test::in_parts(map, is_cut_off), open};
  views.publish(test::query_view({whole.url()}, std::vector(map.regions().size(), std::vector<uint32_t>{0})));
  whole.stage(7, [](RegionId) { return true; }, kOwnFeatureLevel);
  node.stage(7, [&](RegionId region) { return region == home; }, kOwnFeatureLevel);
  *is_cut_off = true;

  Random random{1};
  const auto junction_in = [&](RegionId region) {
    const IdRange<SegmentId> segments = map.region(region).segments;
    return point_on(map, {SegmentId{segments.first.value + random.below(segments.size())}, 0}, false);
  };
  for (int trip = 0; trip < 50; ++trip) {
    v1::MatrixRequest request;
    *request.add_sources() = junction_in(home);
    *request.add_targets() = junction_in(away);
    ASSERT_FALSE(RoadsNeeded::are_there(node.staged()->costs.map(), request.targets(0)));
    const Result<v1::MatrixResponse> got = node.ask<v1::MatrixResponse>(request);
    ASSERT_TRUE(got) << got.error().message;
    EXPECT_EQ(got->durations_ms(0), value_or_fail(whole.ask<v1::MatrixResponse>(request)).durations_ms(0));
  }
  EXPECT_EQ(node.faults(), 0);
}

}  // namespace
}  // namespace kestrel::query
