#include <gtest/gtest.h>

#include "ingest/owner/sealer.h"
#include "support/maps.h"

namespace kestrel::ingest {
namespace {

TEST(SteadySeal, HoldsNothingBackAfterAnImport) {
  const map::Map map = test::make_map(test::grid_network(130, 130), {.region_segments = 100'000});
  const size_t count = map.segments().size();
  const auto speeds_of = [&](Sealer& sealer, double kmh, int64_t unix_ms) {
    Draft draft;
    draft.seal.set_made_unix_ms(unix_ms);
    draft.estimate = {.speeds = std::vector(count, map::Speed::from_kmh(kmh)),
                      .evidence = std::vector<uint8_t>(count),
                      .waits = std::vector<map::Wait>(count)};
    return sealer.seal(std::move(draft), {}, {}).seal.speeds();
  };
  const auto latest = [&](double kmh) {
    Sealer fresh{map, RegionId{0}};
    return speeds_of(fresh, kmh, 1000);
  };
  Sealer sealer{map, RegionId{0}};
  speeds_of(sealer, 30, 1000);
  sealer.note_import();
  EXPECT_EQ(speeds_of(sealer, 25, 2000), latest(25));
  EXPECT_NE(speeds_of(sealer, 22, 3000), latest(22));
}

}  // namespace
}  // namespace kestrel::ingest
