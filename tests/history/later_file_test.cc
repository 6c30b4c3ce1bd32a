// A speed file that is yet to start, in the slots that it covers.
#include <gmock/gmock.h>

#include "base/hash.h"
#include "ingest/owner/sealer.h"
#include "snapshot/format.h"
#include "snapshot/overrides/overrides.h"
#include "snapshot/sealed_speeds.h"
#include "snapshot/week/week_format.h"
#include "snapshot/weights/metric_recipe.h"
#include "support/town.h"
#include "traffic/borrowed_speeds.h"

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
    const auto rows = std::make_shared<const std::vector<SetSpeed>>(1, row);
    if (row.yields_to_jams) files_.push_back(rows);
    if (start_ms != 0) return;
    manifest_.mutable_seals(0)->add_overrides(entry.blob());
    started_.push_back(rows);
  }

  // Returns the live speeds.
  RegionSpeeds seal(double measured_kmh, uint8_t evidence) {
    ingest::Draft draft;
    draft.estimate = {.speeds = std::vector(2, map::Speed::from_kmh(measured_kmh)),
                      .evidence = std::vector(2, evidence),
                      .waits = std::vector<map::Wait>(2)};
    ingest::Sealer sealer{town_.map(), RegionId{0}};
    sealer.set_speed_files(files_);
    const ingest::Sealed sealed = sealer.seal(std::move(draft), started_, {});
    for (const std::string& blob : sealed.new_blobs) store_[hash64(blob)] = std::make_shared<const std::string>(blob);
    manifest_.mutable_seals(0)->set_jams(sealed.seal.jams());
    SealedSpeeds live;
    EXPECT_TRUE(live.add(town_.map(), RegionId{0}, *store_.at(sealed.seal.speeds())));
    return live.values();
  }

  double kmh_under_file(double measured_kmh, uint8_t evidence) {
    const RegionSpeeds live = seal(measured_kmh, evidence);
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
  std::vector<ingest::OverrideSpeeds> files_;
  std::vector<ingest::OverrideSpeeds> started_;
};

TEST_F(LaterFile, GivesWayToNoRoadThatIsSlowWithoutProbes) {
  set(kSpeedFileAction, 90, kStartMs);
  EXPECT_NEAR(kmh_under_file(36, 0), 90, 1);
  set(kVendorAction, 9, 0);
  EXPECT_NEAR(kmh_under_file(9, 0), 90, 1);
  // By the middle of that slot, 30% of a jam's delay is left, and 46% below level 3.
  EXPECT_NEAR(kmh_under_file(3, traffic::kEvidenceOfTwo), 1 / std::lerp(1. / 90, 1. / 3, 0.3), 0.5);
  manifest_.set_version(manifest_version(2));
  EXPECT_NEAR(kmh_under_file(3, traffic::kEvidenceOfTwo), 1 / std::lerp(1. / 90, 1. / 3, 0.46), 0.5);
}

TEST_F(LaterFile, GivesWayToAMildJamAsOneThatHasStartedDoes) {
  set(kSpeedFileAction, 90, kStartMs);
  const double before_start = kmh_under_file(20, traffic::kEvidenceOfTwo);
  EXPECT_LT(before_start, 60);
  manifest_.clear_overrides();
  set(kSpeedFileAction, 90, 0);
  EXPECT_EQ(kmh_under_file(20, traffic::kEvidenceOfTwo), before_start);
}

TEST_F(LaterFile, JudgesAJamByItsOwnSpeedAndNotByAnEarlierFiles) {
  set(kSpeedFileAction, 90, 0);
  set(kSpeedFileAction, 30, kStartMs);
  EXPECT_EQ(kmh_under_file(20, traffic::kEvidenceOfTwo), 30);
  EXPECT_LT(kmh_under_file(20, traffic::kJamEvidence), 27);
}

TEST_F(LaterFile, ItsJamsAreStoredAndArchivedWithTheSnapshotAndRenewItsSlots) {
  const auto key = [&] { return metric_key(manifest_, RegionId{0}, {.slot = TimeSlot{kStartMs}}); };
  set(kSpeedFileAction, 90, kStartMs);
  const uint64_t with_no_jam = key();
  seal(20, traffic::kJamEvidence);
  EXPECT_NE(key(), with_no_jam);
  EXPECT_THAT(to_stored(manifest_).blobs, testing::Contains(manifest_.seals(0).jams()));
  EXPECT_THAT(blobs_for_metrics(manifest_), testing::Contains(manifest_.seals(0).jams()));
}

}  // namespace
}  // namespace kestrel::snapshot
