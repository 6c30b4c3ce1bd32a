// Answers under random closures, zones, timed rules and jams, at every size of region, against the whole-map reference.
// KESTREL_SEEDS says how many seeds each test takes, and KESTREL_FIRST_SEED where they start.
#include "closures/reference.h"

#include <gmock/gmock.h>

#include <bit>
#include <numeric>

#include "closures/random_country.h"
#include "map/geometry.h"
#include "map/open_turns.h"
#include "overlay/all_costs.h"
#include "overlay/labels.h"
#include "query/matrix/matrix_job.h"
#include "query/route/route_job.h"
#include "tools/check/answers.h"

namespace kestrel::test {
namespace {

uint64_t setting(const char* name, uint64_t usual) {
  const char* const given = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return given == nullptr ? usual : std::stoull(given);
}
uint64_t seed_count(uint64_t usual) { return setting("KESTREL_SEEDS", usual); }
uint64_t first_seed() { return setting("KESTREL_FIRST_SEED", 1); }

constexpr int kPoints = 24;

// What tells a segment from the others, whatever the size of regions.
uint64_t name_of(const map::Map& map, SegmentId id) {
  const SegmentId original = map.original_of(id);
  const map::Segment& segment = map.segment(original);
  uint64_t name = (id.value - original.value) * 2 + (segment.has(map::Segment::kReversed) ? 1 : 0);
  for (const Coordinate point : map.points(segment.road)) name = Random{name, std::bit_cast<uint64_t>(point)}();
  return name + map.road(segment.road).osm_way;
}

// One snapshot of a map. All that is random in it follows from the seed and the segments' names.
class World {
 public:
  World(const map::Map& map, uint64_t seed, const std::set<uint64_t>& closed) : conditions{map} {
    const double jams = std::array{0.0, 0.05, 0.5}[seed % 3], bans = std::array{0.0, 0.01, 0.0, 0.1, 0.0}[seed % 5];
    for (const SegmentId id : map.segments()) {
      const uint64_t road = name_of(map, map.original_of(id));
      if (closed.contains(road)) barred.closed.push_back(id);
      Random own{seed, road};
      conditions.speeds.add(closed.contains(road) ? map::Speed::closed()
                            : own.chance(jams)    ? map::Speed::from_kmh(own.chance(0.7) ? own.uniform(0.5, 5) : 195)
                                                  : map.segment(id).free_flow);
      conditions.waits.add(map::Wait::from_seconds(own.chance(jams) ? 20 : 0));
      for (const map::Turn& turn : map.turns(id)) {
        Random turns{seed + name_of(map, id), name_of(map, turn.to)};
        if (turns.chance(bans)) {
          barred.ruled_out.push_back({turn.to, id});
          if (turns.chance(0.4)) barred.liftable.push_back({turn.to, id});
        } else if (turns.chance(bans)) {
          barred.shut.push_back({turn.to, id});
        }
      }
    }
    for (auto* turns : {&barred.ruled_out, &barred.liftable, &barred.shut}) std::ranges::sort(*turns);
    conditions.barriers = all_barriers(map, barred);
    customize();
  }

  void customize() {
    weights.clear();
    for (const SegmentId id : conditions.map.segments()) weights.add(conditions.weight(id));
    costs_ = all_costs(conditions.map, weights, overlay::RegionLayout::kLeafSegments, conditions.barriers);
  }
  void add_labels() {
    for (const auto& costs : costs_.regions) {
      costs_.labels.add(make_labels(std::make_shared<overlay::LabelLayout>(costs->shared_layout(), 128), costs));
    }
  }
  template <query::Job J>
  Result<typename J::Response> ask(const typename J::Request& request) {
    J job{costs_, request};
    EXPECT_TRUE(job.solve_here(costs_, search_));
    return job.reply();
  }
  // By the graph that an export holds.
  void verify(const sim::pb::RecordLine& call) {
    const auto checked = check::check_answer(conditions.map, conditions, dijkstra_, call);
    EXPECT_TRUE(checked) << checked.error().message;
  }

  closures::Barred barred;
  snapshot::Conditions conditions;
  Weights weights;

 private:
  overlay::Costs costs_;
  overlay::Search search_;
  check::Arrivals arrivals_{conditions.map};
  check::Dijkstra dijkstra_{arrivals_};
};

// Most of its points are on the roads that closures touch.
v1::MatrixRequest random_call(const map::Map& map, const Reference& reference, uint64_t seed) {
  std::map<int, std::vector<SegmentId>> kinds;
  for (const SegmentId id : map.segments()) {
    const uint32_t at = id.value;
    kinds[reference.is_closed(at) + 2 * reference.is_shut_in(at) + 4 * reference.is_let_out(at) +
          8 * reference.is_let_in(at) + 16 * reference.is_ordinary(at)]
        .push_back(id);
  }
  Random random{seed};
  v1::MatrixRequest request;
  for (int index = 0; index < 2 * kPoints; ++index) {
    const std::vector<SegmentId>& kind = std::next(kinds.begin(), index / 2 % std::ssize(kinds))->second;
    const map::Pose pose =
        map::pose_at(map, {kind[random.below(kind.size())], static_cast<uint16_t>(random.below(65536))});
    v1::Point& point = index % 2 == 0 ? *request.add_sources() : *request.add_targets();
    point.set_lon(pose.place.lon());
    point.set_lat(pose.place.lat());
    if (random.chance(0.5)) point.set_heading(pose.heading);
  }
  request.set_with_positions(true);
  request.set_with_distances(true);
  return request;
}

// One source's row, by the rule for what an answer means.
std::vector<int64_t> row_of(const World& world, const Reference& reference, const v1::MatrixResponse& reply, int source,
                            bool by_open_turns) {
  std::vector<int64_t> row(kPoints, Reference::kNever);
  for (const v1::Position& wire : reply.source_positions(source).positions()) {
    const map::Position from = client::position_of(wire);
    const std::vector<int64_t> times = reference.times_from(from.segment.value, world.weights, by_open_turns);
    const map::Weight first = world.weights[from.segment];
    for (int target = 0; target < kPoints; ++target) {
      for (const v1::Position& end : reply.target_positions(target).positions()) {
        const map::Position to = client::position_of(end);
        if (!world.conditions.map.segments().contains(to.segment)) continue;
        const bool is_ahead = to.segment == from.segment && to.offset >= from.offset;
        const int64_t ms =
            (is_ahead ? 0 : first.ms() + times[to.segment.value]) + world.weights[to.segment].part_ms(to.offset);
        row[target] = std::min(row[target], ms - first.part_ms(from.offset));
      }
    }
  }
  return row;
}

// The times by open turns obey the rule for short cuts, so they cannot show that it cuts a trip off.
void expect_no_road_lost(const World& world, const Reference& reference, const v1::Placement& source) {
  for (const v1::Position& from : source.positions()) {
    const std::vector<int64_t> times = reference.times_from(from.segment(), world.weights, false);
    const Flags led_to = reference.led_to_by_open_turns(from.segment());
    for (const SegmentId id : world.conditions.map.segments()) {
      const SegmentId model = map::model_of(world.conditions.map, id);
      ASSERT_TRUE(!led_to[id.value] || std::min(times[id.value], times[model.value]) < Reference::kNever)
          << "no way from " << from.segment() << " to " << id.value;
    }
  }
}

void expect_times_of_reference(const World& world, const Reference& reference, const v1::MatrixResponse& reply) {
  const auto is_ordinary = [&](const v1::Placement& point) {
    return std::ranges::all_of(point.positions(), [&](const v1::Position& at) {
      return reference.is_ordinary(closures::on_map(world.conditions.map, SegmentId{at.segment()}).value);
    });
  };
  for (int source = 0; source < kPoints; ++source) {
    const auto row = row_of(world, reference, reply, source, false),
               open = row_of(world, reference, reply, source, true);
    if (!world.barred.shut.empty()) expect_no_road_lost(world, reference, reply.source_positions(source));
    for (int target = 0; target < kPoints; ++target) {
      SCOPED_TRACE(fmt::format("source {} to target {}", source, target));
      ASSERT_EQ(reply.durations_ms(source * kPoints + target), row[target] < Reference::kNever ? row[target] : -1);
      ASSERT_LE(row[target], open[target]) << "a way by open roads is lost";
      if (is_ordinary(reply.source_positions(source)) && is_ordinary(reply.target_positions(target))) {
        ASSERT_EQ(row[target], open[target]) << "a detour is a way through";
      }
    }
  }
}

void expect_roads_of_reference(const World& world, const Reference& reference) {
  const auto& [map, speeds, waits, barriers] = world.conditions;
  for (const SegmentId id : map.segments()) {
    if (map.original_of(id) != id) continue;
    ASSERT_EQ(map::is_closed(map, barriers, id), reference.is_closed(id.value)) << id.value;
    ASSERT_EQ(map::is_shut_in(map, barriers, id), reference.is_shut_in(id.value)) << id.value;
    ASSERT_EQ(barriers.is_cut_off(map, id), reference.is_cut_off(id.value)) << id.value;
  }
}

// Every turn of the graph that an export holds.
std::vector<uint64_t> turns_of(const World& world) {
  const map::Map& map = world.conditions.map;
  const auto name = [&](SegmentId id) {
    return name_of(map, closures::on_map(map, id)) + (map.segments().contains(id) ? 0 : 1);
  };
  const check::Weights graph{world.conditions};
  std::vector<uint64_t> turns;
  for (const SegmentId own : map.segments()) {
    for (const SegmentId from : {own, closures::arrival_copy_of(map, own)}) {
      graph.for_each_turn(map, from,
                          [&](const map::Turn& turn) { turns.push_back(Random{name(from), name(turn.to)}()); });
    }
  }
  std::ranges::sort(turns);
  return turns;
}

std::string ends_of(const v1::MatrixResponse& reply, int pair) {
  return reply.source_positions(pair / kPoints).ShortDebugString() + " to " +
         reply.target_positions(pair % kPoints).ShortDebugString();
}

// The parameter is a share of the seeds.
class RandomClosures : public testing::TestWithParam<uint64_t> {
 public:
  static constexpr uint64_t kShares = 5;

 protected:
  static std::vector<uint64_t> seeds(uint64_t usual) {
    std::vector<uint64_t> own;
    for (uint64_t index = GetParam(); index < seed_count(usual); index += kShares) own.push_back(first_seed() + index);
    return own;
  }

  // The maps differ only in their regions, and `closed` is of the first.
  void expect_right_answers(uint64_t seed, std::span<const map::Map> maps, const std::vector<SegmentId>& closed) {
    std::set<uint64_t> names;
    for (const SegmentId id : closed) names.insert(name_of(maps[0], id));
    sim::pb::RecordLine call;
    v1::MatrixRequest& request = *call.mutable_matrix()->mutable_request();
    v1::MatrixResponse whole;
    std::vector<uint64_t> whole_turns;
    for (const map::Map& map : maps) {
      SCOPED_TRACE(fmt::format("seed {}, {} regions", seed, map.regions().size()));
      World world{map, seed, names};
      const Reference reference{map, world.barred};
      if (&map == maps.data()) request = random_call(map, reference, seed);
      const v1::MatrixResponse& reply = *call.mutable_matrix()->mutable_answer() =
          value_or_fail(world.ask<query::MatrixJob>(request));
      if (&map == maps.data()) {
        whole = reply;
        whole_turns = turns_of(world);
        expect_times_of_reference(world, reference, reply);
        world.verify(call);
      }
      ASSERT_TRUE(turns_of(world) == whole_turns);
      for (int pair = 0; pair < reply.durations_ms_size(); ++pair) {
        ASSERT_EQ(reply.durations_ms(pair), whole.durations_ms(pair))
            << ends_of(reply, pair) << "\nagainst " << ends_of(whole, pair);
      }
      expect_roads_of_reference(world, reference);
      for (int source = 0; source < kPoints; ++source) {
        expect_route(world, request, reply, source,
                     static_cast<int>(Random{seed + source, map.regions().size()}.below(kPoints)));
      }
      expect_plain_routes(world, request, reply);
      if (&map != maps.data()) continue;
      world.add_labels();
      expect_plain_routes(world, request, reply);
    }
  }

  // A route that asks for no details is searched in another way, where there are labels.
  static void expect_plain_routes(World& world, const v1::MatrixRequest& points, const v1::MatrixResponse& matrix) {
    for (int pair = 0; pair < matrix.durations_ms_size(); ++pair) {
      v1::RouteRequest request;
      *request.add_points() = points.sources(pair / kPoints);
      *request.add_points() = points.targets(pair % kPoints);
      const Result<v1::RouteResponse> route = world.ask<query::RouteJob>(request);
      ASSERT_EQ(route ? static_cast<int>(route->duration_ms()) : -1, matrix.durations_ms(pair))
          << ends_of(matrix, pair);
    }
  }

  void expect_route(World& world, const v1::MatrixRequest& points, const v1::MatrixResponse& matrix, int source,
                    int target) {
    sim::pb::RecordLine call;
    v1::RouteRequest& request = *call.mutable_route()->mutable_request();
    *request.add_points() = points.sources(source);
    *request.add_points() = points.targets(target);
    request.set_with_segment_times(true);
    const Result<v1::RouteResponse> route = world.ask<query::RouteJob>(request);
    ASSERT_EQ(route ? static_cast<int>(route->duration_ms()) : -1, matrix.durations_ms(source * kPoints + target));
    if (!route) return;
    EXPECT_EQ(route->distance_m(), matrix.distances_m(source * kPoints + target));
    EXPECT_EQ(std::reduce(route->segment_times_ms().begin(), route->segment_times_ms().end()), route->duration_ms());
    const std::vector<SegmentId> driven = closures::all_on_map(world.conditions.map, route->segments());
    EXPECT_TRUE(std::ranges::is_partitioned(driven, [&](SegmentId id) { return world.weights[id].closed(); }))
        << "it enters a closed road";
    *call.mutable_route()->mutable_answer() = *route;
    world.verify(call);
    gated_routes += driven.back().value != route->legs(0).end().segment() ? 1 : 0;
  }

  int gated_routes = 0;
};

INSTANTIATE_TEST_SUITE_P(, RandomClosures, testing::Range(uint64_t{0}, RandomClosures::kShares));

TEST_P(RandomClosures, InCountriesGiveTheReferencesAnswersAtEveryRegionSize) {
  for (const uint64_t seed : seeds(150)) {
    if (HasFailure()) return;
    const RandomCountry country{seed};
    std::vector maps{country.map};
    for (const uint32_t size : {2500, seed % 8 == 0 ? 60 : 700})
      maps.push_back(make_map(country.network, {.region_segments = size}));
    expect_right_answers(seed, maps, country.closed);
  }
  EXPECT_TRUE(gated_routes > std::ssize(seeds(150)) || seeds(150).empty()) << gated_routes;
}

TEST_P(RandomClosures, InNastyTownsGiveTheReferencesAnswers) {
  std::vector<uint64_t> all = seeds(300);
  // In this one a detour in meets a short cut over shut roads.
  if (GetParam() == 0) all.push_back(1408);
  for (const uint64_t seed : all) {
    if (HasFailure()) return;
    const map::Map map = random_map(seed, seed % 4 == 0 ? 700 : 100);
    std::vector<SegmentId> closed;
    for (const SegmentId id : map.segments()) {
      if (Random{seed, id.value}.chance(0.03 * (seed % 11))) closed.push_back(id);
    }
    if (!map.segments().empty()) expect_right_answers(seed, {&map, 1}, closed);
  }
}

}  // namespace
}  // namespace kestrel::test
