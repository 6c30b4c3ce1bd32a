#include "query/engine/engine.h"

#include <deque>
#include <numeric>

#include "base/random.h"
#include "client/batches.h"
#include "client/methods.h"
#include "map/geometry.h"
#include "net/echo_server.h"
#include "overlay/border_floor.h"
#include "overlay/labels.h"
#include "query/metrics/metric_keeper.h"
#include "query/regions/region_work.h"
#include "snapshot/format.h"
#include "support/known_bug.h"
#include "support/map_in_parts.h"
#include "support/maps.h"
#include "support/network_builder.h"
#include "support/temp_dir.h"
#include "support/town.h"
#include "support/views.h"
#include "tools/check/answers.h"

namespace kestrel::query {
namespace {

using net::FailsWith;
using Holds = std::function<bool(RegionId)>;

// Snapshot `id` with every region held. Its speeds are `speed_of`, and its traffic is `age` old.
Staged stage(const map::Map& map, SnapshotId id, const std::function<map::Speed(SegmentId)>& speed_of,
             Duration age = 1s) {
  auto snapshot = std::make_shared<snapshot::Snapshot>();
  snapshot->manifest.set_id(id);
  Staged staged{snapshot};
  std::set<Square> squares;
  for (const Coordinate point : map.arrays().points) {
    for (int near = 0; near < 9; ++near) squares.insert(Square::at(point).moved(near / 3 - 1, near % 3 - 1));
  }
  std::vector<SquareFeed> places;
  places.reserve(squares.size());
  for (const Square square : squares) places.push_back({square});
  overlay::Borders borders;
  for (const RegionId region : map.regions()) {
    std::vector<map::Speed> speeds;
    for (const SegmentId segment : map.region(region).segments) speeds.push_back(speed_of(segment));
    const auto costs =
        customize(std::make_shared<const overlay::RegionLayout>(map, region), std::span<const map::Speed>{speeds});
    staged.costs.regions.add(costs);
    borders.add(std::make_shared<const overlay::BorderCosts>(border_costs(*costs)));
    snapshot->freshness.add({BootClock::now(), BootClock::now() - age});
    snapshot::set_places(places, *snapshot->manifest.add_seals());
  }
  snapshot->index_places();
  staged.costs.top = customize(std::make_shared<const overlay::TopLayout>(map), borders);
  return staged;
}

// A query node whose snapshots the test puts on its shelf.
struct TestNode {
  explicit TestNode(const cluster::ViewSource& views)
      : claims(server.loop(0), router, shelf, views), engine(server.loop(0), shelf, views, 10min, nullptr, &claims) {
    serve(kLabel);
    serve(kBlock);
    serve(kLeg);
    serve(kFill);
    serve(kWeigh);
    serve(kPlateaus);
    serve(kDraw);
    router.handle(kShare, [this](const auto& call) {
      ++shares;
      note_origin(call.exchange());
      const StagedPtr staged = shelf.find(call.request().snapshot());
      if (!staged) return call.reply(error(Code::kAborted, "no such snapshot"));
      Context own = Context::of(call.exchange(), Urgency::kExempt);
      own.is_large = call.request().bulk();
      share_came = Origin::came_by(*own.headers, own.arrived);
      const auto done = [this, call](Result<v1::BatchResponse> results) {
        if (const auto spoil = spoil_share.load(); results && spoil != nullptr) spoil(*results);
        call.reply(results);
      };
      own.is_large ? take_steps(engine.answer_share_in_steps(call.request(), staged, own, done))
                   : engine.answer_share(call.request(), staged, own, done);
    });
    server.start(router);
  }
  ~TestNode() { server.stop(); }

  // One in each turn, as a BulkQueue does.
  void take_steps(Engine::Step step) {
    if (!step) return;
    server.loop(0).post([this, step = std::move(step)]() mutable {
      ++steps;
      if (step() == Engine::Progress::kGoesOn) take_steps(std::move(step));
    });
  }

  template <typename In, typename Out>
  void serve(const net::Method<In, Out>& method) {
    router.handle(method, [this](const net::Call<In, Out>& call) {
      note_origin(call.exchange());
      if (sends_empty_pieces) return call.reply(Out{});
      const StagedPtr staged = shelf.find(call.request().snapshot());
      call.reply(staged ? work_on(call.request(), *staged, engine.search())
                        : error(Code::kAborted, "no such snapshot"));
    });
  }

  void note_origin(const net::Exchange& piece) {
    const net::Headers& headers = piece.request().headers;
    const std::scoped_lock lock{origins_mutex};
    origins.insert(fmt::format("{} of {}", headers.find(Origin::kHeader).value_or("?"),
                               headers.find(net::kCallerHeader).value_or("?")));
  }

  void put(Staged staged, const Holds& holds) {
    for (const RegionId region : staged.costs.regions.ids()) {
      if (!holds(region)) staged.costs.regions[region] = nullptr;
    }
    const std::array id{staged.id()};
    shelf.keep_only(id, started);
    shelf.put(std::make_shared<const Staged>(std::move(staged)));
    shelf.set_in_service(id[0]);
  }

  template <typename Response, typename Request>
  Result<Response> ask(const Request& request) {
    const auto answer = std::make_shared<std::promise<Result<Response>>>();
    Context terms = context;
    static_cast<Terms&>(terms) = {request.min_snapshot(), {}, BootClock::now() + patience};
    terms.is_gathered = is_gathered;
    server.loop(0).post([&] {
      Done<Response> done{[answer](Result<Response> got) { answer->set_value(std::move(got)); }};
      if constexpr (std::is_same_v<Request, v1::BatchRequest>) {
        if (terms.is_large) return take_steps(engine.answer_in_steps(request, terms, std::move(done)));
      }
      engine.answer(request, terms, std::move(done));
    });
    return answer->get_future().get();
  }
  Result<v1::MatrixResponse> matrix(const v1::MatrixRequest& request) { return ask<v1::MatrixResponse>(request); }
  Result<v1::RouteResponse> route(const v1::RouteRequest& request) { return ask<v1::RouteResponse>(request); }
  Result<v1::BatchResponse> batch(const v1::BatchRequest& request) { return ask<v1::BatchResponse>(request); }

  std::atomic<int> shares = 0;
  std::atomic<int> steps = 0;
  std::atomic<Instant> share_came;
  std::atomic<bool> sends_empty_pieces = false;
  std::atomic<void (*)(v1::BatchResponse&)> spoil_share = nullptr;
  bool is_gathered = false;
  Context context;
  std::mutex origins_mutex;
  std::set<std::string> origins;
  Duration patience = net::kPatience;
  // Its shelf has this time, so no claim lapses.
  const Instant started = BootClock::now();
  Shelf shelf;
  net::Router router;
  net::Server server{{}};
  Claims claims;
  Engine engine;
};

// Region r is held by node r % 3 alone. The fourth node holds every region, and is in no view.
struct TestCluster {
  static constexpr uint32_t kShards = 3;

  explicit TestCluster(const map::Map& map) {
    std::vector<std::string> urls;
    for (uint32_t i = 0; i <= kShards; ++i) urls.push_back(nodes.emplace_back(views).server.url());
    std::vector<std::vector<uint32_t>> replicas;
    for (const RegionId region : map.regions()) replicas.push_back({region.value % kShards});
    views.publish(test::query_view(urls, replicas));
  }

  void put(uint32_t node, const Staged& staged) {
    nodes[node].put(staged, [node](RegionId region) { return node == kShards || region.value % kShards == node; });
  }
  void put(const Staged& staged) {
    for (uint32_t node = 0; node <= kShards; ++node) put(node, staged);
  }
  TestNode& whole() { return nodes[kShards]; }

  cluster::ViewSource views;
  std::deque<TestNode> nodes;
};

v1::Point point_at(Coordinate place) {
  v1::Point point;
  point.set_lon(place.lon());
  point.set_lat(place.lat());
  return point;
}

v1::Point random_point(const map::Map& map, Random& random) {
  if (random.chance(0.05)) return point_at(Coordinate::from_degrees(-30, 0));
  const map::Position position{SegmentId{random.below(map.segments().size())},
                               static_cast<uint16_t>(random.chance(0.2) ? 0 : random.below(65536))};
  const map::Pose pose = map::pose_at(map, position);
  v1::Point point = point_at(pose.place);
  if (random.chance(0.5)) point.set_heading(pose.heading);
  return point;
}

template <typename Response>
std::string without_snapshot(Result<Response> answer) {
  if (!answer) return answer.error().message;
  answer->clear_snapshot();
  return answer->ShortDebugString();
}

// A node on its own that customizes metrics.
struct MetricNode {
  MetricNode(
      const map::Map& map, FeatureLevel level, uint64_t budget_bytes,
      const Holds& holds = [](RegionId) { return true; },
      std::shared_ptr<MemoryBudget> memory = MemoryBudget::unlimited())
      : keeper(shelf, views, feed, {.budget_bytes = budget_bytes, .memory = std::move(memory)}) {
    auto snapshot = std::make_shared<snapshot::Snapshot>();
    snapshot->manifest.set_id(7);
    snapshot->manifest.set_version(snapshot::manifest_version(level));
    Staged staged{snapshot};
    overlay::Borders borders;
    for (const RegionId region : map.regions()) {
      const size_t segments = map.region(region).segments.size();
      const snapshot::RegionSpeeds live{std::vector(segments, map::Speed::from_kmh(36)),
                                        std::vector<map::Wait>(segments)};
      staged.speeds.add(std::make_shared<const snapshot::RegionSpeeds>(live));
      const auto costs =
          holds(region) ? customize(std::make_shared<const overlay::RegionLayout>(map, region), std::span{live.speeds})
                        : nullptr;
      staged.costs.regions.add(costs);
      borders.add(std::make_shared<const overlay::BorderCosts>(costs ? border_costs(*costs)
                                                                     : overlay::border_floor(map, region)));
      snapshot->freshness.add({BootClock::now(), BootClock::now()});
      snapshot->manifest.add_seals();
    }
    snapshot->index_places();
    staged.costs.top = customize(std::make_shared<const overlay::TopLayout>(map), borders);
    shelf.put(std::make_shared<const Staged>(std::move(staged)));
    shelf.set_in_service(7);
    ingest.start(no_methods);
  }
  ~MetricNode() {
    thread.stop();
    ingest.stop();
  }

  template <typename Response>
  Result<Response> ask(const auto& request) {
    const auto answer = std::make_shared<std::promise<Result<Response>>>();
    thread.run([&] {
      Done<Response> done{[answer](auto got) { answer->set_value(std::move(got)); }};
      const Instant deadline = BootClock::now() + net::kPatience;
      if constexpr (std::is_same_v<decltype(request), const pb::ShareRequest&>) {
        engine.answer_share(request, shelf.newest(), Context{{.deadline = deadline}}, std::move(done));
      } else {
        engine.answer(request, Context{{0, {}, deadline}}, std::move(done));
      }
    });
    return answer->get_future().get();
  }

  Shelf shelf;
  const cluster::ViewSource views;
  net::LoopThread thread{"calls"};
  net::Router no_methods;
  net::Server ingest{{}};
  const snapshot::Feed feed{thread.loop(), {.source_urls = {ingest.url()}}};
  MetricKeeper keeper;
  Engine engine{thread.loop(), shelf, views, 10min, &keeper};
};

TEST(Engine, ADepartureThatCanNeverFitAsksForNoRetryOfItsBatch) {
  const test::Town town{"A-B-C-D-E-F-G-H-I-J-K-L", {.build = {.region_segments = 6, .leaf_junctions = 2}}};
  pb::ShareRequest share;
  v1::MatrixRequest& trip = *share.mutable_batch()->add_calls()->mutable_matrix();
  *trip.add_sources() = point_at(town.place('A'));
  *trip.add_targets() = point_at(town.place('L'));
  trip.set_depart_unix_ms(unix_now_ms() + to_ms(24h));

  MetricNode upgraded{town.map(), 2, 1};
  EXPECT_THAT(value_or_fail(upgraded.ask<v1::BatchResponse>(share)).results(0).error().message(),
              testing::HasSubstr("split it"));
  const v1::BatchResponse alone = value_or_fail(upgraded.ask<v1::BatchResponse>(share.batch()));
  EXPECT_EQ(client::reason_of(client::error_in(alone.results(0).error())), client::pb::Refusal::NEVER_FITS);
}

TEST(Engine, AMetricWhoseRoadsDoNotComeHoldsUpNoOther) {
  const auto is_cut_off = std::make_shared<std::atomic<bool>>(false);
  const map::Map map =
      test::in_parts(test::make_map(test::grid_network(10, 3000, 300), {.region_segments = 30'000}), is_cut_off);
  const RegionId near{0};
  map.pager()->load(map, near);
  MetricNode node{map, kOwnFeatureLevel, 1 << 30, [&](RegionId region) { return region == near; }};
  const auto provide = [&](const MetricId& metric) {
    const auto view = std::make_shared<std::promise<Result<StagedPtr>>>();
    node.keeper.provide(node.shelf.newest(), metric, {near}, BootClock::now() + 3 * net::kPatience,
                        [view](Result<StagedPtr> got) { view->set_value(std::move(got)); });
    return view->get_future();
  };
  *is_cut_off = true;
  auto with_far_roads = provide(*MetricId::parse("no-toll"));
  auto with_nothing_barred = provide(*MetricId::parse("2027-01-09T08:00Z"));
  EXPECT_EQ(with_nothing_barred.wait_for(net::kPatience), std::future_status::ready);
  EXPECT_EQ(with_far_roads.wait_for(0s), std::future_status::timeout);
  *is_cut_off = false;
  EXPECT_TRUE(with_nothing_barred.get());
  EXPECT_TRUE(with_far_roads.get());
  EXPECT_EQ(map.pager()->file().status().faults, 0);
}

Result<StagedPtr> provided_by(MetricNode& node, std::string_view metric, Duration patience) {
  const auto view = std::make_shared<std::promise<Result<StagedPtr>>>();
  node.keeper.provide(node.shelf.newest(), *MetricId::parse(metric), {RegionId{0}}, BootClock::now() + patience,
                      [view](Result<StagedPtr> got) { view->set_value(std::move(got)); });
  return view->get_future().get();
}

TEST(Engine, AMetricThatIsLateIsNoSignOfOverload) {
  const auto is_cut_off = std::make_shared<std::atomic<bool>>(false);
  const map::Map map =
      test::in_parts(test::make_map(test::grid_network(10, 3000, 300), {.region_segments = 30'000}), is_cut_off);
  map.pager()->load(map, RegionId{0});
  MetricNode node{map, kOwnFeatureLevel, 1 << 30, [](RegionId region) { return region == RegionId{0}; }};
  *is_cut_off = true;
  EXPECT_THAT(provided_by(node, "no-toll", 10ms), FailsWith(Code::kDeadlineExceeded, "still being customized"));
  *is_cut_off = false;
}

TEST(Engine, MakesNoSlotUntilLabelsHaveLeftItRoom) {
  const map::Map map = test::make_map(test::grid_network(40, 40));
  const auto memory = std::make_shared<MemoryBudget>(map.segments().size() * 1000);
  MetricNode node{map, kOwnFeatureLevel, 1 << 30, [](RegionId) { return true; }, memory};
  MemoryBudget::Charge labels{memory, MemoryBudget::Use::kLabels};
  labels.set(memory->limit());
  const uint64_t share = memory->share(MemoryBudget::Use::kLabels);
  EXPECT_THAT(provided_by(node, "2027-01-09T08:00Z", net::kPatience), FailsWith(Code::kResourceExhausted, "memory"));
  EXPECT_EQ(memory->held(MemoryBudget::Use::kMetrics), 0);
  ASSERT_LT(memory->share(MemoryBudget::Use::kLabels), share);
  labels.set(memory->share(MemoryBudget::Use::kLabels));
  EXPECT_TRUE(provided_by(node, "2027-01-09T08:00Z", net::kPatience));
  EXPECT_EQ(memory->held(MemoryBudget::Use::kMetrics), node.keeper.bytes());
}

TEST(Engine, RefusesLargeCallsThatHaveNoRoomToWait) {
  MetricNode node{test::make_map(test::grid_network(4, 4, 500, Coordinate::from_degrees(10, 45))), 1, 1 << 30};
  const auto matrix = [](int side, Duration until_departure) {
    v1::MatrixRequest request;
    if (until_departure > 0s) request.set_depart_unix_ms(unix_now_ms() + to_ms(until_departure));
    for (int i = 0; i < side; ++i) *request.add_sources() = point_at(Coordinate::from_degrees(10, 45));
    *request.mutable_targets() = request.sources();
    return request;
  };
  const auto ask = [&]<typename Response>(const auto& request, const Response& /*kind*/) {
    Result<Response> got = node.ask<Response>(request);
    EXPECT_TRUE(got || got.error().retry_after > 0s) << got.error().message;
    return got;
  };
  const auto alone = [&](const v1::MatrixRequest& call) { return ask(call, v1::MatrixResponse{}); };
  const auto batch = [&](const std::vector<v1::MatrixRequest>& calls) {
    v1::BatchRequest request;
    for (const v1::MatrixRequest& call : calls) *request.add_calls()->mutable_matrix() = call;
    return ask(request, v1::BatchResponse{});
  };

  net::ByteBudget::Share others{node.keeper.unfinished_answers()};
  others.set(size_t{1} << 30);
  EXPECT_THAT(alone(matrix(100, 24h)), FailsWith(Code::kResourceExhausted, "waiting for slots"));
  EXPECT_THAT(batch({matrix(100, 24h)}), FailsWith(Code::kResourceExhausted, "waiting for slots"));
  EXPECT_THAT(batch({matrix(200, 0s), matrix(1, 26h)}), FailsWith(Code::kResourceExhausted, "batches are waiting"));
  EXPECT_TRUE(alone(matrix(10, 28h)));
  EXPECT_TRUE(batch({matrix(10, 0s), matrix(1, 30h)}));
  EXPECT_TRUE(batch({matrix(200, 0s)}));
  others.set(0);
  EXPECT_TRUE(alone(matrix(100, 24h)));
  EXPECT_TRUE(batch({matrix(200, 0s), matrix(100, 26h)}));
}

struct LongRoutes : testing::Test {
  // They cross that share of the map.
  void add(int count, double share) {
    const auto [south, north] = std::ranges::minmax(map.arrays().points, {}, &Coordinate::y);
    v1::RouteRequest route;
    route.set_with_segment_times(true);
    for (const double part : {0.0, share})
      *route.add_points() = point_at(Coordinate::from_degrees(south.lon(), std::lerp(south.lat(), north.lat(), part)));
    while (count-- > 0) *batch.add_calls()->mutable_route() = route;
  }
  Result<> ask_with_room(size_t mib) {
    net::ByteBudget::Share others{node.keeper.unfinished_answers(), 0};
    others.set((192 - mib) << 20);
    return node.ask<v1::BatchResponse>(batch).map([](const auto&) {});
  }

  map::Map map = test::make_map(test::grid_network(2, 1000));
  MetricNode node{map, 2, 1 << 30};
  v1::BatchRequest batch;
};

TEST_F(LongRoutes, TakeRoomOnTheNodeThoughTheirBatchWaitsForNothing) {
  add(400, 1);
  EXPECT_THAT(ask_with_room(2), FailsWith(Code::kResourceExhausted, "large batches"));
  EXPECT_TRUE(ask_with_room(100));
}

TEST_F(LongRoutes, ReserveNothingForMatricesThatFollowThem) {
  add(200, 1);
  v1::MatrixRequest matrix;
  *matrix.add_sources() = *matrix.add_targets() = batch.calls(0).route().points(0);
  while (batch.calls_size() < 4000) *batch.add_calls()->mutable_matrix() = matrix;
  EXPECT_TRUE(ask_with_room(20));
}

TEST_F(LongRoutes, ReserveLittleForManyShortOnesThatFollowThem) {
  add(200, 1);
  add(4000, 0.001);
  EXPECT_TRUE(ask_with_room(14));
}

TEST_F(LongRoutes, ABatchThatWasLetInIsNotRefusedLateForSomewhatLongerOnes) {
  add(400, 0.6);
  size_t least_mib = 1;
  while (!ask_with_room(least_mib)) ASSERT_LT(++least_mib, 100);
  ASSERT_GT(least_mib, 1);
  batch.mutable_calls()->DeleteSubrange(200, 200);
  add(200, 1);
  test::expect_known_bug("call-long-batch-never-ends", ask_with_room(least_mib).has_value());
}

// The overlay's own tests compare it with Dijkstra. These show that splitting a call over nodes changes nothing.
TEST(Engine, AnswersTheSameWhicheverRegionsANodeHolds) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const map::Map map = test::random_map(seed);
    if (map.segments().empty()) continue;
    Random random{seed};
    TestCluster cluster{map};
    cluster.put(stage(map, 7, [&](SegmentId id) {
      return map::Speed{static_cast<uint8_t>(Random{seed, map.original_of(id).value}.below(seed % 2 == 0 ? 256 : 3))};
    }));
    for (int call = 0; call < 25; ++call) {
      v1::MatrixRequest matrix;
      matrix.set_with_distances(call % 2 == 0);
      for (uint64_t i = 0, n = 1 + random.below(call % 3 == 0 ? 1 : 15); i < n; ++i)
        *matrix.add_sources() = random_point(map, random);
      for (uint64_t i = 0, n = 1 + random.below(call % 5 < 2 ? 1 : 15); i < n; ++i)
        *matrix.add_targets() = random_point(map, random);
      v1::RouteRequest route;
      route.set_with_segment_times(true);
      *route.add_points() = matrix.sources(0);
      *route.add_points() = matrix.targets(0);
      Random errands{seed, static_cast<uint64_t>(call)};
      for (int row = 1; row < matrix.sources_size(); row += 3) {
        for (size_t left = errands.below(3); left > 0; --left)
          *matrix.mutable_sources(row)->add_via() = random_point(map, errands);
      }

      TestNode& shard = cluster.nodes[random.below(TestCluster::kShards)];
      const auto times = shard.matrix(matrix);
      const auto way = shard.route(route);
      ASSERT_EQ(without_snapshot(times), without_snapshot(cluster.whole().matrix(matrix)));
      ASSERT_EQ(without_snapshot(way), without_snapshot(cluster.whole().route(route)));
      ASSERT_EQ(times->durations_ms(0), way ? static_cast<int>(way->duration_ms()) : -1);
      if (!way) continue;
      ASSERT_EQ(std::reduce(way->segment_times_ms().begin(), way->segment_times_ms().end()), way->duration_ms());
      ASSERT_EQ(matrix.with_distances() ? times->distances_m(0) : way->distance_m(), way->distance_m());
    }
  }
}

// Drivers, drop-offs and the pickup lie on any node. The routes of a node that holds all share none of that code.
TEST(Engine, AMatchingCallWithDropOffsAcrossNodesEqualsItsRoutes) {
  int compared = 0;
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const map::Map map = test::random_map(seed);
    if (map.segments().empty()) continue;
    Random random{seed};
    TestCluster cluster{map};
    cluster.put(stage(map, 7, [&](SegmentId id) {
      return map::Speed{static_cast<uint8_t>(Random{seed, map.original_of(id).value}.below(seed % 2 == 0 ? 256 : 3))};
    }));
    for (uint32_t call = 0; call < 6; ++call) {
      v1::MatrixRequest matrix;
      matrix.set_with_distances(true);
      *matrix.add_targets() = random_point(map, random);
      for (int row = 0; row < (call < 3 ? 40 : 2); ++row) {
        v1::Point& driver = *matrix.add_sources() = random_point(map, random);
        if (random.chance(0.6)) *driver.add_via() = random_point(map, random);
      }
      const auto times = cluster.nodes[call % TestCluster::kShards].matrix(matrix);
      ASSERT_EQ(without_snapshot(times), without_snapshot(cluster.whole().matrix(matrix)));
      for (int row = 0; row < matrix.sources_size(); ++row) {
        v1::RouteRequest route;
        route.set_continue_straight(true);
        (*route.add_points() = matrix.sources(row)).clear_via();
        route.mutable_points()->MergeFrom(matrix.sources(row).via());
        *route.add_points() = matrix.targets(0);
        const auto way = cluster.whole().route(route);
        ASSERT_EQ(times->durations_ms(row), way ? static_cast<int>(way->duration_ms()) : -1) << "row " << row;
        ASSERT_EQ(times->distances_m(row), way ? way->distance_m() : -1) << "row " << row;
        compared += way ? 1 : 0;
      }
    }
  }
  EXPECT_GT(compared, 1000);
}

TEST(Engine, ReplicasDrawTheSameLinesAndTollsAsOneNode) {
  map::RoadNetwork with_tolls = test::grid_network(20, 20);
  Random random{1};
  for (map::Segment& segment : with_tolls.segments) segment.has_toll = random.chance(0.6);
  for (const SegmentId id : with_tolls.segments.ids()) {
    if (with_tolls.segments[id].has_toll && id.value % 3 > 0) with_tolls.booths.push_back({id, id.value % 3 * 20'000});
  }
  int tolls = 0;
  for (uint64_t seed = 0; seed <= 30; ++seed) {
    const map::Map map = seed == 0 ? test::make_map(with_tolls, {.region_segments = 150}) : test::random_map(seed);
    if (map.segments().empty()) continue;
    Staged staged = stage(map, 7, [&](SegmentId id) {
      return map::Speed{static_cast<uint8_t>(Random{seed, map.original_of(id).value}.below(seed % 2 == 0 ? 256 : 3))};
    });
    std::const_pointer_cast<snapshot::Snapshot>(staged.snapshot)->manifest.set_version(snapshot::manifest_version(1));
    TestCluster cluster{map};
    cluster.put(staged);
    for (int call = 0; call < (seed == 0 ? 300 : 40); ++call) {
      v1::RouteRequest route;
      while (route.points_size() < 2) *route.add_points() = random_point(map, random);
      const auto way = cluster.nodes[random.below(TestCluster::kShards)].route(route);
      ASSERT_EQ(without_snapshot(way), without_snapshot(cluster.whole().route(route))) << "seed " << seed;
      tolls += way ? way->tolls_size() : 0;
    }
  }
  EXPECT_GT(tolls, 300);
}

TEST(Engine, GivesTheSameAlternativesAndIsochronesWhicheverRegionsANodeHolds) {
  int alternatives = 0;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const map::Map map =
        seed % 4 == 0 ? test::make_map(test::grid_network(25, 25), {.region_segments = 300}) : test::random_map(seed);
    if (map.segments().empty()) continue;
    Random random{seed};
    TestCluster cluster{map};
    cluster.put(stage(map, 7, [&](SegmentId id) {
      return map::Speed::from_kmh(Random{seed, map.original_of(id).value}.uniform(10, 60));
    }));
    for (int call = 0; call < 15; ++call) {
      TestNode& shard = cluster.nodes[random.below(TestCluster::kShards)];
      v1::RouteRequest route;
      route.set_alternatives(3);
      route.set_with_steps(true);
      while (route.points_size() < 2) *route.add_points() = random_point(map, random);
      const auto ways = shard.route(route);
      ASSERT_EQ(without_snapshot(ways), without_snapshot(cluster.whole().route(route)));
      alternatives += ways ? ways->alternatives_size() : 0;
      v1::IsochroneRequest area;
      *area.mutable_point() = route.points(0);
      area.add_seconds(1 + random.below(200));
      area.set_inbound(call % 2 == 0);
      ASSERT_EQ(without_snapshot(shard.ask<v1::IsochroneResponse>(area)),
                without_snapshot(cluster.whole().ask<v1::IsochroneResponse>(area)));
    }
  }
  EXPECT_GT(alternatives, 100);
}

TEST(Engine, APairHasOneAnswerWhateverElseIsAsked) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    const map::Map map = test::random_map(seed);
    if (map.segments().empty()) continue;
    Random random{seed};
    TestCluster cluster{map};
    cluster.put(stage(map, 1, [&](SegmentId id) { return map.segment(id).free_flow; }));
    v1::MatrixRequest all;
    for (int i = 0; i < 8; ++i) {
      *all.add_sources() = random_point(map, random);
      *all.add_targets() = random_point(map, random);
    }
    const auto together = cluster.nodes[0].matrix(all);
    for (int pair = 0; pair < 64; ++pair) {
      v1::MatrixRequest one;
      *one.add_sources() = all.sources(pair / 8);
      *one.add_targets() = all.targets(pair % 8);
      ASSERT_EQ(cluster.nodes[0].matrix(one)->durations_ms(0), together->durations_ms(pair)) << pair;
    }
  }
}

class Street : public testing::Test {
 protected:
  Street() {
    *trip.add_sources() = point_at(town.place('A'));
    *trip.add_targets() = point_at(town.place('L'));
  }
  Staged at_kmh(SnapshotId id, double kmh, Duration age = 1s) {
    return stage(town.map(), id, [kmh](SegmentId) { return map::Speed::from_kmh(kmh); }, age);
  }

  test::Town town{"A-B-C-D-E-F-G-H-I-J-K-L", {.build = {.region_segments = 6, .leaf_junctions = 2}}};
  TestCluster cluster{town.map()};
  v1::MatrixRequest trip;
};

TEST_F(Street, NeverFallsBackToASnapshotBeforeTheOneInService) {
  cluster.put(at_kmh(1, 36));
  cluster.put(0, at_kmh(2, 18));
  for (const char mark : std::string{"EH"}) *trip.add_targets() = point_at(town.place(mark));
  cluster.nodes[0].patience = 2s;
  EXPECT_THAT(cluster.nodes[0].matrix(trip), FailsWith(Code::kUnavailable, "a region of this call cannot answer"));
}

TEST_F(Street, APatientCallWaitsForReplicasToStageItsFloor) {
  cluster.put(at_kmh(1, 36));
  cluster.put(0, at_kmh(2, 18));
  for (const char mark : std::string{"EH"}) *trip.add_targets() = point_at(town.place(mark));
  trip.set_min_snapshot(2);
  const std::jthread slow_replicas{[&] {
    std::this_thread::sleep_for(1s);
    for (size_t node = 1; node < cluster.nodes.size(); ++node) cluster.put(node, at_kmh(2, 18));
  }};
  const auto answer = cluster.nodes[0].matrix(trip);
  ASSERT_TRUE(answer) << answer.error().message;
  EXPECT_EQ(answer->snapshot().id(), 2);
}

TEST_F(Street, StartsAgainOnTheNextMapOnceReplicasHaveDroppedTheLast) {
  const test::Town next{"A-B-C-D-E-F-G-H-I-J-K-L", {.build = {.region_segments = 10, .leaf_junctions = 2}}};
  Staged switched = stage(next.map(), 2, [](SegmentId) { return map::Speed::from_kmh(18); });
  switched.map_key = key_of_map(next.map().id());
  cluster.put(0, at_kmh(1, 36));
  for (const char mark : std::string{"EH"}) *trip.add_targets() = point_at(town.place(mark));
  const std::jthread late_switch{[&] {
    std::this_thread::sleep_for(100ms);
    cluster.nodes[0].put(switched, [](RegionId) { return true; });
  }};
  const auto answer = cluster.nodes[0].matrix(trip);
  ASSERT_TRUE(answer) << answer.error().message;
  EXPECT_NEAR(answer->durations_ms(0), 220'000, 400);
}

// Along the street from its start, and then from each junction to the next.
class StreetBatch : public Street {
 protected:
  StreetBatch() {
    for (const char to : std::string{"BCDEFGHIJKL"}) {
      for (const char from : {'A', static_cast<char>(to - 1)}) {
        v1::MatrixRequest& call = *batch.add_calls()->mutable_matrix();
        *call.add_sources() = point_at(town.place(from));
        *call.add_targets() = point_at(town.place(to));
      }
    }
  }

  // Returns how many calls have failed.
  int expect_answers_of_whole_node(const Result<v1::BatchResponse>& answer) {
    const v1::BatchResponse results = value_or_fail(answer);
    int failed = 0;
    for (int call = 0; call < batch.calls_size(); ++call) {
      if (results.results(call).has_error()) {
        EXPECT_EQ(results.results(call).error().code(), "unavailable");
        ++failed;
        continue;
      }
      const v1::MatrixResponse alone = *cluster.whole().matrix(batch.calls(call).matrix());
      EXPECT_EQ(results.results(call).matrix().durations_ms(0), alone.durations_ms(0));
      EXPECT_EQ(results.results(call).matrix().snapshot().id(), alone.snapshot().id());
    }
    return failed;
  }

  v1::BatchRequest batch;
};

TEST_F(StreetBatch, StartsAgainWholeOnTheNextMapOnceAReplicaHasDroppedTheLast) {
  const test::Town next{"A-B-C-D-E-F-G-H-I-J-K-L", {.build = {.region_segments = 10, .leaf_junctions = 2}}};
  Staged switched = stage(next.map(), 2, [](SegmentId) { return map::Speed::from_kmh(18); });
  switched.map_key = key_of_map(next.map().id());
  for (const uint32_t node : {0, 1}) cluster.put(node, at_kmh(1, 36));
  cluster.put(TestCluster::kShards, switched);
  const std::jthread late_switch{[&] {
    std::this_thread::sleep_for(100ms);
    cluster.nodes[0].put(switched, [](RegionId) { return true; });
  }};
  EXPECT_EQ(expect_answers_of_whole_node(cluster.nodes[0].batch(batch)), 0);
}

TEST_F(Street, EveryPieceAndShareNamesItsCallerAndIsUrgentOnlyForASmallMatchingCall) {
  cluster.put(at_kmh(1, 36));
  for (const char mark : std::string{"BCDEFGHIJK"}) *trip.add_sources() = point_at(town.place(mark));
  net::Caller dispatch{"dispatch", 1};
  const auto take_origins = [&] {
    std::set<std::string> origins;
    for (const uint32_t node : {1, 2}) {
      const std::scoped_lock lock{cluster.nodes[node].origins_mutex};
      origins.merge(std::exchange(cluster.nodes[node].origins, {}));
    }
    return origins;
  };
  Context& context = cluster.nodes[0].context;
  context.caller = &dispatch;
  for (const auto& [urgency, is_large, origin] : {std::tuple{Urgency::kMatching, false, "matching of dispatch"},
                                                  std::tuple{Urgency::kOrdinary, false, "other of dispatch"},
                                                  std::tuple{Urgency::kExempt, true, "other of dispatch"}}) {
    context.urgency = urgency;
    context.is_large = is_large;
    EXPECT_TRUE(cluster.nodes[0].matrix(trip));
    EXPECT_THAT(take_origins(), testing::Contains(origin));
    // These go to other nodes as shares.
    v1::BatchRequest local;
    for (const char place : std::string{"ACEGIL"}) {
      v1::MatrixRequest& call = *local.add_calls()->mutable_matrix();
      *call.add_sources() = *call.add_targets() = point_at(town.place(place));
    }
    EXPECT_TRUE(cluster.nodes[0].batch(local));
    EXPECT_THAT(take_origins(), testing::Contains(origin));
  }
}

TEST_F(StreetBatch, WaitsForAReplicaToStageItsSnapshot) {
  for (const uint32_t node : {0, 1, 3}) cluster.put(node, at_kmh(2, 18));
  const std::jthread slow_replica{[&] {
    std::this_thread::sleep_for(100ms);
    cluster.put(2, at_kmh(2, 18));
  }};
  EXPECT_EQ(expect_answers_of_whole_node(cluster.nodes[0].batch(batch)), 0);
}

TEST_F(StreetBatch, ALongOneEndsUnderItsSnapshotThoughAReplicaHasMovedOn) {
  while (!client::is_bulk(batch)) batch.MergeFrom(v1::BatchRequest{batch});
  for (const uint32_t node : {0, 1, 3}) cluster.put(node, at_kmh(1, 36));
  const std::jthread switches{[&] {
    const TestNode& replica = cluster.nodes[1];
    while (!replica.shelf.is_claimed(1, replica.started) && BootClock::now() < replica.started + net::kPatience)
      std::this_thread::sleep_for(10ms);
    for (const SnapshotId id : {2, 3, 4}) cluster.put(1, at_kmh(id, 18));
    cluster.put(2, at_kmh(1, 36));
  }};
  EXPECT_EQ(expect_answers_of_whole_node(cluster.nodes[0].batch(batch)), 0);
  EXPECT_TRUE(cluster.nodes[1].shelf.find(1) && !cluster.nodes[1].shelf.find(2));
}

TEST_F(Street, AShelfKeepsTheOldestClaimedSnapshotsThatFitUntilTheirClaimsLapse) {
  const Staged one = at_kmh(1, 36);
  uint64_t bytes = one.costs.top->bytes();
  for (const auto& region : one.costs.regions) bytes += region->bytes() + region->layout().bytes();
  const auto memory = std::make_shared<MemoryBudget>(8 * bytes);
  const uint64_t share = memory->share(MemoryBudget::Use::kKeptSnapshots);
  memory->set_base(share - 2 * bytes, {});
  Shelf shelf{memory};
  const Instant now = BootClock::now();
  const auto kept_at = [&](Instant time) {
    shelf.keep_only({}, time);
    std::vector<SnapshotId> ids;
    std::ranges::transform(shelf.all(), std::back_inserter(ids), &Staged::id);
    return ids;
  };
  for (const SnapshotId id : {1, 2, 3, 4, 5}) shelf.put(std::make_shared<const Staged>(at_kmh(id, 36)));
  for (const SnapshotId id : {2, 3, 4}) shelf.claim(id, now + 2s);
  shelf.set_in_service(5);
  EXPECT_THAT(kept_at(now + 1s), testing::ElementsAre(2, 3, 5));
  EXPECT_EQ(shelf.choose(0)->id(), 5);
  EXPECT_EQ(memory->held(MemoryBudget::Use::kKeptSnapshots), 2 * bytes);
  memory->set_base(share - bytes, {});
  EXPECT_THAT(kept_at(now + 1s), testing::ElementsAre(2, 5));
  EXPECT_THAT(kept_at(now + 2s), testing::ElementsAre(5));
  EXPECT_EQ(memory->held(MemoryBudget::Use::kKeptSnapshots), 0);

  shelf.put(std::make_shared<const Staged>(one));
  shelf.claim(1, now + 2s);
  memory->set_base(share, {});
  EXPECT_THAT(kept_at(now + 1s), testing::ElementsAre(5)) << "not even the oldest stays without room";
}

TEST(Shelf, AFullOneKeepsEveryClaimedSnapshotWhileFewCellsChange) {
  const map::Map map = test::make_map(test::grid_network(200, 200), {.region_segments = 200'000});
  const RegionId region{0};
  std::vector speeds(map.segments().size(), map::Speed::from_kmh(36));
  Staged staged = stage(map, 1, [&](SegmentId id) { return speeds[id.value]; });
  const auto memory = std::make_shared<MemoryBudget>(staged.costs.regions[region]->bytes());
  Shelf shelf{memory};
  const Instant now = BootClock::now();
  for (const SnapshotId id : {1, 2, 3}) {
    auto snapshot = std::make_shared<snapshot::Snapshot>();
    snapshot->manifest.set_id(id);
    staged.snapshot = snapshot;
    speeds[1000 * id] = map::Speed::from_kmh(5);
    auto& costs = staged.costs.regions[region];
    costs = overlay::customize(costs->shared_layout(), speeds, {}, costs);
    shelf.put(std::make_shared<const Staged>(staged));
    shelf.set_in_service(id);
    shelf.claim(id, now + 2s);
    shelf.keep_only({}, now);
    EXPECT_EQ(shelf.all().size(), id);
  }
}

TEST_F(StreetBatch, FailsWholeWhenARegionIsDown) {
  cluster.put(at_kmh(1, 36));
  cluster.nodes[1].server.stop();
  EXPECT_THAT(cluster.nodes[0].batch(batch), FailsWith(Code::kUnavailable, "a region of this call cannot answer"));
}

TEST_F(StreetBatch, AGatheredCallGetsItsAnswerOrIsSentAloneWhenARegionIsDown) {
  cluster.put(at_kmh(1, 36));
  cluster.nodes[1].server.stop();
  *batch.mutable_calls(0)->mutable_matrix()->mutable_targets() = batch.calls(0).matrix().sources();
  *batch.mutable_calls(1)->mutable_matrix()->mutable_sources() = trip.targets();
  std::set<std::string> outcomes;
  for (const uint32_t node : {0, 2}) {
    cluster.nodes[node].is_gathered = true;
    const v1::BatchResponse reply = value_or_fail(cluster.nodes[node].batch(batch));
    for (const v1::BatchResult& result : reply.results())
      outcomes.insert(result.has_matrix() ? "answered" : result.error().code());
  }
  EXPECT_THAT(outcomes, testing::ElementsAre("aborted", "answered"));
}

TEST_F(StreetBatch, ARefusalToBeDegradedStaysTheResultOfItsCall) {
  cluster.put(at_kmh(1, 36, 11min));
  for (v1::BatchCall& call : *batch.mutable_calls()) call.mutable_matrix()->set_refuse_degraded(true);
  EXPECT_EQ(expect_answers_of_whole_node(cluster.nodes[0].batch(batch)), batch.calls_size());
}

TEST_F(StreetBatch, AShareWithTooFewResultsFailsIt) {
  cluster.put(at_kmh(1, 36));
  cluster.nodes[1].spoil_share = [](v1::BatchResponse& share) { share.mutable_results()->RemoveLast(); };
  EXPECT_THAT(cluster.nodes[0].batch(batch), FailsWith(Code::kUnavailable, "misshapen"));
}

TEST_F(Street, AMisshapenPieceFailsOnlyItsCall) {
  cluster.put(at_kmh(1, 36));
  v1::RouteRequest route;
  for (const char mark : std::string{"AFL"}) *route.add_points() = point_at(town.place(mark));
  for (const char mark : std::string{"EH"}) *trip.add_targets() = point_at(town.place(mark));
  for (const uint32_t node : {1, 2}) cluster.nodes[node].sends_empty_pieces = true;
  EXPECT_THAT(cluster.nodes[0].matrix(trip), FailsWith(Code::kUnavailable, "misshapen"));
  EXPECT_THAT(cluster.nodes[0].route(route), FailsWith(Code::kUnavailable, "misshapen"));
  for (const uint32_t node : {1, 2}) cluster.nodes[node].sends_empty_pieces = false;
  EXPECT_TRUE(cluster.nodes[0].matrix(trip));
}

TEST_F(Street, AnExceptionInACallsCoroutineFailsOnlyThatCall) {
  cluster.put(at_kmh(1, 36));
  for (const char mark : std::string{"EH"}) *trip.add_targets() = point_at(town.place(mark));
  TestNode& node = cluster.nodes[0];
  std::promise<void> answered;
  const std::future<void> dropped = answered.get_future();
  node.server.loop(0).post([&] {
    node.engine.answer(trip, Context{{0, {}, BootClock::now() + node.patience}},
                       Done<v1::MatrixResponse>{[held = std::move(answered)](const auto&) { throw std::bad_alloc{}; }});
  });
  dropped.wait();
  EXPECT_TRUE(node.matrix(trip));
}

TEST(LargeBatch, IsRefusedForGoodOnceItsRoutesAreTooLargeToSend) {
  const map::Map map = test::make_map(test::grid_network(2, 2000));
  TestCluster cluster{map};
  cluster.put(stage(map, 1, [](SegmentId) { return map::Speed::from_kmh(36); }));
  const auto [south, north] = std::ranges::minmax(map.arrays().points, {}, &Coordinate::y);
  v1::BatchCall call;
  call.mutable_route()->set_with_segment_times(true);
  for (const Coordinate end : {south, north}) *call.mutable_route()->add_points() = point_at(end);
  v1::BatchRequest batch;
  while (batch.calls_size() < 10'000) *batch.add_calls() = call;
  cluster.whole().patience = 10min;
  EXPECT_THAT(cluster.whole().batch(batch).map([](const auto&) {}), FailsWith(Code::kInvalidArgument, "split it"));
}

TEST(LargeBatch, SendsANodeOneShareAndALostRegionFailsAllOfIt) {
  const map::Map map = test::make_map(test::grid_network(25, 25), {.region_segments = 300});
  ASSERT_GT(map.regions().size(), 2 * TestCluster::kShards);
  TestCluster cluster{map};
  cluster.put(stage(map, 1, [](SegmentId) { return map::Speed::from_kmh(36); }));
  v1::BatchRequest batch;
  for (uint32_t segment = 0; segment < map.segments().size(); segment += 20) {
    v1::MatrixRequest& call = *batch.add_calls()->mutable_matrix();
    *call.add_sources() = *call.add_targets() = point_at(map.junction(map.segment(SegmentId{segment}).tail));
  }
  const auto failures = [&] {
    const v1::BatchResponse reply = value_or_fail(cluster.nodes[0].batch(batch));
    return std::count_if(reply.results().begin(), reply.results().end(), std::mem_fn(&v1::BatchResult::has_error));
  };
  EXPECT_EQ(failures(), 0);
  EXPECT_EQ(cluster.nodes[1].shares, 1);
  EXPECT_EQ(cluster.nodes[2].shares, 1);

  cluster.nodes[1].server.stop();
  EXPECT_THAT(cluster.nodes[0].batch(batch), FailsWith(Code::kUnavailable, "a region of this call cannot answer"));
}

// Matching calls and routes all over the map. Many lie within one region, and many do not.
v1::BatchRequest random_round(const map::Map& map, Random& random) {
  v1::BatchRequest batch;
  const bool only_matches = random.chance(0.5);
  while (batch.calls_size() < 300) {
    const v1::Point pickup = random_point(map, random);
    const double reach = random.uniform(0, 0.006);
    const auto near_pickup = [&] {
      return point_at(Coordinate::from_degrees(pickup.lon() + random.uniform(-reach, reach),
                                               pickup.lat() + random.uniform(-reach, reach)));
    };
    v1::BatchCall& call = *batch.add_calls();
    if (!only_matches && random.chance(0.2)) {
      *call.mutable_route()->add_points() = near_pickup();
      *call.mutable_route()->add_points() = pickup;
      continue;
    }
    for (size_t left = (only_matches ? 2 : 1) + random.below(20); left > 0; --left)
      *call.mutable_matrix()->add_sources() = near_pickup();
    *call.mutable_matrix()->add_targets() = pickup;
    call.mutable_matrix()->set_with_distances(random.chance(0.5));
  }
  return batch;
}

struct BatchInSteps : testing::Test {
  BatchInSteps() {
    for (TestNode& node : cluster.nodes) node.context.is_large = true;
  }
  Staged staged(SnapshotId id) const {
    return stage(map, id, [id](SegmentId segment) { return map::Speed::from_kmh(10 + segment.value * (6 + id) % 50); });
  }
  void expect_answers_of_single_calls(const v1::BatchRequest& batch, const Result<v1::BatchResponse>& reply) {
    ASSERT_TRUE(reply) << reply.error().message;
    for (int call = 0; call < batch.calls_size(); ++call) {
      const v1::BatchCall& own = batch.calls(call);
      const v1::BatchResult& result = reply->results(call);
      const auto text = [&]<typename Response>(const Response& answer) {
        return result.has_error() ? result.error().message() : without_snapshot<Response>(answer);
      };
      ASSERT_NE(result.result_case(), v1::BatchResult::RESULT_NOT_SET) << call;
      ASSERT_EQ(own.has_route() ? text(result.route()) : text(result.matrix()),
                own.has_route() ? without_snapshot(cluster.whole().route(own.route()))
                                : without_snapshot(cluster.whole().matrix(own.matrix())))
          << call;
    }
  }

  const map::Map map = test::make_map(test::grid_network(25, 25), {.region_segments = 300});
  TestCluster cluster{map};
  Random random{1};
};

TEST_F(BatchInSteps, GetsTheAnswersOfSingleCallsWhileAllNodesWaitForEachOthersShares) {
  cluster.put(staged(1));
  std::vector<v1::BatchRequest> batches;
  std::vector<std::future<Result<v1::BatchResponse>>> replies;
  while (batches.size() < 9) batches.push_back(random_round(map, random));
  replies.reserve(batches.size());
  for (size_t i = 0; i < batches.size(); ++i)
    replies.push_back(std::async([&, i] { return cluster.nodes[i % TestCluster::kShards].batch(batches[i]); }));
  for (size_t i = 0; i < batches.size(); ++i) expect_answers_of_single_calls(batches[i], replies[i].get());
  EXPECT_GT(cluster.nodes[0].steps, 0);
}

TEST_F(BatchInSteps, LosesNoCallThatFoundAReplicaWithoutItsSnapshot) {
  for (const uint32_t node : {0, 1, 3}) cluster.put(node, staged(2));
  const std::jthread slow_replica{[&] {
    std::this_thread::sleep_for(100ms);
    cluster.put(2, staged(2));
  }};
  const v1::BatchRequest batch = random_round(map, random);
  expect_answers_of_single_calls(batch, cluster.nodes[0].batch(batch));
}

TEST_F(BatchInSteps, FailsWholeWhenARegionIsDown) {
  cluster.put(staged(1));
  cluster.nodes[1].server.stop();
  EXPECT_THAT(cluster.nodes[0].batch(random_round(map, random)),
              FailsWith(Code::kUnavailable, "a region of this call cannot answer"));
}

TEST_F(BatchInSteps, TellsItsSharesHowLongAgoItCame) {
  cluster.put(staged(1));
  const Instant came = BootClock::now() - 20s;
  cluster.nodes[0].context.came = came;
  const Instant sent = BootClock::now();
  EXPECT_TRUE(cluster.nodes[0].batch(random_round(map, random)));
  EXPECT_LE(cluster.nodes[1].share_came.load(), came + (BootClock::now() - sent));
  EXPECT_GE(cluster.nodes[1].share_came.load(), came - 1s);
}

TEST_F(Street, ANodeThatASwitchHasLeftBehindPassesCallsOn) {
  cluster.put(at_kmh(1, 36));
  const Shelf& shelf = cluster.whole().shelf;
  EXPECT_TRUE(shelf.is_at_home({.floor = 1, .home = {{}, RegionId{0}}, .in_service = 1}));
  EXPECT_FALSE(shelf.is_at_home({.floor = 2, .home = {{}, RegionId{0}}, .in_service = 2}));
}

TEST_F(Street, ANewRegionIsNotReadyUntilItIsHeldUnderTheSnapshotInService) {
  Shelf& shelf = cluster.nodes[0].shelf;
  cluster.put(0, at_kmh(1, 36));
  shelf.put(std::make_shared<const Staged>(at_kmh(2, 36)));
  EXPECT_TRUE(shelf.is_ready_for({{}, RegionId{0}}));
  EXPECT_FALSE(shelf.is_ready_for({{}, RegionId{1}}));
  shelf.set_in_service(2);
  EXPECT_TRUE(shelf.is_ready_for({{}, RegionId{1}}));
}

TEST_F(Street, FailsWholeWhenARegionIsDown) {
  cluster.put(at_kmh(1, 36));
  for (const char mark : std::string{"BCDEFGHIJK"}) *trip.add_sources() = point_at(town.place(mark));
  cluster.nodes[1].server.stop();
  EXPECT_THAT(cluster.nodes[0].matrix(trip), FailsWith(Code::kUnavailable, "a region of this call cannot answer"));
}

TEST_F(Street, RefusesToGoBelowTheFloor) {
  cluster.put(at_kmh(5, 36));
  trip.set_min_snapshot(6);
  EXPECT_THAT(cluster.whole().matrix(trip), FailsWith(Code::kUnavailable, "snapshot 6 or later"));
}

TEST_F(Street, MarksOrRefusesOldTraffic) {
  cluster.put(at_kmh(1, 36, 9min));
  EXPECT_FALSE(cluster.nodes[0].matrix(trip)->snapshot().degraded());
  cluster.put(at_kmh(2, 36, 11min));
  const v1::Snapshot cited = cluster.nodes[0].matrix(trip)->snapshot();
  EXPECT_TRUE(cited.degraded());
  EXPECT_GE(cited.age_ms(), to_ms(11min));
  trip.set_refuse_degraded(true);
  EXPECT_THAT(cluster.nodes[0].matrix(trip), FailsWith(Code::kUnavailable, "degraded"));
}

TEST_F(Street, MarksAJamThatHasGrownTooOldSinceItWasSealed) {
  SnapshotId id = 0;
  for (const Duration stalled : {4min, 6min}) {
    Staged staged = at_kmh(++id, 36, stalled);
    const auto snapshot = std::make_shared<snapshot::Snapshot>(*staged.snapshot);
    for (auto& seal : *snapshot->manifest.mutable_seals()) seal.mutable_places()->set_jam_age_ms(to_ms(5min));
    for (snapshot::Freshness& region : snapshot->freshness) region.complete_as_of = region.fixes_as_of;
    staged.snapshot = snapshot;
    cluster.put(staged);
    EXPECT_EQ(cluster.nodes[0].matrix(trip)->snapshot().degraded(), stalled == 6min);
  }
}

TEST(Engine, ARouteThroughATownWhoseFeedHasStoppedIsDegraded) {
  const test::Town town{"A1>D>>>>E>>>B>>>F>>>>G>2C",
                        {.column_m = 1000, .build = {.region_segments = 2, .leaf_junctions = 2}}};
  Staged staged = stage(town.map(), 1, [](SegmentId) { return map::Speed::from_kmh(36); });
  const auto snapshot = std::make_shared<snapshot::Snapshot>(*staged.snapshot);
  std::vector<SquareFeed> places = snapshot::places_of(snapshot->manifest.seals(0));
  const Square middle = Square::at(town.place('B'));
  *std::ranges::find(places, middle, &SquareFeed::square) = {middle, to_ms(11min), false, 6000, 30};
  for (auto& seal : *snapshot->manifest.mutable_seals()) snapshot::set_places(places, seal);
  snapshot->index_places();
  staged.snapshot = snapshot;
  TestCluster cluster{town.map()};
  cluster.put(staged);
  v1::RouteRequest trip;
  for (const char mark : {'1', '2'}) *trip.add_points() = point_at(town.place(mark));
  const auto age_ms = [&] { return cluster.whole().route(trip).value().snapshot().age_ms(); };
  EXPECT_GE(age_ms(), to_ms(11min));

  for (const auto& costs : staged.costs.regions) {
    staged.costs.labels.add(make_labels(std::make_shared<overlay::LabelLayout>(costs->shared_layout()), costs));
  }
  cluster.put(staged);
  EXPECT_GE(age_ms(), to_ms(11min)) << "by labels";
  EXPECT_GE(age_ms(), to_ms(11min)) << "by the lines that the last route has kept";
}

TEST(Engine, NavigateIsAsOldAsTheDriversOwnRoute) {
  const test::Town town{R"(
    X-1-A------B-------C-2-Y
        |              |
        |              |
        |              |
        |              |
        |              |
        |              |
        |              |
        D------E-------F)",
                        {.column_m = 1000, .row_m = 1000}};
  Staged staged = stage(town.map(), 1, [](SegmentId) { return map::Speed::from_kmh(36); });
  const auto snapshot = std::make_shared<snapshot::Snapshot>(*staged.snapshot);
  std::vector<SquareFeed> places = snapshot::places_of(snapshot->manifest.seals(0));
  const Square south = Square::at(town.place('E'));
  *std::ranges::find(places, south, &SquareFeed::square) = {south, to_ms(11min), false, 6000, 30};
  for (auto& seal : *snapshot->manifest.mutable_seals()) snapshot::set_places(places, seal);
  snapshot->index_places();
  staged.snapshot = snapshot;
  TestCluster cluster{town.map()};
  cluster.put(staged);
  const auto age_ms_on = [&](const std::vector<const char*>& route) {
    v1::NavigateRequest trip;
    *trip.mutable_position() = point_at(town.place('1'));
    *trip.mutable_destination() = point_at(town.place('2'));
    trip.set_map(town.map().id());
    for (const char* name : route) trip.add_segments(town.segment(name).value);
    return value_or_fail(cluster.whole().ask<v1::NavigateResponse>(trip)).snapshot().age_ms();
  };
  EXPECT_LT(age_ms_on({"XA", "AB", "BC", "CY"}), to_ms(1min));
  EXPECT_GE(age_ms_on({"XA", "AD", "DE", "EF", "FC", "CY"}), to_ms(11min));
}

TEST(Engine, AMatrixIsAsOldAsAStalePlaceThatItsPathsCouldPass) {
  const test::Town town{"A1>D>3>>E>>>B>>>F>>>>G>2C",
                        {.column_m = 1000, .build = {.region_segments = 2, .leaf_junctions = 2}}};
  Staged staged = stage(town.map(), 1, [](SegmentId) { return map::Speed::from_kmh(5); });
  const auto snapshot = std::make_shared<snapshot::Snapshot>(*staged.snapshot);
  std::vector<SquareFeed> places = snapshot::places_of(snapshot->manifest.seals(0));
  const Square middle = Square::at(town.place('B'));
  *std::ranges::find(places, middle, &SquareFeed::square) = {middle, to_ms(11min), false, 6000, 1};
  for (auto& seal : *snapshot->manifest.mutable_seals()) snapshot::set_places(places, seal);
  snapshot->index_places();
  staged.snapshot = snapshot;
  TestCluster cluster{town.map()};
  cluster.put(staged);
  const auto is_degraded = [&](TestNode& node, char target, int side) {
    v1::MatrixRequest call;
    for (int i = 0; i < side; ++i) {
      *call.add_sources() = point_at(town.place('1'));
      *call.add_targets() = point_at(town.place(target));
    }
    const v1::MatrixResponse reply = node.matrix(call).value();
    EXPECT_EQ(reply.distances_m_size(), 0);
    return reply.snapshot().degraded();
  };
  for (TestNode* node : {&cluster.whole(), &cluster.nodes[0]}) {
    for (const int side : {1, 3, 60}) EXPECT_TRUE(is_degraded(*node, '2', side)) << side;
    for (const int side : {1, 3}) EXPECT_FALSE(is_degraded(*node, '3', side)) << side;
  }
}

TEST(Engine, EveryCallIsDegradedByADeadTownThatItsTripGoesRound) {
  const test::Town town{R"(
    X-1-3-A-------------B--------------C-2-Y
          |                            |
          |                            |
          |                            |
          |                            |
          |                            |
          D----------------------------F)",
                        {.column_m = 1000, .row_m = 1000}};
  const Square dead = Square::at(town.place('B'));
  for (const SquareFeed feed : {SquareFeed{dead, to_ms(11min), false, 6000, 30}, {dead, 0, true, 6000, 30}}) {
    Staged staged =
        stage(town.map(), 1, [&](SegmentId id) { return map::Speed::from_kmh(id == town.segment("BC") ? 5 : 36); });
    const auto snapshot = std::make_shared<snapshot::Snapshot>(*staged.snapshot);
    std::vector<SquareFeed> places = snapshot::places_of(snapshot->manifest.seals(0));
    *std::ranges::find(places, dead, &SquareFeed::square) = feed;
    for (auto& seal : *snapshot->manifest.mutable_seals()) snapshot::set_places(places, seal);
    snapshot->index_places();
    staged.snapshot = snapshot;
    TestCluster cluster{town.map()};
    cluster.put(staged);
    for (const char end : {'2', '3'}) {
      v1::MatrixRequest matrix;
      v1::RouteRequest route;
      v1::NavigateRequest trip;
      *matrix.add_sources() = *route.add_points() = *trip.mutable_position() = point_at(town.place('1'));
      *matrix.add_targets() = *route.add_points() = *trip.mutable_destination() = point_at(town.place(end));
      EXPECT_EQ(cluster.whole().matrix(matrix).value().snapshot().degraded(), end == '2');
      EXPECT_EQ(cluster.whole().ask<v1::RouteResponse>(route).value().snapshot().degraded(), end == '2');
      EXPECT_EQ(cluster.whole().ask<v1::NavigateResponse>(trip).value().snapshot().degraded(), end == '2');
    }
  }
}

TEST(Engine, AMatrixBetweenAVendorsPlacesIsAsOldAsTheOldestThatItPasses) {
  const test::Town town{"A1>D>3>>E>>>B>>>F>>>>G>2C", {.column_m = 1000}};
  for (const bool has_stuck_vendor : {false, true}) {
    Staged staged = stage(town.map(), 1, [](SegmentId) { return map::Speed::from_kmh(36); });
    const auto snapshot = std::make_shared<snapshot::Snapshot>(*staged.snapshot);
    snapshot::pb::Seal& seal = *snapshot->manifest.mutable_seals(0);
    const auto cover = [&](char mark, Duration age) {
      auto& vendor = *seal.add_vendors();
      vendor.set_stamp_ms(seal.made_unix_ms() - to_ms(age));
      vendor.add_square_steps(Square::at(town.place(mark)).key);
    };
    // The only probes were in the town at B.
    snapshot::set_places(std::array{SquareFeed{Square::at(town.place('B')), 0, false, 6000, 30}}, seal);
    seal.set_fixes_stamp_ms(seal.made_unix_ms() - to_ms(20min));
    *snapshot->freshness[RegionId{0}].fixes_as_of -= 20min;
    for (const char end : {'1', '2'}) cover(end, 0s);
    if (has_stuck_vendor) cover('B', 15min);
    snapshot->index_places();
    staged.snapshot = snapshot;
    TestCluster cluster{town.map()};
    cluster.put(staged);
    v1::MatrixRequest call;
    *call.add_sources() = point_at(town.place('1'));
    *call.add_targets() = point_at(town.place('2'));
    EXPECT_EQ(cluster.whole().matrix(call).value().snapshot().age_ms() / 300'000, has_stuck_vendor ? 3 : 4);
  }
}

TEST(Engine, AVendorInTheStalestPlaceHidesNoOtherThatAMatrixPasses) {
  const test::Town town{"A1>D>3>>E>>>B>>>F>>>>G>2C", {.column_m = 1000}};
  Staged staged = stage(town.map(), 1, [](SegmentId) { return map::Speed::from_kmh(36); });
  const auto snapshot = std::make_shared<snapshot::Snapshot>(*staged.snapshot);
  std::vector<SquareFeed> places = snapshot::places_of(snapshot->manifest.seals(0));
  const Square with_vendor = Square::at(town.place('B'));
  const Square without = Square::at(town.place('F'));
  *std::ranges::find(places, with_vendor, &SquareFeed::square) = {with_vendor, to_ms(20min), false, 6000, 1};
  *std::ranges::find(places, without, &SquareFeed::square) = {without, to_ms(11min), false, 6000, 1};
  for (auto& seal : *snapshot->manifest.mutable_seals()) {
    snapshot::set_places(places, seal);
    auto& vendor = *seal.add_vendors();
    vendor.set_vendor("acme");
    vendor.set_stamp_ms(seal.made_unix_ms());
    vendor.add_square_steps(with_vendor.key);
  }
  snapshot->index_places();
  staged.snapshot = snapshot;
  TestCluster cluster{town.map()};
  cluster.put(staged);
  v1::MatrixRequest call;
  *call.add_sources() = point_at(town.place('1'));
  *call.add_targets() = point_at(town.place('2'));
  const v1::Snapshot cited = cluster.whole().matrix(call).value().snapshot();
  EXPECT_THAT(cited.vendors(), testing::ElementsAre("acme"));
  EXPECT_TRUE(cited.degraded());
}

TEST_F(Street, AnswersTheRestWhenAPointIsOffTheMap) {
  cluster.put(at_kmh(1, 36));
  *trip.add_sources() = point_at(Coordinate::from_degrees(0, 0));
  const auto answer = cluster.nodes[0].matrix(trip);
  EXPECT_THAT(answer->durations_ms(), testing::ElementsAre(testing::Gt(0), -1));
  ASSERT_EQ(answer->unplaced_size(), 1);
  EXPECT_EQ(answer->unplaced(0).ShortDebugString(), R"(side: "source" index: 1 reason: "no road within 1000 m")");
}

TEST_F(Street, SaysWhichPointsAClosureCutsOff) {
  cluster.put(stage(town.map(), 1, [&](SegmentId id) {
    return id == town.segment("FG") ? map::Speed::closed() : map::Speed::from_kmh(36);
  }));
  *trip.add_sources() = point_at(town.place('K'));
  const auto answer = cluster.nodes[0].matrix(trip);
  EXPECT_THAT(answer->durations_ms(), testing::ElementsAre(-1, testing::Gt(0)));
  ASSERT_EQ(answer->unreachable_size(), 1);
  EXPECT_EQ(answer->unreachable(0).index(), 0);
}

TEST_F(Street, PointsCentimetresApartAreMillisecondsApart) {
  cluster.put(at_kmh(1, 36));
  trip.Clear();
  for (int step = 0; step < 10; ++step) {
    *trip.add_sources() = *trip.add_targets() = point_at(Plane{town.place('A')}.to_coordinate({50 + step * 0.02, 0}));
  }
  const auto answer = cluster.nodes[0].matrix(trip);
  EXPECT_THAT(answer->durations_ms(), testing::Each(testing::AllOf(testing::Ge(0), testing::Le(20))));
  EXPECT_EQ(answer->durations_ms(0), 0);
}

TEST_F(Street, ASnapshotKeepsItsAnswersAfterTheNextIsMade) {
  const Staged first = at_kmh(1, 36);
  cluster.put(at_kmh(2, 18));
  TestCluster behind{town.map()};
  behind.put(first);
  EXPECT_NEAR(cluster.nodes[0].matrix(trip)->durations_ms(0), 220'000, 400);
  EXPECT_NEAR(behind.nodes[0].matrix(trip)->durations_ms(0), 110'000, 200);
}

TEST_F(Street, ASwapSoakAnswersFromEachSnapshotAndKeepsNoOldOne) {
  std::vector<std::weak_ptr<const snapshot::Snapshot>> made;
  for (SnapshotId id = 1; id <= 500; ++id) {
    const double kmh = id % 2 == 0 ? 36 : 18;
    const Staged staged = at_kmh(id, kmh);
    made.push_back(staged.snapshot);
    cluster.put(staged);
    trip.set_min_snapshot(id);
    const auto answer = cluster.nodes[id % TestCluster::kShards].matrix(trip);
    ASSERT_EQ(answer->snapshot().id(), id);
    ASSERT_NEAR(answer->durations_ms(0), 110'000 * 36 / kmh, 400);
  }
  EXPECT_LE(std::ranges::count_if(made, [](const auto& snapshot) { return !snapshot.expired(); }), 4);
}

TEST_F(Street, LegsAddUp) {
  cluster.put(at_kmh(1, 36));
  v1::RouteRequest request;
  for (const char mark : std::string{"ALC"}) *request.add_points() = point_at(town.place(mark));
  const auto route = cluster.nodes[2].route(request);
  ASSERT_EQ(route->legs_size(), 2);
  EXPECT_EQ(route->duration_ms(), route->legs(0).duration_ms() + route->legs(1).duration_ms());
  EXPECT_NEAR(route->distance_m(), 2000, 3);
}

TEST_F(Street, ACarTurnsRoundAtAWaypointForFreeUnlessThatHasAHeading) {
  cluster.put(at_kmh(1, 36));
  v1::RouteRequest there_and_back;
  for (const double east_m : {0, 150, 0}) {
    *there_and_back.add_points() = point_at(Plane{town.place('A')}.to_coordinate({east_m, 0}));
  }
  EXPECT_NEAR(cluster.nodes[0].route(there_and_back)->duration_ms(), 30'000, 100);
  there_and_back.mutable_points(1)->set_heading(90);
  // On to C, a U-turn of 20 s, and back.
  EXPECT_NEAR(cluster.nodes[0].route(there_and_back)->duration_ms(), 60'000, 100);
}

TEST_F(Street, ACarThatMustContinueStraightTurnsRoundAtTheNextJunction) {
  cluster.put(at_kmh(1, 36));
  v1::RouteRequest there_and_back;
  there_and_back.set_continue_straight(true);
  for (const double east_m : {0, 150, 0}) {
    *there_and_back.add_points() = point_at(Plane{town.place('A')}.to_coordinate({east_m, 0}));
  }
  EXPECT_NEAR(cluster.nodes[0].route(there_and_back)->duration_ms(), 60'000, 100);
}

TEST_F(Street, ADwellMovesARowsTimesAndItsRangeAlike) {
  cluster.put(at_kmh(1, 36));
  const auto east = [&](double metres) { return point_at(Plane{town.place('A')}.to_coordinate({metres, 0})); };
  v1::MatrixRequest request;
  request.set_with_range(true);
  *request.add_targets() = east(0);
  for (const uint32_t dwell_ms : {0, 90'000}) {
    v1::Point& source = *request.add_sources() = east(0);
    (*source.add_via() = east(150)).set_dwell_ms(dwell_ms);
  }
  const v1::MatrixResponse reply = cluster.nodes[0].matrix(request).value();
  EXPECT_NEAR(reply.durations_ms(0), 60'000, 100);
  for (const auto& times : {reply.durations_ms(), reply.low_ms(), reply.high_ms()})
    EXPECT_EQ(times[1], times[0] + 90'000);
}

// The slow twin gives each waypoint a heading, both ways in turn. Waypoints lie between the street's junctions.
TEST_F(Street, ARouteThatContinuesStraightIsTheFastestAsAWhole) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Random random{seed};
    cluster.put(stage(town.map(), seed, [&](SegmentId) { return map::Speed::from_kmh(random.uniform(3, 90)); }));
    v1::RouteRequest request;
    request.set_min_snapshot(seed);
    for (int point = 0; point < 5; ++point) {
      const double east_m = 100 * static_cast<double>(random.below(11)) + random.uniform(35, 65);
      *request.add_points() = point_at(Plane{town.place('A')}.to_coordinate({east_m, 0}));
    }
    uint32_t least_ms = UINT32_MAX;
    for (int ways = 0; ways < 8; ++ways) {
      v1::RouteRequest headed = request;
      for (int bit = 0; bit < 3; ++bit) headed.mutable_points(1 + bit)->set_heading((ways >> bit & 1) == 0 ? 90 : 270);
      least_ms = std::min(least_ms, cluster.whole().route(headed)->duration_ms());
    }
    request.set_continue_straight(true);
    EXPECT_EQ(cluster.nodes[0].route(request)->duration_ms(), least_ms) << "seed " << seed;
  }
}

Result<check::Coverage> verified(const map::Map& map, map::Speed speed, const v1::RouteRequest& request,
                                 const Result<v1::RouteResponse>& answer) {
  sim::pb::RecordLine call;
  *call.mutable_route()->mutable_request() = request;
  if (answer) *call.mutable_route()->mutable_answer() = *answer;
  const check::Arrivals arrivals{map};
  check::Dijkstra dijkstra{arrivals};
  return check::check_answer(map, [&](SegmentId id) { return map.weight(id, speed); }, dijkstra, call);
}

TEST(Engine, VerifyAgreesWithRoutesThatContinueStraight) {
  const map::Speed speed = map::Speed::from_kmh(36);
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    const map::Map map = test::random_map(seed);
    TestCluster cluster{map};
    cluster.put(stage(map, 1, [&](SegmentId) { return speed; }));
    Random random{seed};
    for (int call = 0; call < 30; ++call) {
      v1::RouteRequest request;
      request.set_continue_straight(true);
      request.set_with_positions(true);
      for (int point = 0; point < 4; ++point) *request.add_points() = random_point(map, random);
      const auto checked = verified(map, speed, request, cluster.nodes[0].route(request));
      EXPECT_TRUE(checked) << "seed " << seed << ": " << checked.error().message;
    }
  }
}

// All roads are one-way, to the east and back by the south. A car that came by AB and BC may not take CD, and goes by
// CE and ED. DF and FG are a zone: a car from the street may stop there, but not cut through.
class Remembering : public testing::Test {
 protected:
  static map::Map build() {
    const Plane plane{Coordinate::from_degrees(10, 45)};
    test::NetworkBuilder builder;
    for (const Metres at : std::initializer_list<Metres>{
             {0, 0}, {200, 0}, {400, 0}, {600, 0}, {500, 400}, {800, 0}, {1000, 0}, {500, -400}}) {
      builder.add_junction(plane.to_coordinate(at));
    }
    const std::vector<std::string> names{"AB", "BC", "bc", "CD", "CE", "ED", "DF", "df", "FG", "fg", "DH", "GH", "HA"};
    for (const std::string& name : names) {
      if (name[0] >= 'a') {
        builder.add_copy();
      } else {
        builder.add_road(JunctionId(name[0] - 'A'), JunctionId(name[1] - 'A'), test::NetworkBuilder::Flow::kForward);
      }
    }
    map::RoadNetwork network = std::move(builder).finish();
    for (const SegmentId id : network.segments.ids()) {
      if (names[id.value] == "df" || names[id.value] == "fg") network.segments[id].flags |= map::Segment::kZoneCopy;
    }
    network.turns.clear();
    network.first_turn = {0};
    for (const char* onto : {"bc", "CD CE", "CE", "df DH", "ED", "df DH", "FG", "fg", "GH", "", "HA", "HA", "AB"}) {
      for (size_t id = 0; id < names.size(); ++id) {
        if (std::string_view{onto}.find(names[id]) != std::string_view::npos)
          network.turns.push_back({SegmentId{id}, 0});
      }
      network.first_turn.push_back(network.turns.size());
    }
    return test::make_map(std::move(network), {.region_segments = 6, .leaf_junctions = 2});
  }

  Remembering() {
    cluster.put(stage(map, 1, [&](SegmentId) { return speed; }));
  }

  static v1::Point east(double metres) {
    return point_at(Plane{Coordinate::from_degrees(10, 45)}.to_coordinate({metres, 0}));
  }
  static v1::RouteRequest through(std::initializer_list<double> east_m) {
    v1::RouteRequest request;
    request.set_continue_straight(true);
    request.set_with_positions(true);
    for (const double metres : east_m) *request.add_points() = east(metres);
    return request;
  }

  map::Speed speed = map::Speed::from_kmh(36);
  map::Map map = build();
  TestCluster cluster{map};
};

TEST_F(Remembering, AWaypointOnAViaWayLiftsNoRestriction) {
  const uint32_t round_ms = cluster.whole().route(through({100, 700}))->duration_ms();
  ASSERT_NEAR(round_ms, 122'500, 500);
  for (const v1::RouteRequest& request : {through({100, 300, 700}), through({100, 250, 350, 700})}) {
    for (TestNode& node : cluster.nodes) {
      const Result<v1::RouteResponse> answer = node.route(request);
      EXPECT_EQ(answer.value().duration_ms(), round_ms);
      EXPECT_TRUE(verified(map, speed, request, answer));
    }
  }
}

TEST_F(Remembering, VerifyCatchesARestrictionThatWasForgottenAtAWaypoint) {
  v1::RouteRequest legs_alone = through({100, 300, 700});
  legs_alone.set_continue_straight(false);
  EXPECT_TRUE(verified(map, speed, legs_alone, cluster.whole().route(legs_alone)));

  // Under a snapshot of 0.10.0, a leg from such a waypoint forgets the restriction.
  Staged staged = stage(map, 2, [&](SegmentId) { return speed; });
  const auto old = std::make_shared<snapshot::Snapshot>(*staged.snapshot);
  old->manifest.set_version(6);
  staged.snapshot = old;
  cluster.put(staged);
  const Result<v1::RouteResponse> answer = cluster.whole().route(legs_alone);
  ASSERT_NEAR(answer.value().distance_m(), 600, 1);
  EXPECT_THAT(verified(map, speed, through({100, 300, 700}), answer), FailsWith(Code::kDataLoss, "leg 1"));
}

TEST_F(Remembering, ACarMayLeaveAZoneThatItHasAWaypointIn) {
  for (const double in_zone_m : {700, 900}) {
    const v1::RouteRequest request = through({100, in_zone_m, 100});
    const Result<v1::RouteResponse> answer = cluster.nodes[0].route(request);
    EXPECT_NEAR(answer.value().distance_m(), 2905, 5);
    EXPECT_TRUE(verified(map, speed, request, answer));
  }
}

TEST_F(Remembering, ASnapshotOfAnEarlierReleasePlacesPointsAsThatDid) {
  SnapshotId id = 1;
  // The first rule knows no junctions, the second forgets the restriction at one, and the third keeps it.
  for (const auto& [version, metres] : {std::pair{1, 1128}, {3, 500}, {4, 1125}}) {
    Staged staged = stage(map, ++id, [&](SegmentId) { return speed; });
    const auto old = std::make_shared<snapshot::Snapshot>(*staged.snapshot);
    old->manifest.set_version(version);
    staged.snapshot = old;
    cluster.put(staged);
    EXPECT_NEAR(cluster.whole().route(through({197, 700}))->distance_m(), metres, 1) << "manifest " << version;
  }
}

TEST_F(Remembering, ADriverOnAViaWayIsNotSentIntoTheBannedTurn) {
  v1::NavigateRequest trip;
  *trip.mutable_segments() = cluster.whole().route(through({100, 700}))->segments();
  *trip.mutable_position() = east(300);
  *trip.mutable_destination() = east(700);
  trip.set_map(map.id());
  const v1::NavigateResponse reply = value_or_fail(cluster.nodes[0].ask<v1::NavigateResponse>(trip));
  EXPECT_EQ(reply.best().duration_ms(), reply.current().duration_ms());
  EXPECT_FALSE(reply.change_route());
}

class Navigation : public testing::Test {
 protected:
  Navigation() {
    *trip.mutable_position() = point_at(town.place('1'));
    *trip.mutable_destination() = point_at(town.place('2'));
    trip.set_map(town.map().id());
    for (const char* name : {"XA", "AB", "BC", "CF", "FY"}) trip.add_segments(town.segment(name).value);
  }
  v1::NavigateResponse navigate_with(map::Speed on_bc) {
    cluster.put(stage(town.map(), ++snapshot,
                      [&](SegmentId id) { return id == town.segment("BC") ? on_bc : map::Speed::from_kmh(36); }));
    return value_or_fail(cluster.nodes[0].ask<v1::NavigateResponse>(trip));
  }

  test::Town town{R"(
    X-A-1-B-C
          | |
          E-F-2-Y)",
                  {.build = {.region_segments = 6, .leaf_junctions = 2}}};
  TestCluster cluster{town.map()};
  SnapshotId snapshot = 0;
  v1::NavigateRequest trip;
};

TEST_F(Navigation, KeepsANearlyEqualRoute) {
  const v1::NavigateResponse reply = navigate_with(map::Speed::from_kmh(18));
  EXPECT_EQ(reply.current().problem(), "");
  EXPECT_EQ(reply.current().segments_passed(), 1);
  EXPECT_NEAR(reply.current().duration_ms(), 50'000, 100);
  EXPECT_NEAR(reply.current().distance_m(), 400, 1);
  EXPECT_NEAR(reply.best().duration_ms(), 40'000, 100);
  EXPECT_FALSE(reply.change_route());
}

TEST_F(Navigation, LeavesAJamOrAClosure) {
  EXPECT_TRUE(navigate_with(map::Speed::from_kmh(3)).change_route());
  const v1::NavigateResponse reply = navigate_with(map::Speed::closed());
  EXPECT_EQ(reply.current().problem(), "closed");
  EXPECT_TRUE(reply.change_route());
}

TEST_F(Navigation, ADriverJustPastTheDestinationHasArrived) {
  const auto past = [&](double metres) {
    *trip.mutable_position() = point_at(Plane{town.place('2')}.to_coordinate({metres, 0}));
    trip.mutable_position()->set_heading(90);
    return navigate_with(map::Speed::from_kmh(36));
  };
  for (const double metres : {0.1, 3.0, 30.0}) {
    const v1::NavigateResponse reply = past(metres);
    EXPECT_THAT(reply.current().ShortDebugString(),
                testing::MatchesRegex(R"(segments_passed: 4 progress: "[^"]+" legs \{ })"))
        << metres;
    EXPECT_FALSE(reply.change_route()) << metres;
  }
  EXPECT_EQ(past(40).current().problem(), "off_route");
}

TEST_F(Navigation, ADriverWithNoHeadingOnARoadThatIsDrivenBothWaysIsOnTheWayOut) {
  for (const std::vector<const char*>& route : {std::vector{"AB", "BA", "AX"}, std::vector{"BA", "AB", "BC"}}) {
    trip.clear_segments();
    for (const char* name : route) trip.add_segments(town.segment(name).value);
    *trip.mutable_destination() = point_at(town.place(route.back()[1]));
    const v1::Remainder current = navigate_with(map::Speed::from_kmh(36)).current();
    EXPECT_EQ(current.problem(), "") << route[0];
    EXPECT_EQ(current.segments_passed(), 0) << route[0];
  }
}

TEST_F(Navigation, ADriverWhoMayBeOnTheWayBackChangesRouteOnlyIfThatPaysEitherWay) {
  trip.clear_segments();
  for (const char* name : {"BA", "AB", "BC", "CF", "FY"}) trip.add_segments(town.segment(name).value);
  EXPECT_FALSE(navigate_with(map::Speed::from_kmh(36)).change_route());
  EXPECT_TRUE(navigate_with(map::Speed::from_kmh(3)).change_route());
}

TEST_F(Navigation, SaysWhyARouteDoesNotFit) {
  const auto problem = [&] { return navigate_with(map::Speed::from_kmh(36)).current().problem(); };
  *trip.mutable_position() = point_at(town.place('E'));
  EXPECT_EQ(problem(), "off_route");
  *trip.mutable_destination() = point_at(town.place('X'));
  EXPECT_EQ(problem(), "other_destination");
  trip.set_segments(2, 1'000'000);
  EXPECT_THAT(cluster.nodes[0].ask<v1::NavigateResponse>(trip), FailsWith(Code::kInvalidArgument, "segments[2]"));
  trip.set_map("another");
  EXPECT_EQ(problem(), "other_map");
}

}  // namespace
}  // namespace kestrel::query
