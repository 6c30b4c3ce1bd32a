#include "snapshot/archive/backup.h"

#include <gmock/gmock.h>

#include "base/hash.h"
#include "support/known_bug.h"

namespace kestrel::snapshot {
namespace {

// One message, whose blobs lie between its other fields.
std::string file_of_0_9_0() {
  pb::Backup backup;
  backup.set_snapshot(7);
  backup.set_map("town");
  backup.add_weeks()->set_generation(3);
  backup.add_weeks();
  for (const std::string& blob : {std::string(200, 'w'), std::string{"closure"}})
    (*backup.mutable_blobs())[hash64(blob)] = blob;
  const std::string body = backup.SerializeAsString();
  return fmt::format("KBK1{:016x}{}", hash64(body), body);
}

TEST(Backup, OfOver2GiBIsReadBackWhole) {
  constexpr int kBlobs = 2200;
  constexpr size_t kBlobBytes = 1'000'000;
  pb::Backup backup;
  backup.set_map("town");
  const auto write = [&](const auto& take) {
    BackupWriter writer;
    for (int blob = 0; blob < kBlobs; ++blob) take(writer.add_blob(blob, std::string(kBlobBytes + blob, 'w')));
    take(writer.add(backup));
    return writer.head();
  };

  BackupReader reader;
  reader.read(write([](std::string_view) {}));
  int blobs = 0;
  write([&](std::string_view piece) {
    for (const std::string& blob : reader.read(piece)) EXPECT_EQ(blob.size(), kBlobBytes + blobs++);
  });
  EXPECT_EQ(blobs, kBlobs);
  EXPECT_GT(reader.bytes_read(), uint64_t{2} << 30);
  EXPECT_EQ(value_or_fail(reader.finish()).map(), "town");
}

TEST(Backup, OfAnEarlierReleaseIsReadInPartsOfAnyLength) {
  const std::string file = file_of_0_9_0();
  for (size_t length = 1; length <= file.size(); ++length) {
    BackupReader reader;
    std::vector<std::string> blobs;
    for (size_t at = 0; at < file.size(); at += length)
      std::ranges::move(reader.read(file.substr(at, length)), std::back_inserter(blobs));
    EXPECT_THAT(blobs, testing::UnorderedElementsAre(std::string(200, 'w'), "closure"));
    EXPECT_EQ(value_or_fail(reader.finish()).ShortDebugString(),
              R"(snapshot: 7 map: "town" weeks { generation: 3 } weeks { })");
  }
}

TEST(Backup, ThatIsCutOrChangedAnywhereIsRefused) {
  const auto is_taken = [](std::string_view bytes) {
    BackupReader reader;
    reader.read(bytes);
    return reader.finish().has_value();
  };
  const std::string file = file_of_0_9_0();
  for (size_t at = 0; at < file.size(); ++at) {
    std::string changed = file;
    changed[at] ^= 1;
    EXPECT_FALSE(is_taken(changed) || is_taken(file.substr(0, at))) << at;
  }
}

// It has one override and one week with tables, whose blobs are 1 to 4.
pb::Manifest manifest_with_a_week() {
  pb::Manifest manifest;
  manifest.mutable_overrides()->set_drawn(5);
  pb::Override& closure = *manifest.mutable_overrides()->add_overrides();
  closure.mutable_about()->set_name("works");
  closure.set_version(5);
  closure.set_blob(1);
  closure.add_fits()->set_blob(1);
  pb::Week& week = *manifest.add_seals()->mutable_week();
  week.set_generation(1);
  week.mutable_fit()->set_rhythms(2);
  week.add_tables()->set_sources(3);
  week.mutable_tables(0)->add_roads(4);
  return manifest;
}

TEST(Backup, NamesEveryBlobInAFieldThatCommandsOfAllReleasesFetch) {
  const pb::Backup backup = backup_of(manifest_with_a_week());
  EXPECT_THAT(backup.weeks().rbegin()->roads(), testing::ElementsAre(1, 2, 3, 4));
}

TEST(Backup, ThatLacksAnyBlobIsNoticed) {
  const pb::Backup backup = backup_of(manifest_with_a_week());
  for (uint64_t left_out = 0; left_out <= 4; ++left_out) {
    BackupWriter writer;
    std::string body;
    for (const uint64_t hash : blobs_named_by(backup)) body += hash == left_out ? "" : writer.add_blob(hash, "blob");
    body += writer.add(backup);
    BackupReader reader;
    reader.read(writer.head() + body);
    ASSERT_TRUE(reader.finish());
    EXPECT_EQ(reader.blobs_lacking(), left_out == 0 ? 0 : 1);
  }
}

TEST(Backup, IsReplacedOnlyByOneThatHasLostNothing) {
  const auto may_follow = [](const std::function<void(pb::Manifest&)>& change) {
    pb::Manifest later = manifest_with_a_week();
    change(later);
    return check_may_replace(backup_of(manifest_with_a_week()), backup_of(later)).has_value();
  };
  EXPECT_TRUE(may_follow([](pb::Manifest&) {}));
  EXPECT_TRUE(may_follow([](pb::Manifest& later) { later.mutable_overrides()->clear_overrides(); }));
  EXPECT_FALSE(may_follow([](pb::Manifest& later) { later.clear_overrides(); }));
  EXPECT_FALSE(may_follow([](pb::Manifest& later) { later.mutable_seals(0)->clear_week(); }));
  EXPECT_FALSE(may_follow([](pb::Manifest& later) { later.mutable_seals(0)->mutable_week()->mutable_damage(); }));
}

TEST(Backup, IsNotReplacedAfterASalvageThatLostAnOverrideWhateverIsOrderedThen) {
  pb::Manifest earlier = manifest_with_a_week();
  earlier.mutable_provenance()->mutable_era()->set_cluster(1);
  for (pb::Override& entry : *earlier.mutable_overrides()->mutable_overrides())
    entry.mutable_about()->set_expires_unix_ms(5000);
  pb::Manifest later = earlier;
  const auto may_follow = [&] { return check_may_replace(backup_of(earlier), backup_of(later)).has_value(); };
  later.mutable_provenance()->mutable_era()->set_id(2);
  EXPECT_TRUE(may_follow());
  later.mutable_overrides()->clear_overrides();
  later.mutable_overrides()->set_drawn(UINT64_MAX);
  EXPECT_FALSE(may_follow());
  later.mutable_provenance()->set_drawn_unix_ms(5000);
  EXPECT_TRUE(may_follow());
}

// The machines are rolled back to before the overrides were set, which keeps the era. Then any order comes.
TEST(Backup, IsNotReplacedAfterARollBackThatLostAnOverrideWhateverIsOrderedThen) {
  pb::Manifest earlier = manifest_with_a_week();
  earlier.mutable_provenance()->mutable_era()->set_cluster(1);
  for (pb::Override& entry : *earlier.mutable_overrides()->mutable_overrides())
    entry.mutable_about()->set_expires_unix_ms(5000);
  pb::Manifest later = earlier;
  later.clear_overrides();
  EXPECT_FALSE(check_may_replace(backup_of(earlier), backup_of(later)));
  later.mutable_overrides()->set_drawn(UINT64_MAX);
  later.mutable_overrides()->set_void_through(UINT64_MAX);
  test::expect_known_bug("backup-drops-closure-after-roll-back",
                         !check_may_replace(backup_of(earlier), backup_of(later)));
}

}  // namespace
}  // namespace kestrel::snapshot
