#include "snapshot/publishing/round.h"

#include <gtest/gtest.h>

#include "snapshot/format.h"
#include "snapshot/map_history.h"
#include "support/town.h"

namespace kestrel::snapshot {
namespace {

TEST(Round, TheNextMapGetsNoRoomForWholeStatesIfTheServedOneHasNone) {
  const test::Town town{"A-B"};
  const map::Library maps{town.map()};
  MapBridge bridge{maps};
  pb::Manifest served;
  served.set_version(kManifestVersion);
  served.set_map("0123456789abcdef");
  for (int region = 0; region < 3; ++region) served.add_seals()->mutable_checkpoint()->set_state_bytes(100 << 20);
  const store::Accepted accepted{.newest_committed = std::make_shared<const store::Manifest>(to_stored(served))};
  const Round round{value_or_fail(Basis::from(accepted, town.map())), 5s};
  EXPECT_EQ(round.seal_requests(switched_to(served, town.map().id(), 1), served.map(), bridge)[0].state_room(), 0);
}

TEST(Round, TakesANewKeyForDriversOnlyIfItsSealsHaveHeardOfNone) {
  for (const int64_t fixes_stamp_ms : {0, 1000}) {
    pb::Manifest manifest;
    manifest.set_driver_key("derived");
    manifest.mutable_round_keys()->set_driver_key("random");
    manifest.add_seals();
    manifest.add_seals()->set_fixes_stamp_ms(fixes_stamp_ms);
    settle_keys(manifest);
    EXPECT_EQ(manifest.driver_key(), fixes_stamp_ms == 0 ? "random" : "derived");
    EXPECT_FALSE(manifest.has_round_keys());
  }
}

}  // namespace
}  // namespace kestrel::snapshot
