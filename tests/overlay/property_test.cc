// Every search against Dijkstra, and against every other search, on seeded random maps and on each vector width.
#include <gmock/gmock.h>
#include <hwy/targets.h>

#include <deque>
#include <set>

#include "base/random.h"
#include "base/square.h"
#include "map/geometry.h"
#include "overlay/all_costs.h"
#include "overlay/cells/cell_tree.h"
#include "overlay/labels.h"
#include "overlay/labels/fan_lengths.h"
#include "overlay/labels/near_search.h"
#include "overlay/search.h"
#include "overlay/search/region_set.h"
#include "support/maps.h"

namespace kestrel::overlay {
namespace {

using test::Weights;
using Positions = std::vector<map::Position>;

Weights random_weights(const map::Map& map, Random& random) {
  const uint64_t style = random.below(5);
  const double closed_share = random.chance(0.5) ? 0 : random.uniform(0, 0.2);
  const double waiting_share = random.chance(0.5) ? 0 : random.uniform();
  Weights weights = test::free_flow_weights(map);
  for (map::Weight& weight : weights) {
    if (style == 1) weight.bits = 1 + random.below(2);  // Ties everywhere.
    if (style == 2) weight.bits = 1 + random.below(100'000);
    if (style == 3) weight.bits = random.chance(0.3) ? map::Weight::kMaxMs - random.below(3) : 1;
    if (style == 4) weight.bits = std::max<uint32_t>(1, map::Weight::kMaxMs >> random.below(31));
    if (random.chance(waiting_share)) weight = weight.with({static_cast<uint8_t>(random.below(128))});
    if (random.chance(closed_share)) weight.bits |= map::Weight::kClosedBit;
  }
  return weights;
}

// A few positions in one region, mostly close together. Now and then none.
Positions random_point(const map::Map& map, SegmentId near, uint32_t spread, Random& random) {
  const SegmentId first{std::min<size_t>(near.value + random.below(spread), map.segments().size() - 1)};
  const IdRange<SegmentId> region = map.region(map.region_of(first)).segments;
  Positions positions(random.chance(0.03) ? 0 : 1 + random.below(3));
  for (map::Position& position : positions) {
    position.segment = region[(region.index_of(first) + random.below(random.chance(0.8) ? 3 : 500)) % region.size()];
    position.offset = random.chance(0.4) ? random.below(2) * map::Position::kEnd : random.below(65536);
  }
  return positions;
}

// One map, one set of weights and some points, with the checks that they must pass.
class Trial {
 public:
  Trial(map::Map map, uint64_t seed, size_t points)
      : map_(std::move(map)),
        random_(seed),
        weights_(random_weights(map_, random_)),
        all_(test::all_costs(map_, weights_, random_.chance(0.7) ? 0 : RegionLayout::kLeafSegments)) {
    const bool close_together = random_.chance(0.5);
    const SegmentId near{close_together ? random_.below(map_.segments().size()) : 0};
    const uint32_t spread = close_together ? 1 + random_.below(60) : map_.segments().size();
    for (std::vector<Positions>* side : {&sources_, &targets_}) {
      while (side->size() < points) side->push_back(random_point(map_, near, spread, random_));
    }
  }

  void run() {
    ASSERT_NO_FATAL_FAILURE(check_routes());
    check_matrices(all_);
    check_best_stops(all_);
    const Costs some = hold_some_regions();
    check_matrices(some);
    check_routes_with_gaps(some);

    const Costs labelled = with_labels(all_);
    check_matching_calls(labelled);
    check_near_searches(labelled);
    check_best_stops(labelled);
    check_matrices(labelled);
    check_matrices(with_labels(some));
    // The second time, lines come from those that were kept.
    for (int round = 0; round < 2; ++round) check_routes_by_labels(labelled);
  }

  size_t lines_by_labels() const { return lines_by_labels_; }
  size_t lengths_by_labels() const { return lengths_by_labels_; }
  size_t near_lengths() const { return near_lengths_; }
  size_t near_lengths_across() const { return near_lengths_across_; }
  size_t best_stops() const { return best_stops_; }

 private:
  const std::optional<Route>& route(size_t source, size_t target) const {
    return routes_[source * targets_.size() + target];
  }

  void check_routes() {
    for (const Positions& source : sources_) {
      const test::Dijkstra dijkstra{map_, weights_, source};
      for (const Positions& target : targets_) {
        const std::optional<Route>& found = routes_.emplace_back(search_.route(all_, end_at(source), end_at(target)));
        ASSERT_EQ(found ? found->time_ms : kNoPath, dijkstra.time_to(target));
        if (!found) continue;
        ASSERT_THAT(source, testing::Contains(found->source));
        ASSERT_THAT(target, testing::Contains(found->target));
        ASSERT_NO_FATAL_FAILURE(check_drivable(*found));
      }
    }
  }

  void check_drivable(const Route& found) const {
    ASSERT_TRUE(found.gaps.empty());
    ASSERT_EQ(found.segments.front(), found.source.segment);
    ASSERT_EQ(found.segments.back(), found.target.segment);
    int64_t time = int64_t{weights_[found.target.segment].part_ms(found.target.offset)} -
                   weights_[found.source.segment].part_ms(found.source.offset);
    int64_t length = int64_t{map::part_cm(map_.segment(found.target.segment), found.target.offset)} -
                     map::part_cm(map_.segment(found.source.segment), found.source.offset);
    std::set<RegionId> regions{map_.region_of(found.source.segment)};
    for (size_t i = 1; i < found.segments.size(); ++i) {
      const SegmentId from = found.segments[i - 1], to = found.segments[i];
      const auto turn = std::ranges::find(map_.turns(from), to, &map::Turn::to);
      ASSERT_TRUE(turn != map_.turns(from).end() && !weights_[to].closed());
      time += weights_[from].ms() + turn->cost_ms;
      length += map_.segment(from).length_cm;
      regions.insert(map_.region_of(to));
    }
    ASSERT_EQ(time, found.time_ms);
    ASSERT_EQ(length, found.length_cm);
    ASSERT_THAT(found.regions, testing::ElementsAreArray(regions));
  }

  // By way of a snapshot in which a few weights differ, so that some blocks and their lines are copied and others made.
  Costs with_labels(Costs costs) {
    const uint32_t block_segments = 4U << random_.below(7);
    Weights weights = weights_;
    for (const SegmentId id : weights.ids()) {
      if (id.value % 97 == 0) weights[id] = {1000};
    }
    Costs earlier = costs;
    std::vector<std::shared_ptr<const LabelLayout>> layouts(costs.regions.size());
    earlier.labels.resize(layouts.size());
    for (const RegionId id : map_.regions()) {
      if (costs.regions[id] == nullptr || random_.chance(0.1)) continue;
      const auto& layout = costs.regions[id]->shared_layout();
      const std::span own{weights.data() + layout->segments().first.value, layout->segments().size()};
      layouts[id.value] = std::make_shared<LabelLayout>(layout, block_segments, random_.chance(0.7));
      earlier.labels[id] = make_labels(layouts[id.value], earlier.regions[id] = customize(layout, own));
    }
    fill_slots(earlier);
    for (const RegionId id : map_.regions()) {
      const RegionLabels* const previous = earlier.labels[id].get();
      if (previous != nullptr) {
        const auto layout = costs.regions[id]->shared_layout();
        const std::span own{weights_.data() + layout->segments().first.value, layout->segments().size()};
        costs.regions[id] = customize(layout, own, earlier.regions[id]);
      }
      costs.labels.push_back(previous == nullptr ? nullptr
                                                 : make_labels(layouts[id.value], costs.regions[id], previous));
    }
    return costs;
  }

  // Makes calls that keep their hops' lines. `costs` needs no top overlay of its own.
  void fill_slots(Costs costs) {
    Borders borders;
    for (const RegionId id : map_.regions()) {
      if (costs.regions[id] == nullptr) costs.regions[id] = all_.regions[id];
      borders.add(std::make_shared<BorderCosts>(border_costs(*costs.regions[id])));
    }
    costs.top = customize(std::make_shared<const TopLayout>(map_), std::move(borders));
    std::vector<End> sources;
    sources.reserve(sources_.size());
    for (const Positions& source : sources_) sources.push_back({source});
    for (size_t i = 0; i < targets_.size(); ++i) {
      const End target{targets_[i]};
      search_.matrix(costs, sources, {&target, 1}, true);
      for (const End& source : i % 2 == 0 ? std::span{sources} : std::span<End>{}) search_.line(costs, source, target);
    }
  }

  // Every target has the drivers of a matching call. What the blocks' lengths tell is also checked by itself, as other
  // searches would hide it if they told nothing.
  void check_matching_calls(const Costs& costs) {
    std::vector<End> sources;
    sources.reserve(sources_.size());
    for (const Positions& source : sources_) sources.push_back({source});
    Arena arena;
    LabelFan fan{arena};
    FanLengths lengths{fan};
    for (size_t j = 0; j < targets_.size(); ++j) {
      // The second time, hops that were walked have the lengths that were kept.
      check_matrix(costs, 0, sources.size(), j, 1, true);
      Matrix matrix{std::vector<uint32_t>(sources.size(), kNoPath), std::vector<uint64_t>(sources.size())};
      lengths.run(costs, sources, {targets_[j]}, matrix);
      for (size_t i = 0; i < sources.size(); ++i) {
        if (matrix.lengths_cm[i] == PathTree::kUntold) continue;
        lengths_by_labels_ += has_lengths(*fan.labels) ? 1 : 0;
        ASSERT_EQ(matrix.lengths_cm[i], route(i, j).value().length_cm) << "source " << i << ", target " << j;
      }
    }
  }

  // By itself too, and for two sources at a time, since it declines those in many blocks.
  void check_near_searches(const Costs& costs) {
    Arena arena;
    const auto room = std::make_unique<GateRoom>();
    NearSearch near{*room, arena};
    for (size_t pair = 0; pair + targets_.size() < routes_.size(); ++pair) {
      const size_t i = pair / targets_.size(), j = pair % targets_.size();
      std::array<uint32_t, 2> times{};
      std::array<uint64_t, 2> lengths_cm{};
      std::vector<RegionId> regions;
      const std::array two{End{sources_[i]}, End{sources_[i + 1]}};
      if (!near.run(costs, two, {targets_[j]}, times, lengths_cm, regions)) continue;
      for (size_t k = 0; k < times.size(); ++k) {
        if (times[k] == kNoPath) continue;
        ASSERT_EQ(times[k], route(i + k, j).value().time_ms) << "pair " << pair;
        if (lengths_cm[k] == PathTree::kUntold) continue;
        ++near_lengths_;
        near_lengths_across_ += route(i + k, j).value().regions.size() > 1 ? 1 : 0;
        for (const Positions* end : {&sources_[i + k], &targets_[j]})
          add_region(regions, map_.region_of(end->front().segment));
        ASSERT_TRUE(std::ranges::includes(regions, route(i + k, j).value().regions)) << "pair " << pair;
        ASSERT_EQ(lengths_cm[k], route(i + k, j).value().length_cm) << "pair " << pair;
      }
    }
  }

  // The stops' times onwards often make up for their distances exactly, so that they tie.
  void check_best_stops(const Costs& costs) {
    for (size_t pair = 0; pair < routes_.size(); ++pair) {
      const size_t source = pair / targets_.size();
      const bool with_length = pair % 4 != 0;
      std::vector<TimedEnd> stops;
      std::vector<RegionId> regions, passed;
      std::optional<std::tuple<uint64_t, uint32_t, uint32_t, uint64_t>> best;
      for (uint32_t stop = 0, count = 1 + random_.below(4); stop < count; ++stop) {
        const size_t target = random_.chance(0.5) ? pair % targets_.size() : random_.below(targets_.size());
        const Route leg = route(source, target).value_or(Route{kNoPath});
        const uint32_t onwards_ms = random_.chance(0.1)   ? kNoPath
                                    : random_.chance(0.5) ? 200'000 - std::min(leg.time_ms, 200'000U)
                                                          : random_.below(200'000);
        stops.push_back({end_at(targets_[target]), onwards_ms});
        const std::tuple own{uint64_t{leg.time_ms} + onwards_ms, leg.time_ms, stop, with_length ? leg.length_cm : 0};
        if (leg.time_ms == kNoPath || onwards_ms == kNoPath || (best && *best < own)) continue;
        best = own;
        passed = leg.regions;
      }
      const auto found = search_.best_stop(costs, end_at(sources_[source]), stops, with_length, regions);
      ASSERT_EQ(found.has_value(), best.has_value()) << "pair " << pair;
      if (!found) continue;
      ASSERT_TRUE(std::ranges::includes(regions, passed)) << "pair " << pair;
      ++best_stops_;
      const uint64_t whole_ms = uint64_t{found->time_ms} + stops[found->index].head_start_ms;
      ASSERT_EQ(std::tuple(whole_ms, found->time_ms, found->index, found->length_cm), best) << "pair " << pair;
    }
  }

  void check_routes_by_labels(const Costs& costs) {
    for (size_t pair = 0; pair < routes_.size(); ++pair) {
      const End from = end_at(sources_[pair / targets_.size()]), to = end_at(targets_[pair % targets_.size()]);
      const std::optional<Route>&expected = routes_[pair], found = search_.route(costs, from, to);
      const std::optional<RouteLine> line = search_.line(costs, from, to);
      ASSERT_EQ(search_.matrix(costs, {&from, 1}, {&to, 1}, false).times_ms[0], expected ? expected->time_ms : kNoPath);
      ASSERT_EQ(found.has_value(), expected.has_value());
      ASSERT_TRUE(expected || !line);
      if (!expected) continue;
      ASSERT_NO_FATAL_FAILURE(check_drivable(*found));
      ASSERT_EQ(found->segments, expected->segments) << "pair " << pair;
      ASSERT_EQ(search_.matrix(costs, {&from, 1}, {&to, 1}, false).regions, expected->regions);
      ASSERT_TRUE(found->source == expected->source && found->target == expected->target) << "pair " << pair;
      if (!line) continue;
      ++lines_by_labels_;
      std::vector<Coordinate> points;
      map::append_path_points(map_, expected->segments, expected->source.offset, expected->target.offset, points);
      ASSERT_EQ(line->polyline, map::encode_polyline(points));
      std::vector<Coordinate> passed;
      std::ranges::unique_copy(points, std::back_inserter(passed), {}, &Square::at);
      ASSERT_EQ(line->passed, passed);
      ASSERT_EQ(line->time_ms, expected->time_ms);
      ASSERT_EQ(line->length_cm, expected->length_cm);
      ASSERT_EQ(line->regions, expected->regions);
    }
  }

  Costs hold_some_regions() {
    Costs some = all_;
    const double share = random_.uniform();
    for (auto& region : some.regions) {
      if (random_.chance(share)) region = nullptr;
    }
    return some;
  }

  // Places that are far off make the searches' guesses too short as well as too long.
  End end_at(const Positions& point) {
    if (point.empty() || !with_places_) return {point};
    return {point, nullptr, Coordinate{static_cast<int32_t>(random_.below(1U << random_.below(24))), 0}};
  }

  End end_of(const Costs& costs, const Positions& point, Direction direction, bool with_lengths) {
    if (point.empty() || costs.regions[map_.region_of(point.front().segment)] != nullptr) return end_at(point);
    const std::string bytes = search_.label(all_, point, direction, with_lengths).to_bytes();
    return {.label = &labels_.emplace_back(value_or_fail(Label::from_bytes(map_, bytes)))};
  }

  static bool in_one_unheld_region(const End& source, const End& target) {
    return source.label != nullptr && target.label != nullptr && source.label->region == target.label->region;
  }

  void check_matrices(const Costs& costs) {
    const size_t all = sources_.size();
    for (const bool with_lengths : {false, true}) {
      for (const auto& [rows, columns] :
           {std::pair<size_t, size_t>{1, 1}, {all, 1}, {1, all}, {3, all}, {all, 2}, {all, all}}) {
        SCOPED_TRACE(fmt::format("{} x {}, lengths {}", rows, columns, with_lengths));
        check_matrix(costs, random_.below(all - rows + 1), rows, random_.below(all - columns + 1), columns,
                     with_lengths);
      }
    }
  }

  void check_matrix(const Costs& costs, size_t first_row, size_t rows, size_t first_column, size_t columns,
                    bool with_lengths) {
    std::vector<End> from, to;
    for (size_t i = 0; i < rows; ++i)
      from.push_back(end_of(costs, sources_[first_row + i], Direction::kFromSource, with_lengths));
    for (size_t j = 0; j < columns; ++j)
      to.push_back(end_of(costs, targets_[first_column + j], Direction::kToTarget, with_lengths));
    const Matrix matrix = search_.matrix(costs, from, to, with_lengths);
    for (size_t pair = 0; pair < rows * columns; ++pair) {
      if (in_one_unheld_region(from[pair / columns], to[pair % columns])) continue;
      const Route expected = route(first_row + pair / columns, first_column + pair % columns).value_or(Route{kNoPath});
      ASSERT_EQ(matrix.times_ms[pair], expected.time_ms) << "pair " << pair;
      ASSERT_TRUE(std::ranges::includes(matrix.regions, expected.regions)) << "pair " << pair;
      if (with_lengths) {
        ASSERT_EQ(matrix.lengths_cm[pair], expected.length_cm) << "pair " << pair;
      }
    }
  }

  void check_routes_with_gaps(const Costs& costs) {
    for (size_t i = 0; i < sources_.size(); ++i) {
      const size_t j = random_.below(targets_.size());
      const End from = end_of(costs, sources_[i], Direction::kFromSource, true);
      const End to = end_of(costs, targets_[j], Direction::kToTarget, true);
      if (in_one_unheld_region(from, to)) continue;
      std::optional<Route> found = search_.route(costs, from, to);
      ASSERT_EQ(found.has_value(), route(i, j).has_value());
      if (!found) continue;
      std::vector<Stretch> stretches;
      for (const Gap& gap : found->gaps) {
        stretches.push_back(value_or_fail(search_.fill(all_, gap, gap.entry.valid() ? targets_[j] : sources_[i])));
      }
      const uint64_t length_with_gaps_cm = found->length_cm;
      splice(map_, *found, stretches);
      ASSERT_NO_FATAL_FAILURE(check_drivable(*found));
      ASSERT_EQ(found->length_cm, length_with_gaps_cm);
      ASSERT_EQ(found->segments, route(i, j)->segments);
      ASSERT_TRUE(found->source == route(i, j)->source && found->target == route(i, j)->target);
    }
  }

  map::Map map_;
  Random random_;
  bool with_places_ = random_.chance(0.8);
  Weights weights_;
  Costs all_;
  Search search_;
  std::vector<Positions> sources_;
  std::vector<Positions> targets_;
  std::vector<std::optional<Route>> routes_;
  std::deque<Label> labels_;
  size_t lines_by_labels_ = 0;
  size_t lengths_by_labels_ = 0;
  size_t near_lengths_ = 0;
  size_t near_lengths_across_ = 0;
  size_t best_stops_ = 0;
};

class EveryWidth : public testing::TestWithParam<int64_t> {
 protected:
  void SetUp() override { hwy::SetSupportedTargetsForTest(GetParam()); }
  void TearDown() override { hwy::SetSupportedTargetsForTest(0); }

  // --gtest_random_seed=N tries other seeds.
  static void for_each_seed(uint64_t count, const auto& run) {
    const uint64_t first = testing::GTEST_FLAG(random_seed) * count;
    for (uint64_t seed = first; seed < first + count && !HasFailure(); ++seed) {
      SCOPED_TRACE(fmt::format("seed {}", seed));
      run(seed);
    }
  }
};

TEST_P(EveryWidth, NastyMaps) {
  size_t lines_by_labels = 0, lengths_by_labels = 0, near_lengths = 0, near_lengths_across = 0, best_stops = 0;
  for_each_seed(200, [&](uint64_t seed) {
    Trial trial{test::random_map(seed), seed, 14};
    trial.run();
    lines_by_labels += trial.lines_by_labels();
    lengths_by_labels += trial.lengths_by_labels();
    near_lengths += trial.near_lengths();
    near_lengths_across += trial.near_lengths_across();
    best_stops += trial.best_stops();
  });
  EXPECT_GT(lines_by_labels, 1000);
  EXPECT_GT(lengths_by_labels, 2000);
  EXPECT_GT(near_lengths, 2000);
  EXPECT_GT(near_lengths_across, 1000);
  EXPECT_GT(best_stops, 1000);
}

TEST_P(EveryWidth, NastyMapsWhoseTurnsAreOutOfOrder) {
  for_each_seed(40, [](uint64_t seed) {
    map::RoadNetwork network = test::random_network(seed);
    for (const SegmentId id : network.segments.ids()) {
      const std::span turns{network.turns.data() + network.first_turn[id.value],
                            network.turns.data() + network.first_turn[id.value + 1]};
      if (!turns.empty()) std::ranges::rotate(turns, turns.begin() + 1);
    }
    Trial{test::make_map(std::move(network)), seed, 14}.run();
  });
}

TEST_P(EveryWidth, GridsWithWideCutsAndManyTies) {
  for_each_seed(10, [](uint64_t seed) {
    const prepare::BuildOptions options{.region_segments = 600U << seed % 5, .leaf_junctions = 4U << seed % 4};
    Trial{test::make_map(test::grid_network(36, 40), options), seed, 24}.run();
  });
}

// Where ties are everywhere, one tie hides the next. Here a path has at most a few, and most have none.
TEST_P(EveryWidth, MatchingCallsWithRareTiesHaveTheLengthsOfTheirRoutes) {
  for_each_seed(3, [](uint64_t seed) {
    Random random{seed};
    map::RoadNetwork network = test::grid_network(24, 24);
    for (map::Turn& turn : network.turns) turn.cost_ms = 0;
    for (map::Segment& segment : network.segments) segment.length_cm += random.below(1000);
    const map::Map map = test::make_map(std::move(network), {});
    Weights weights = test::free_flow_weights(map);
    for (map::Weight& weight : weights) weight.bits = 1000 * (1 + random.below(30));
    const Costs cells = test::all_costs(map, weights, 16);
    Costs labelled = cells, without_lengths = cells;
    for (const auto& region : cells.regions) {
      labelled.labels.add(make_labels(std::make_shared<LabelLayout>(region->shared_layout(), 256), region));
      without_lengths.labels.add(
          make_labels(std::make_shared<LabelLayout>(region->shared_layout(), 256, false), region));
    }

    Search search;
    Arena arena;
    LabelFan fan{arena};
    FanLengths walker{fan};
    size_t walked = 0;
    Positions points(51);
    std::vector<End> ends(points.size());
    for (int call = 0; call < 60; ++call) {
      for (size_t i = 0; i < points.size(); ++i) {
        points[i] = {SegmentId{random.below(map.segments().size())}};
        ends[i] = {{&points[i], 1}};
      }
      const Matrix matrix = search.matrix(labelled, std::span{ends}.first(50), std::span{ends}.last(1), true);
      for (size_t i = 0; i < matrix.lengths_cm.size(); ++i)
        ASSERT_EQ(matrix.lengths_cm[i], search.route(cells, ends[i], ends.back()).value().length_cm) << "call " << call;

      Matrix by_walking = matrix;
      walker.run(without_lengths, std::span{ends}.first(50), ends.back(), by_walking);
      for (size_t i = 0; i < matrix.lengths_cm.size(); ++i) {
        if (by_walking.lengths_cm[i] == PathTree::kUntold) continue;
        ++walked;
        ASSERT_EQ(by_walking.lengths_cm[i], matrix.lengths_cm[i]) << "call " << call;
      }
    }
    EXPECT_GT(walked, 60 * 50 / 3) << "labels with no lengths must still spare the tree of paths";
  });
}

TEST_P(EveryWidth, AGridWhoseCellsHaveFloors) {
  static const map::Map map = test::make_map(test::grid_network(72, 80), {});
  const RegionLayout layout{map, RegionId{0}};
  const std::span<const Cell> cells{layout.tree().cells.get(), layout.tree().cell_count};
  ASSERT_GE(std::ranges::count_if(cells, &Cell::has_floors), 4);
  for_each_seed(6, [](uint64_t seed) { Trial{map, seed, 10}.run(); });
}

INSTANTIATE_TEST_SUITE_P(Overlay, EveryWidth, testing::ValuesIn(hwy::SupportedAndGeneratedTargets()),
                         [](const auto& width) { return std::string{hwy::TargetName(width.param)}; });

}  // namespace
}  // namespace kestrel::overlay
