#include "snapshot/overrides/overrides.h"

#include <gmock/gmock.h>

#include "snapshot/weights/layers.h"

namespace kestrel::snapshot {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr RegionId kRegion{0};

pb::Override change(const char* name, uint64_t version, uint64_t blob, std::string_view action = kSpeedAction) {
  pb::Override entry;
  entry.mutable_about()->set_name(name);
  entry.mutable_about()->set_action(std::string{action});
  entry.mutable_about()->set_expires_unix_ms(1'000);
  entry.set_version(version);
  entry.set_blob(blob);
  if (blob != 0) entry.add_regions(kRegion.value);
  return entry;
}

TEST(OverrideTable, TheLaterChangeWinsInEitherOrder) {
  pb::OverrideTable table;
  enter_override(table, change("removed", 2, 0));
  enter_override(table, change("removed", 1, 11));
  enter_override(table, change("replaced", 3, 12));
  enter_override(table, change("replaced", 4, 13));
  EXPECT_THAT(overrides_for(table, kRegion), ElementsAre(13));
  EXPECT_THAT(overrides_for(table, kRegion.next()), IsEmpty());
}

TEST(OverrideTable, IgnoringComesFirstAndTheRestByVersion) {
  pb::OverrideTable table;
  enter_override(table, change("ignore", 3, 13, kIgnoreLiveAction));
  enter_override(table, change("second", 2, 12));
  enter_override(table, change("first", 1, 11));
  EXPECT_THAT(overrides_for(table, kRegion), ElementsAre(13, 11, 12));
}

TEST(OverrideTable, AnExpiredOverrideStaysGoneAndIsThenForgotten) {
  pb::OverrideTable table;
  enter_override(table, change("works", 1, 11));
  expire_overrides(table, 999);
  EXPECT_THAT(overrides_for(table, kRegion), ElementsAre(11));
  expire_overrides(table, 1'000);
  expire_overrides(table, 0);
  EXPECT_THAT(overrides_for(table, kRegion), IsEmpty());
  EXPECT_EQ(newest_stale_version(table, to_ms(3min)), 0);
  void_versions(table, newest_stale_version(table, to_ms(1h)));
  EXPECT_THAT(table.overrides(), IsEmpty());
  enter_override(table, change("works", 1, 11));
  EXPECT_THAT(table.overrides(), IsEmpty());
}

// Or else a node that died while it set one would keep a voter that is away from bringing back earlier ones.
TEST(OverrideTable, AClaimThatWasLeftVoidsNoVersionWhileNamesAreSpared) {
  pb::OverrideTable table;
  pb::OverrideClaim claim;
  claim.set_name("works");
  claim.set_version(7);
  enter_claim(table, claim);
  EXPECT_EQ(newest_stale_version(table, to_ms(1h), 2), 0);
  EXPECT_EQ(newest_stale_version(table, to_ms(1h), 1), 7);
  EXPECT_EQ(newest_stale_version(table, to_ms(1h)), 7);
}

TEST(OverrideList, OneThatIsSetAgainIsInEffectOnlyOnceTheSealHasItInItsNewPlace) {
  Snapshot snapshot;
  pb::OverrideTable& table = *snapshot.manifest.mutable_overrides();
  pb::Seal& seal = *snapshot.manifest.add_seals();
  const auto enter = [&](const pb::Override& entry) {
    const pb::OverrideTable before = table;
    enter_override(table, entry);
    note_lingering(before, snapshot.manifest);
  };
  const auto reseal = [&] {
    const std::vector<uint64_t> blobs = overrides_for(table, kRegion);
    seal.mutable_overrides()->Assign(blobs.begin(), blobs.end());
  };
  const auto in_effect = [&] {
    const v1::ListOverridesResponse list = list_overrides(snapshot);
    std::vector<std::string> names;
    for (const v1::Override& one : list.overrides()) {
      if (one.in_effect()) names.push_back(one.name());
    }
    return names;
  };
  enter(change("market", 1, 11));
  enter(change("works", 2, 12));
  enter(change("ignore", 3, 13, kIgnoreLiveAction));
  reseal();
  EXPECT_THAT(in_effect(), ElementsAre("market", "works", "ignore"));
  enter(change("market", 4, 11));
  EXPECT_THAT(in_effect(), ElementsAre("works", "ignore"));
  enter(change("works", 5, 0));
  EXPECT_THAT(in_effect(), ElementsAre("ignore", "works"));

  enter(change("works", 6, 12));
  enter(change("twin of the market", 7, 11));
  reseal();
  EXPECT_THAT(in_effect(), ElementsAre("ignore", "market", "works", "twin of the market"));
  enter(change("twin of the market", 8, 0));
  EXPECT_THAT(in_effect(), ElementsAre("ignore", "market", "works", "twin of the market"));
  reseal();
  enter(change("never set", 9, 0));
  EXPECT_THAT(in_effect(), ElementsAre("ignore", "market", "works"));
}

TEST(OverrideList, AVendorsFileIsInEffectOnlyUntilItIsTooOldForTheSeals) {
  constexpr int64_t kMeasuredMs = 1'800'000'000'000;
  pb::Override file = change("acme", 1, 11, kVendorAction);
  file.mutable_about()->set_measured_unix_ms(kMeasuredMs);
  file.mutable_about()->set_set_unix_ms(kMeasuredMs + 5'000);
  for (const Duration age : std::array<Duration, 4>{10s, 8min, 10min, 48h}) {
    Snapshot snapshot;
    enter_override(*snapshot.manifest.mutable_overrides(), file);
    pb::Seal& seal = *snapshot.manifest.add_seals();
    seal.add_overrides(file.blob());
    seal.set_made_unix_ms(kMeasuredMs + to_ms(age));
    EXPECT_EQ(list_overrides(snapshot).overrides(0).in_effect(), age < 9min) << to_seconds(age);
  }
}

TEST(OverrideList, OneThatOnlyASnapshotOnItsWayIntoServiceHasIsListed) {
  const Snapshot without;
  const auto with = std::make_shared<Snapshot>();
  enter_override(*with->manifest.mutable_overrides(), change("brief", 1, 11));
  with->manifest.add_seals()->add_overrides(11);
  const v1::ListOverridesResponse list = list_overrides(without, &without, std::vector<SnapshotPtr>{with, with});
  ASSERT_EQ(list.overrides_size(), 1);
  EXPECT_EQ(list.overrides(0).name(), "brief");
  EXPECT_FALSE(list.overrides(0).in_effect());
}

// A leader of 0.6.0 copies the field from one manifest to the next, as it does not know it.
TEST(OverrideList, ARemovedOneIsListedOnlyWhileASealHasItWhoeverMadeTheManifest) {
  Snapshot snapshot;
  pb::OverrideTable& table = *snapshot.manifest.mutable_overrides();
  pb::Seal& seal = *snapshot.manifest.add_seals();
  for (const pb::Override& entry : {change("market", 1, 11), change("twin", 2, 11), change("works", 3, 12)}) {
    enter_override(table, entry);
    seal.add_overrides(entry.blob());
  }
  const pb::OverrideTable before = table;
  enter_override(table, change("twin", 4, 0));
  enter_override(table, change("works", 5, 0));
  note_lingering(before, snapshot.manifest);
  EXPECT_EQ(list_overrides(snapshot).overrides_size(), 3);
  seal.mutable_overrides()->Truncate(1);
  EXPECT_EQ(list_overrides(snapshot).overrides_size(), 1);
}

TEST(OverrideList, AReplacementIsNotInEffectWhileASealHasWhatItReplaces) {
  Snapshot snapshot;
  pb::OverrideTable& table = *snapshot.manifest.mutable_overrides();
  enter_override(table, change("works", 1, 11));
  const pb::OverrideTable before = table;
  pb::Override replacement = change("works", 2, 12);
  replacement.clear_regions();
  replacement.add_regions(0);
  enter_override(table, replacement);
  snapshot.manifest.add_seals()->add_overrides(12);
  snapshot.manifest.add_seals()->add_overrides(11);
  note_lingering(before, snapshot.manifest);
  EXPECT_FALSE(list_overrides(snapshot).overrides(0).in_effect());
  snapshot.manifest.mutable_seals(1)->clear_overrides();
  EXPECT_TRUE(list_overrides(snapshot).overrides(0).in_effect());
}

TEST(OverrideSpeeds, PartialFilesAddUpAndTheLaterWinsWhereTheyMeet) {
  const map::Speed rain = map::Speed::from_kmh(20);
  const map::Speed works = map::Speed::from_kmh(5);
  const map::Speed live = map::Speed::from_kmh(40);
  const Measured measured{std::vector(4, live), std::vector<map::Wait>(4), std::vector<uint8_t>(4)};
  Measured ranked = measured;

  for (const std::vector<SetSpeed>& file : {std::vector<SetSpeed>{{SegmentId{0}, rain}, {SegmentId{1}, rain}},
                                            std::vector<SetSpeed>{{SegmentId{1}, works}, {SegmentId{2}, works}}}) {
    apply_override(file, {SegmentId{0}, SegmentId{4}}, measured, ranked);
  }

  EXPECT_THAT(ranked.speeds, ElementsAre(rain, works, works, live));
}

TEST(OverrideSpeeds, AFileGivesWayToAJamAndAnOperatorsSpeedDoesNot) {
  const auto file = [](double kmh) { return SetSpeed{SegmentId{0}, map::Speed::from_kmh(kmh), true}; };
  const SetSpeed order{SegmentId{0}, map::Speed::from_kmh(50)};
  const SetSpeed closing_file{SegmentId{0}, map::Speed::closed(), true};
  // Probes say 10 km/h.
  const auto kmh_under = [](const std::vector<SetSpeed>& overrides, uint8_t evidence) {
    const Measured measured{{map::Speed::from_kmh(10)}, {map::Wait{9}}, {evidence}};
    Measured ranked = measured;
    for (const SetSpeed& set : overrides)
      apply_override(decode_override(encode_override({&set, 1})).value(), {SegmentId{0}, SegmentId{1}}, measured,
                     ranked);
    EXPECT_EQ(ranked.waits[0].seconds, ranked.speeds == measured.speeds ? 9 : 0);
    return ranked.speeds[0].kmh();
  };
  constexpr uint8_t kJam = 255, kThreeCars = 48, kOneCar = 16;

  EXPECT_EQ(kmh_under({file(15)}, kJam), 10);
  EXPECT_EQ(kmh_under({file(5)}, kJam), 5);
  EXPECT_EQ(kmh_under({file(5), file(30)}, kJam), 10);
  EXPECT_EQ(kmh_under({file(30)}, kThreeCars), 10);
  EXPECT_EQ(kmh_under({file(15)}, kThreeCars), 15);
  EXPECT_EQ(kmh_under({file(30)}, kOneCar), 30);
  EXPECT_EQ(kmh_under({file(30), order}, kJam), 50);
  EXPECT_EQ(kmh_under({order, file(30)}, kJam), 30);
  EXPECT_EQ(kmh_under({closing_file, file(30)}, kJam), 0);
}

TEST(OverrideSpeeds, ApplyToTheirRegionOnlyAndNeverReopenARoad) {
  const map::Speed slow = map::Speed::from_kmh(5);
  const map::Speed live = map::Speed::from_kmh(40);
  const std::vector<SetSpeed> set{
      {SegmentId{9}, slow}, {SegmentId{10}, slow}, {SegmentId{12}, slow}, {SegmentId{13}, slow}};
  const Measured measured{{map::Speed::closed(), live, live}, std::vector<map::Wait>(3), {7, 7, 7}};
  Measured ranked = measured;

  apply_override(decode_override(encode_override(set)).value(), {SegmentId{10}, SegmentId{13}}, measured, ranked);

  EXPECT_THAT(ranked.speeds, ElementsAre(map::Speed::closed(), live, slow));
  EXPECT_THAT(ranked.evidence, ElementsAre(0, 7, 0));
}

}  // namespace
}  // namespace kestrel::snapshot
