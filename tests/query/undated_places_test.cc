// What a matching call costs while no place has a date, as after a restart of all ingest nodes.
#include <gtest/gtest.h>

#include "query/closures.h"
#include "query/matrix/matrix_job.h"
#include "support/maps.h"

namespace kestrel::query {
namespace {

constexpr Instant kNow = Instant{} + 24h;

// The call asks only for a time. The only places are its own, one nearby and a fresh one far away.
size_t pairs_measured(std::optional<Instant> own_as_of, std::optional<Instant> nearby_as_of) {
  const map::Map map = test::make_map(test::grid_network(4, 4));
  Closures open{map, {}};
  v1::MatrixRequest request;
  *request.add_sources() = point_on(map, {SegmentId{0}, 30'000}, false);
  *request.add_targets() = point_on(map, {SegmentId{9}, 30'000}, false);
  const Square own = Square::at(Coordinate::from_degrees(request.targets(0).lon(), request.targets(0).lat()));
  snapshot::pb::Manifest manifest;
  snapshot::set_places(std::array{SquareFeed{own, 0, false, 6000, 30}}, *manifest.add_seals());
  snapshot::set_places(std::array{SquareFeed{own.moved(3, 0), 0, false, 6000, 30}}, *manifest.add_seals());
  snapshot::set_places(std::array{SquareFeed{own.moved(300, 0), 0, false, 6000, 30}}, *manifest.add_seals());
  const snapshot::PlaceIndex places{manifest, std::array{own_as_of, nearby_as_of, std::optional{kNow}}};
  MatrixJob job{open.costs(), request, map::kSnapRule, &places};
  overlay::Search search;
  EXPECT_TRUE(job.solve_here(open.costs(), search));
  EXPECT_TRUE(job.reply());
  return job.pairs_measured();
}

// Such an answer is degraded whatever its path passes, so its length rules nothing out.
TEST(UndatedPlaces, MakeNoCallMeasureItsLengths) {
  EXPECT_EQ(pairs_measured(kNow, kNow), 0);
  EXPECT_EQ(pairs_measured(std::nullopt, std::nullopt), 0);
}

TEST(UndatedPlaces, LengthsAreStillMeasuredWhereTheyCanSpareAMarkOrAnAge) {
  EXPECT_EQ(pairs_measured(kNow, std::nullopt), 1);
  EXPECT_EQ(pairs_measured(std::nullopt, kNow - 5min), 1);
}

}  // namespace
}  // namespace kestrel::query
