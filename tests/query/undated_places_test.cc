// What a matching call costs while no place has a date, as after a restart of all ingest nodes.
#include <gtest/gtest.h>

#include "query/closures.h"
#include "query/matrix/matrix_job.h"
#include "support/known_bug.h"
#include "support/maps.h"

namespace kestrel::query {
namespace {

// The call asks only for a time, and its own place is the only one.
size_t pairs_measured_in_a_place_dated(std::optional<Instant> as_of) {
  const map::Map map = test::make_map(test::grid_network(4, 4));
  Closures open{map, {}};
  v1::MatrixRequest request;
  *request.add_sources() = point_on(map, {SegmentId{0}, 30'000}, false);
  *request.add_targets() = point_on(map, {SegmentId{9}, 30'000}, false);
  const Square own = Square::at(Coordinate::from_degrees(request.targets(0).lon(), request.targets(0).lat()));
  snapshot::pb::Manifest manifest;
  snapshot::set_places(std::array{SquareFeed{own, 0, false, 6000, 30}}, *manifest.add_seals());
  const snapshot::PlaceIndex places{manifest, std::array{as_of}};
  MatrixJob job{open.costs(), request, map::kSnapRule, &places};
  overlay::Search search;
  EXPECT_TRUE(job.solve_here(open.costs(), search));
  EXPECT_TRUE(job.reply());
  return job.pairs_measured();
}

// Such an answer is degraded whatever its path passes, so its length rules nothing out.
TEST(UndatedPlaces, MakeNoCallMeasureItsLengths) {
  EXPECT_EQ(pairs_measured_in_a_place_dated(Instant{} + 24h), 0);
  test::expect_known_bug("surge-power-cut-makes-calls-dear", pairs_measured_in_a_place_dated(std::nullopt) == 0);
}

}  // namespace
}  // namespace kestrel::query
