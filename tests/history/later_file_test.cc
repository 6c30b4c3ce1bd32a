// A speed file that is yet to start, in the slots that it covers.
#include <gmock/gmock.h>

#include "base/hash.h"
#include "snapshot/format.h"
#include "snapshot/metric_recipe.h"
#include "snapshot/overrides.h"
#include "snapshot/week_format.h"
#include "support/town.h"

namespace kestrel::snapshot {
namespace {

constexpr int64_t kNowMs = 1'799'020'800'000;
constexpr int64_t kStartMs = kNowMs + to_ms(30min);

TEST(LaterFile, GivesWayToNoRoadThatIsSlowWithoutProbes) {
  const test::Town town{"A-B"};
  const SegmentId road = town.segment("AB");
  RegionSpeeds live{std::vector(2, town.map().segment(road).free_flow)};
  ASSERT_LT(live.speeds[road.value].kmh(), 45);
  pb::Manifest manifest;
  manifest.set_version(kManifestVersion);
  manifest.add_seals()->set_made_unix_ms(kNowMs);
  Blobs store;
  const auto set = [&](std::string_view action, double kmh, int64_t start_ms) {
    const SetSpeed row{road, map::Speed::from_kmh(kmh), action == kSpeedFileAction, action == kVendorAction};
    const std::string blob = encode_override({&row, 1});
    store[hash64(blob)] = std::make_shared<const std::string>(blob);
    pb::Override& entry = *manifest.mutable_overrides()->add_overrides();
    entry.mutable_about()->set_action(std::string{action});
    entry.mutable_about()->set_start_unix_ms(start_ms);
    entry.mutable_about()->set_expires_unix_ms(kNowMs + to_ms(5h));
    entry.add_regions(0);
    entry.set_blob(hash64(blob));
    return entry.blob();
  };
  const auto kmh_under_file = [&] {
    const RegionSpeeds speeds =
        value_or_fail(MetricRecipe{town.map(), manifest, {}, source_of(store), {.slot = TimeSlot{kStartMs}}}.speeds(
            RegionId{0}, live));
    return speeds.speeds[road.value].kmh();
  };
  set(kSpeedFileAction, 90, kStartMs);
  EXPECT_NEAR(kmh_under_file(), 90, 1);
  manifest.mutable_seals(0)->add_overrides(set(kVendorAction, 9, 0));
  live.speeds[road.value] = map::Speed::from_kmh(9);
  EXPECT_NEAR(kmh_under_file(), 90, 1);
  live.speeds[road.value] = map::Speed::from_kmh(3);
  EXPECT_LT(kmh_under_file(), 9);
}

}  // namespace
}  // namespace kestrel::snapshot
