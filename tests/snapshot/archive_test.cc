#include "snapshot/archive/archive.h"

#include <gmock/gmock.h>

#include <fstream>

#include "base/hash.h"
#include "base/random.h"
#include "snapshot/format.h"
#include "support/maps.h"
#include "support/temp_dir.h"

namespace kestrel::snapshot {
namespace {

namespace fs = std::filesystem;

// 2027-01-15, 08:00 UTC.
constexpr int64_t kMorningMs = 1'800'000'000'000;

class Archive : public testing::Test {
 protected:
  // Returns its id.
  std::string build(uint32_t columns) {
    prepare::build_map(test::grid_network(columns, 6), {}, temp_ / "new.map");
    std::string id = map::Map::open(temp_ / "new.map").id();
    fs::rename(temp_ / "new.map", temp_ / id);
    return id;
  }

  SnapshotId add(Duration after_morning) {
    const SnapshotId id = next_id(0, kMorningMs + to_ms(after_morning), 1);
    added_[id] = AllSpeeds(value_or_fail(writer_.keep_map(served_)).segments().size());
    for (map::Speed& speed : added_[id]) speed.code = random_.below(256);
    write(id);
    return id;
  }
  void write(SnapshotId id) {
    const auto snapshot = std::make_shared<Snapshot>();
    snapshot->manifest.set_id(id);
    writer_.add({{value_or_fail(writer_.keep_map(served_)), added_[id]}, snapshot});
  }
  void expect_failure(SnapshotId id, const std::string& cause) const {
    EXPECT_THAT([&] { read_archived(folder_, id); }, testing::ThrowsMessage<Failure>(testing::HasSubstr(cause)));
  }

  test::TempDir temp_;
  fs::path folder_ = temp_ / "archive";
  std::string served_ = build(6);
  // Each map can be had only once.
  ArchiveWriter writer_{folder_, [this](const std::string& id, const fs::path& file) {
                          fs::rename(temp_ / id, file);
                          return Result<>{};
                        }};
  Random random_{1};
  std::map<SnapshotId, AllSpeeds> added_;
};

TEST_F(Archive, GivesBackEverySnapshotWithNothingButItsFolder) {
  for (int i = 0; i < 130; ++i) add(5s * i);
  add(-5s);
  for (const auto& [id, speeds] : added_) EXPECT_EQ(read_archived(folder_, id).speeds, speeds);
  expect_failure(added_.begin()->first + 1, "cannot read snapshot");
}

TEST_F(Archive, ClosesEachDayToOtherUsersThoughItsOwnFolderIsOpen) {
  fs::permissions(folder_, fs::perms::all);
  EXPECT_EQ(fs::status(grounds_file(folder_, add(0s)).parent_path()).permissions(), fs::perms::owner_all);
  writer_.note_cluster(7);
  EXPECT_EQ(fs::status(folder_ / "cluster").permissions(), fs::perms::owner_read | fs::perms::owner_write);
}

TEST_F(Archive, DatesASnapshotByItsSealsThoughItsIdIsAhead) {
  const map::Map map = value_or_fail(writer_.keep_map(served_));
  const auto snapshot = std::make_shared<Snapshot>();
  const int64_t made_ms = kMorningMs + to_ms(15h + 55min);
  snapshot->manifest.set_id(next_id(0, made_ms + to_ms(20min), 1));
  snapshot->manifest.add_seals()->set_made_unix_ms(made_ms);
  writer_.add({{map, AllSpeeds(map.segments().size())}, snapshot});
  EXPECT_EQ(made_unix_ms_of(folder_, snapshot->id()), made_ms);
  EXPECT_THAT(archived_ids(folder_, "2027-01-15"), testing::ElementsAre(snapshot->id()));
  EXPECT_THAT(archived_ids(folder_, "2027-01-16"), testing::IsEmpty());
}

TEST_F(Archive, ReplacesADamagedBlobWithinAChain) {
  const map::Map map = value_or_fail(writer_.keep_map(served_));
  const store::Bytes blob = std::make_shared<const std::string>("a week's index");
  const auto add_with_week = [&](int step) {
    const auto snapshot = std::make_shared<Snapshot>();
    snapshot->manifest.set_id(next_id(0, kMorningMs + step, 1));
    snapshot->manifest.set_version(manifest_version(2));
    pb::Week& week = *snapshot->manifest.add_seals()->mutable_week();
    week.set_generation(1);
    week.set_index(hash64(*blob));
    week.add_roads(hash64(*blob));
    WholeSnapshot whole{{map, AllSpeeds(map.segments().size())}, snapshot};
    whole.blobs = [&](store::BlobHash) { return Result<store::Bytes>{blob}; };
    writer_.add(std::move(whole));
    return grounds_file(folder_, snapshot->id()).replace_filename(fmt::format("{:016x}.blob", hash64(*blob)));
  };
  const fs::path copy = add_with_week(0);
  fs::resize_file(copy, 3);
  for (int step = 1; step <= 60; ++step) add_with_week(step);
  EXPECT_EQ(fs::file_size(copy), blob->size());
}

TEST_F(Archive, KeepsWaitsAndBarriersAsTheyComeAndGo) {
  const map::Map map = value_or_fail(writer_.keep_map(served_));
  const auto barriers = std::make_shared<map::Barriers>(
      map::Barriers{.banned = {{SegmentId{1}, SegmentId{3}}}, .stuck = {{SegmentId{1}, 7}}, .cut_off = {SegmentId{2}}});
  for (int step = 0; step < 8; ++step) {
    const auto snapshot = std::make_shared<Snapshot>();
    snapshot->manifest.set_id(next_id(0, kMorningMs + step * 5000, 1));
    Conditions conditions{map, AllSpeeds(map.segments().size(), {50}), AllWaits(map.segments().size())};
    conditions.waits[SegmentId{2}].seconds = step / 2 % 3;
    if (step % 4 != 0) conditions.barriers.set(RegionId{0}, barriers);
    writer_.add({conditions, snapshot});

    const Archived read = read_archived(folder_, snapshot->id());
    EXPECT_EQ(read.waits, conditions.waits);
    ASSERT_EQ(read.barriers.any(), step % 4 != 0);
    EXPECT_TRUE(!read.barriers.any() || *read.barriers.of(RegionId{0}) == *barriers);
  }
}

TEST_F(Archive, KeepsTheRuleThatEachSnapshotsAnswersPlacedPointsBy) {
  const map::Map map = value_or_fail(writer_.keep_map(served_));
  for (const auto& [manifest_version, placing] :
       {std::pair{1U, 1}, {2U, 2}, {3U, 2}, {4U, 3}, {5U, 4}, {6U, 5}, {7U, 6}, {kManifestVersion, 7}}) {
    const auto snapshot = std::make_shared<Snapshot>();
    snapshot->manifest.set_id(next_id(0, kMorningMs + manifest_version, 1));
    snapshot->manifest.set_version(manifest_version);
    writer_.add({{map, AllSpeeds(map.segments().size(), {50})}, snapshot});
    EXPECT_EQ(read_archived(folder_, snapshot->id()).rule->version, placing);
  }
}

TEST_F(Archive, IsWholeOnceRemovedFilesAreWrittenAgain) {
  std::vector<SnapshotId> ids(120);
  for (size_t i = 0; i < ids.size(); ++i) ids[i] = add(5s * i);
  for (const std::span<SnapshotId> lost : {std::span{ids}.subspan(100, 1), std::span{ids}.subspan(30, 40)}) {
    for (const SnapshotId id : lost) ASSERT_TRUE(fs::remove(folder_ / fmt::format("2027-01-15/{}.speeds", id)));
    for (const SnapshotId id : lost) write(id);
    for (const SnapshotId id : ids) ASSERT_EQ(read_archived(folder_, id).speeds, added_[id]);
  }
}

TEST_F(Archive, IsClosedToOtherUsers) { EXPECT_EQ(fs::status(folder_).permissions(), fs::perms::owner_all); }

TEST_F(Archive, KeepsEachSnapshotsMapThroughASwitchAndARollBack) {
  const std::array<std::string, 2> maps{served_, build(7)};
  std::map<SnapshotId, std::string> map_of;
  for (int i = 0; i < 9; ++i) {
    served_ = maps[i / 3 % 2];
    map_of[add(5s * i)] = served_;
  }
  for (const auto& [id, speeds] : added_) {
    const Archived archived = read_archived(folder_, id);
    EXPECT_EQ(archived.map.id(), map_of[id]);
    EXPECT_EQ(archived.speeds, speeds);
  }
}

// Clocks were once ahead, and ids never come back. Release 0.11.0 filed the first day's snapshots by their ids.
TEST_F(Archive, FindsAndRemovesEachDaysSnapshotsHoweverFarTheirIdsAreAhead) {
  const map::Map map = value_or_fail(writer_.keep_map(served_));
  for (const Duration ahead : std::array<Duration, 4>{0h, 30h, 24h * 5, 24h * 365}) {
    std::array<std::vector<SnapshotId>, 3> by_day;
    SnapshotId id = 0;
    for (size_t day = 0; day < by_day.size(); ++day) {
      for (int round = 0; round < 3; ++round) {
        const int64_t made_ms = kMorningMs + to_ms(24h * day + 5s * round);
        const auto snapshot = std::make_shared<Snapshot>();
        id = next_id(id, std::max(made_ms, kMorningMs + to_ms(ahead)), 1);
        snapshot->manifest.set_id(id);
        snapshot->manifest.add_seals()->set_made_unix_ms(made_ms);
        writer_.add({{map, AllSpeeds(map.segments().size())}, snapshot});
        by_day[day].push_back(id);
      }
      if (day == 0 && ahead == 24h * 5) fs::rename(folder_ / "2027-01-15", folder_ / "2027-01-20");
    }
    for (size_t day = 0; day < by_day.size(); ++day) {
      EXPECT_EQ(archived_ids(folder_, fmt::format("2027-01-{}", 15 + day)), by_day[day]);
      EXPECT_EQ(read_archived(folder_, by_day[day].back()).speeds, AllSpeeds(map.segments().size()));
    }
    const int64_t later_ms = kMorningMs + to_ms(72h);
    writer_.remove_old_days(later_ms, later_ms, 1);
    EXPECT_FALSE(writer_.holds(by_day[1].back()));
    EXPECT_TRUE(writer_.holds(by_day[2].front()));
    writer_.remove_old_days(later_ms + to_ms(240h), later_ms + to_ms(240h), 1);
    EXPECT_THAT(archived_ids(folder_, ""), testing::IsEmpty());
  }
}

TEST_F(Archive, EachDayStandsAlone) {
  const SnapshotId first = add(0h);
  const SnapshotId second = add(24h);
  const SnapshotId third = add(48h);
  std::ofstream{folder_ / "2027-01-15/notes.txt"} << "mine";
  writer_.remove_old_days(rough_unix_ms_of(third), rough_unix_ms_of(third), 1);
  EXPECT_FALSE(writer_.holds(first));
  EXPECT_TRUE(fs::exists(folder_ / "2027-01-15/notes.txt"));
  EXPECT_EQ(read_archived(folder_, second).speeds, added_[second]);
}

TEST_F(Archive, KeepsItsDaysWhenOnlyOneClockSaysThatTheyAreOld) {
  const SnapshotId first = add(0h);
  const SnapshotId year_ahead = add(24h * 365);
  writer_.remove_old_days(rough_unix_ms_of(year_ahead), rough_unix_ms_of(first), 7);
  writer_.remove_old_days(rough_unix_ms_of(first), rough_unix_ms_of(year_ahead), 7);
  EXPECT_TRUE(writer_.holds(first));
}

TEST_F(Archive, NamesADamagedFileInPlaceOfGivingWrongSpeeds) {
  const SnapshotId first = add(0s);
  const SnapshotId second = add(5s);
  std::fstream{folder_ / fmt::format("2027-01-15/{}.speeds", first)}.seekp(80).write("rot", 3);
  expect_failure(second, fmt::format("{}.speeds is damaged", first));
}

TEST_F(Archive, RefusesAFileWithAnyBitChanged) {
  const SnapshotId id = add(0s);
  const fs::path file = folder_ / fmt::format("2027-01-15/{}.speeds", id);
  const auto flip = [&](std::streamoff bit) {
    std::fstream bytes{file, std::ios::in | std::ios::out | std::ios::binary};
    const int byte = bytes.seekg(bit / 8).get();
    bytes.seekp(bit / 8).put(static_cast<char>(byte ^ 1 << bit % 8));
  };
  // A file with its first bits changed may pass for one of 0.9.0.
  for (std::streamoff bit = 8; std::cmp_less(bit, 8 * fs::file_size(file)); ++bit) {
    flip(bit);
    expect_failure(id, "is damaged");
    flip(bit);
  }
}

}  // namespace
}  // namespace kestrel::snapshot
