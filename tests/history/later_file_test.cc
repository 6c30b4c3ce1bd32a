// A speed file that is yet to start, in the slots that it covers.
#include <gmock/gmock.h>

#include "base/hash.h"
#include "snapshot/format.h"
#include "snapshot/metric_recipe.h"
#include "snapshot/overrides.h"
#include "snapshot/week_format.h"
#include "support/known_bug.h"
#include "support/town.h"

namespace kestrel::snapshot {
namespace {

constexpr int64_t kNowMs = 1'799'020'800'000;
constexpr int64_t kStartMs = kNowMs + to_ms(30min);

class LaterFile : public testing::Test {
 protected:
  LaterFile() {
    manifest_.set_version(kManifestVersion);
    manifest_.add_seals()->set_made_unix_ms(kNowMs);
  }

  // One with no start is in the seal.
  void set(std::string_view action, double kmh, int64_t start_ms) {
    const SetSpeed row{road_, map::Speed::from_kmh(kmh), action == kSpeedFileAction, action == kVendorAction};
    const std::string blob = encode_override({&row, 1});
    store_[hash64(blob)] = std::make_shared<const std::string>(blob);
    pb::Override& entry = *manifest_.mutable_overrides()->add_overrides();
    entry.mutable_about()->set_action(std::string{action});
    entry.mutable_about()->set_start_unix_ms(start_ms);
    entry.mutable_about()->set_expires_unix_ms(kNowMs + to_ms(5h));
    entry.add_regions(0);
    entry.set_blob(hash64(blob));
    if (start_ms == 0) manifest_.mutable_seals(0)->add_overrides(entry.blob());
  }

  double kmh_under_file(double live_kmh) const {
    RegionSpeeds live{std::vector(2, town_.map().segment(road_).free_flow)};
    live.speeds[road_.value] = map::Speed::from_kmh(live_kmh);
    const MetricId metric{.slot = TimeSlot{kStartMs}};
    const RegionSpeeds speeds =
        value_or_fail(MetricRecipe{town_.map(), manifest_, {}, source_of(store_), metric}.speeds(RegionId{0}, live));
    return speeds.speeds[road_.value].kmh();
  }

  // Its free flow is 36 km/h.
  const test::Town town_{"A-B"};
  const SegmentId road_ = town_.segment("AB");
  pb::Manifest manifest_;
  Blobs store_;
};

TEST_F(LaterFile, GivesWayToNoRoadThatIsSlowWithoutProbes) {
  set(kSpeedFileAction, 90, kStartMs);
  EXPECT_NEAR(kmh_under_file(36), 90, 1);
  set(kVendorAction, 9, 0);
  EXPECT_NEAR(kmh_under_file(9), 90, 1);
  EXPECT_LT(kmh_under_file(3), 9);
}

TEST_F(LaterFile, GivesWayToAMildJamAsOneThatHasStartedDoes) {
  set(kSpeedFileAction, 90, kStartMs);
  test::expect_known_bug("admin-later-file-yields-to-no-jam", kmh_under_file(20) < 60);
  manifest_.clear_overrides();
  set(kSpeedFileAction, 90, 0);
  EXPECT_LT(kmh_under_file(20), 60);
}

}  // namespace
}  // namespace kestrel::snapshot
